//! Durable objects: one file each in `objects/`, named by a rising number and the key, and an index in memory.
//!
//! Invariants: a write or delete holds its key's lock from the check of its condition until the index shows
//! it, and the index shows only what is durable. A file is complete before it gets a number; after a crash,
//! the highest number of a key wins. A key whose file is damaged still exists, since a fence or a head must not
//! vanish. Every method may block on the disk.

use std::collections::{BTreeMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Condvar, Mutex, RwLock, RwLockReadGuard};
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use s3s::dto::ETagCondition;
use s3s::{S3Error, S3ErrorCode, S3Result, s3_error};

use crate::object_file::{ObjectRecord, StagedFile, StagedObject};
use crate::statistics::Statistics;

const ENCODED_CHARACTERS: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-');
/// A file name has at most 255 bytes. A longer key is in a second file, see `get_key_path`.
const MAX_ENCODED_KEY_BYTES: usize = 225;

pub(crate) struct Object {
    pub(crate) number: u64,
    pub(crate) record: ObjectRecord,
    path: PathBuf,
    /// If set, `record` has only the key, and reads fail.
    is_damaged: bool,
}

impl Object {
    /// Fails only if neither the file's record, its name nor its key file has the key.
    fn load_file(number: u64, path: PathBuf) -> io::Result<Self> {
        let error = match ObjectRecord::read_from_file(&path) {
            Ok(record) => return Ok(Self { number, record, path, is_damaged: false }),
            Err(error) => io::Error::other(format!("cannot read {}: {error}", path.display())),
        };
        let Some(key) =
            get_key_path(&path).map_or_else(|| parse_file_name(&path)?.1, |path| read_key_file(&path))
        else {
            return Err(error);
        };
        tracing::error!(key, %error, "an object's file is damaged");
        Ok(Self { number, record: ObjectRecord { key, ..ObjectRecord::default() }, path, is_damaged: true })
    }
}

pub(crate) type ObjectIndex = BTreeMap<String, Arc<Object>>;

#[derive(Default)]
pub(crate) struct WriteCondition {
    pub(crate) if_match: Option<ETagCondition>,
    pub(crate) if_none_match: Option<ETagCondition>,
}

pub(crate) fn is_etag_match(condition: &ETagCondition, object: &Object) -> bool {
    condition.as_etag().is_none_or(|etag| etag.value() == object.record.etag)
}

impl WriteCondition {
    fn is_conditional(&self) -> bool {
        self.if_match.is_some() || self.if_none_match.is_some()
    }

    fn check_object(&self, current: Option<&Object>) -> S3Result<()> {
        match (&self.if_match, &self.if_none_match, current) {
            (_, Some(ETagCondition::ETag(_)), _) => {
                Err(s3_error!(NotImplemented, "If-None-Match on a write must be *"))
            }
            (_, Some(_), Some(_)) => Err(s3_error!(PreconditionFailed, "the key exists")),
            (Some(_), _, None) => Err(s3_error!(NoSuchKey)),
            (Some(expected), _, Some(object)) if !is_etag_match(expected, object) => {
                Err(s3_error!(PreconditionFailed, "the ETag differs from If-Match"))
            }
            _ => Ok(()),
        }
    }
}

pub(crate) fn convert_io_error(error: io::Error) -> S3Error {
    tracing::error!(%error, "a disk operation of the blob service failed");
    s3_error!(InternalError, "a disk operation failed: {error}")
}

/// Its code tells nodes that a retry cannot succeed. The status of an unknown code is 500.
fn create_damage_error() -> S3Error {
    let code = S3ErrorCode::Custom("ObjectDamaged".into());
    S3Error::with_message(code, "the object's file is damaged; write or delete the key")
}

pub(crate) struct Storage {
    objects_path: PathBuf,
    objects_directory: File,
    staging_path: PathBuf,
    /// Keeps a second process out of the directory.
    _lock_file: File,
    next_number: AtomicU64,
    index: RwLock<ObjectIndex>,
    locked_keys: Mutex<HashSet<String>>,
    key_unlocked: Condvar,
    statistics: Arc<Statistics>,
}

struct KeyLock<'a> {
    storage: &'a Storage,
    keys: &'a [String],
}

impl Drop for KeyLock<'_> {
    fn drop(&mut self) {
        let mut locked_keys = self.storage.locked_keys.lock();
        for key in self.keys {
            locked_keys.remove(key);
        }
        self.storage.key_unlocked.notify_all();
    }
}

/// Returns the files of `directory` whose names this module formats, in ascending order.
fn list_numbered_files(directory: &Path) -> io::Result<BTreeMap<u64, PathBuf>> {
    let mut files = BTreeMap::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        files.extend(parse_file_name(&path).map(|(number, _)| (number, path)));
    }
    Ok(files)
}

fn format_path(directory: &Path, number: u64) -> PathBuf {
    directory.join(format!("{number}.blob"))
}

fn format_object_path(directory: &Path, number: u64, key: &str) -> PathBuf {
    let encoded_key = utf8_percent_encode(key, ENCODED_CHARACTERS).to_string();
    match encoded_key.len() {
        ..=MAX_ENCODED_KEY_BYTES => directory.join(format!("{number}.{encoded_key}.blob")),
        _ => format_path(directory, number),
    }
}

/// The number, and the key if the name has one.
fn parse_file_name(path: &Path) -> Option<(u64, Option<String>)> {
    let mut parts = path.file_name()?.to_str()?.strip_suffix(".blob")?.splitn(2, '.');
    let number = parts.next()?.parse().ok()?;
    Some((number, parts.next().map(|key| percent_decode_str(key).decode_utf8_lossy().into_owned())))
}

/// The file with a copy of the key, if `object_path` lacks it. Each start repairs the copy, so it is not synchronized.
fn get_key_path(object_path: &Path) -> Option<PathBuf> {
    parse_file_name(object_path)?.1.is_none().then(|| object_path.with_extension("key"))
}

/// The final LF shows that the file is complete.
fn read_key_file(path: &Path) -> Option<String> {
    fs::read_to_string(path).ok()?.strip_suffix('\n').map(str::to_owned)
}

fn write_key_file(object_path: &Path, key: &str) -> io::Result<()> {
    let path = get_key_path(object_path).filter(|path| read_key_file(path).as_deref() != Some(key));
    path.map_or(Ok(()), |path| fs::write(path, format!("{key}\n")))
}

fn acquire_lock(path: &Path) -> io::Result<File> {
    // An existing `path` is a file or a directory.
    let file = File::create_new(path).or_else(|_| File::open(path))?;
    file.try_lock().map_err(|error| io::Error::other(format!("another blob service uses it ({error})")))?;
    Ok(file)
}

impl Storage {
    pub(crate) fn open(directory: &Path, statistics: Arc<Statistics>) -> io::Result<Self> {
        let (objects_path, staging_path) = (directory.join("objects"), directory.join("staging"));
        for path in [&objects_path, &staging_path] {
            fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
        }
        let lock_file = acquire_lock(&directory.join("lock"))?;
        list_numbered_files(&staging_path)?.into_values().try_for_each(fs::remove_file)?;
        let objects_directory = File::open(&objects_path)?;
        // A killed process may have left renames that are not durable yet.
        objects_directory.sync_all()?;
        File::open(directory)?.sync_all()?;
        // Any ancestor may be new. One that is unreadable or on a read-only file system is not.
        for ancestor in fs::canonicalize(directory)?.ancestors().skip(1) {
            let _ = File::open(ancestor).and_then(|file| file.sync_all());
        }
        let mut storage = Self {
            objects_path,
            objects_directory,
            staging_path,
            _lock_file: lock_file,
            next_number: AtomicU64::new(0),
            index: RwLock::default(),
            locked_keys: Mutex::default(),
            key_unlocked: Condvar::new(),
            statistics,
        };
        for (number, path) in list_numbered_files(&storage.objects_path)? {
            let mut object = Object::load_file(number, path)?;
            // Adds the key to a name of an earlier release.
            let path = format_object_path(&storage.objects_path, number, &object.record.key);
            if path != object.path {
                fs::rename(std::mem::replace(&mut object.path, path), &object.path)?;
            }
            if !object.is_damaged {
                write_key_file(&object.path, &object.record.key)?;
            }
            storage.publish_object(object)?;
            *storage.next_number.get_mut() = number + 1;
        }
        Ok(storage)
    }

    pub(crate) fn get_index(&self) -> RwLockReadGuard<'_, ObjectIndex> {
        self.index.read()
    }

    fn find_object(&self, key: &str) -> Option<Arc<Object>> {
        self.index.read().get(key).cloned()
    }

    pub(crate) fn get_readable_object(&self, key: &str) -> S3Result<Arc<Object>> {
        let Some(object) = self.find_object(key) else {
            self.statistics.record_missing_read(key);
            return Err(s3_error!(NoSuchKey, "the key does not exist"));
        };
        if object.is_damaged {
            return Err(create_damage_error());
        }
        Ok(object)
    }

    pub(crate) fn allocate_number(&self) -> u64 {
        self.next_number.fetch_add(1, Ordering::Relaxed)
    }

    /// The file is created by its first write.
    pub(crate) fn create_staged_file(&self) -> StagedFile {
        StagedFile { path: format_path(&self.staging_path, self.allocate_number()) }
    }

    /// Locks all of `keys` at once. A conditional write does not wait: like S3, it reports the race.
    fn lock_keys<'a>(&'a self, keys: &'a [String], is_conditional: bool) -> S3Result<KeyLock<'a>> {
        let mut locked_keys = self.locked_keys.lock();
        while keys.iter().any(|key| locked_keys.contains(key)) {
            if is_conditional {
                return Err(s3_error!(ConditionalRequestConflict, "another write of the key is in progress"));
            }
            self.key_unlocked.wait(&mut locked_keys);
        }
        locked_keys.extend(keys.iter().cloned());
        Ok(KeyLock { storage: self, keys })
    }

    pub(crate) fn open_object(&self, key: &str) -> S3Result<(Arc<Object>, File)> {
        let open_file = || {
            self.get_readable_object(key).map(|object| File::open(&object.path).map(|file| (object, file)))
        };
        let (object, file) = open_file()?.or_else(|_| {
            // A concurrent write or delete has removed the file. Its lock outlasts its update of the index.
            let keys = [key.to_owned()];
            let _lock = self.lock_keys(&keys, false)?;
            open_file()?.map_err(|error| match error.kind() {
                io::ErrorKind::NotFound => create_damage_error(),
                _ => convert_io_error(error),
            })
        })?;
        if file.metadata().map_err(convert_io_error)?.len() < object.record.byte_count {
            return Err(create_damage_error());
        }
        Ok((object, file))
    }

    pub(crate) fn commit_object(&self, staged: StagedObject, condition: &WriteCondition) -> S3Result<()> {
        let keys = [staged.record.key.clone()];
        let _lock = self.lock_keys(&keys, condition.is_conditional())?;
        condition.check_object(self.find_object(&keys[0]).as_deref())?;
        let number = self.allocate_number();
        let path = format_object_path(&self.objects_path, number, &keys[0]);
        write_key_file(&path, &keys[0])
            .and_then(|()| fs::rename(&staged.file.path, &path))
            .map_err(convert_io_error)?;
        self.synchronize_directory();
        self.publish_object(Object { number, record: staged.record, path, is_damaged: false })
            .unwrap_or_else(abort_process);
        Ok(())
    }

    /// Adds `object` to the index, and deletes the file of the version that it replaces.
    fn publish_object(&self, object: Object) -> io::Result<()> {
        self.statistics.record_creation(&object);
        let replaced = self.index.write().insert(object.record.key.clone(), Arc::new(object));
        let Some(replaced) = replaced else { return Ok(()) };
        self.statistics.record_removal(&replaced, false);
        remove_object_file(&replaced)
    }

    /// Missing keys count as deleted.
    pub(crate) fn delete_objects(&self, keys: &[String], condition: &WriteCondition) -> S3Result<()> {
        let _lock = self.lock_keys(keys, condition.is_conditional())?;
        let mut objects = ObjectIndex::new();
        for key in keys {
            let object = self.find_object(key);
            condition.check_object(object.as_deref())?;
            objects.extend(object.map(|object| (key.clone(), object)));
        }
        for object in objects.values() {
            remove_object_file(object).unwrap_or_else(abort_process);
        }
        self.synchronize_directory();
        for (key, object) in objects {
            self.statistics.record_removal(&object, true);
            self.index.write().remove(&key);
        }
        Ok(())
    }

    fn synchronize_directory(&self) {
        self.objects_directory.sync_all().unwrap_or_else(abort_process);
    }
}

/// A missing file counts as removed.
fn remove_object_file(object: &Object) -> io::Result<()> {
    [object.path.clone()].into_iter().chain(get_key_path(&object.path)).try_for_each(|path| {
        match fs::remove_file(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result,
        }
    })
}

/// After a failure in the middle of a commit, the index and the disk may disagree, and a restart could undo a
/// later conditional write. Only rebuilding the index from the disk is safe.
fn abort_process(error: io::Error) {
    eprintln!("the blob service stops because its objects directory failed during a commit: {error}");
    std::process::abort();
}
