//! The injected disk: numbered files that need not be durable or intact.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};

const FILE_EXTENSION: &str = "chunks";
/// A search reads tens of chunks at once, and a network disk takes milliseconds for each.
const MAX_THREAD_COUNT: usize = 32;

/// Never reused within a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct FileId(pub u64);

pub struct FileWrite {
    pub file: FileId,
    pub position: u64,
    pub bytes: Bytes,
}

#[async_trait]
pub trait CacheDisk: Send + Sync + 'static {
    /// Creates `file` if it is missing.
    async fn write_file(&self, file: FileId, position: u64, bytes: Bytes) -> io::Result<()>;
    /// Returns one result for each write. A real disk does them all before it wakes the caller once.
    async fn write_files(&self, writes: Vec<FileWrite>) -> Vec<io::Result<()>> {
        let mut results = Vec::new();
        for FileWrite { file, position, bytes } in writes {
            results.push(self.write_file(file, position, bytes).await);
        }
        results
    }
    /// Reads exactly `length` bytes.
    async fn read_file(&self, file: FileId, position: u64, length: usize) -> io::Result<Bytes>;
    /// Succeeds if `file` is missing.
    async fn delete_file(&self, file: FileId) -> io::Result<()>;
}

/// Files named `*.chunks` in one directory. Other files there are left alone.
pub struct FileDisk {
    directory: PathBuf,
    cleanup: OnceCell<()>,
    threads: Arc<Semaphore>,
}

impl FileDisk {
    /// Does no I/O, so a large or missing directory cannot delay the start of a node. The files of an earlier
    /// process are never read, and are deleted before the first write.
    pub fn open(directory: impl Into<PathBuf>) -> Self {
        let threads = Arc::new(Semaphore::new(MAX_THREAD_COUNT));
        Self { directory: directory.into(), cleanup: OnceCell::new(), threads }
    }

    fn format_path(&self, file: FileId) -> PathBuf {
        self.directory.join(format!("{}.{FILE_EXTENSION}", file.0))
    }

    #[allow(clippy::disallowed_methods, reason = "simulations use MemoryDisk")]
    async fn run_blocking<T: Send + 'static>(
        &self,
        operation: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let permit = Arc::clone(&self.threads).acquire_owned().await.map_err(io::Error::other)?;
        tokio::task::spawn_blocking(move || {
            let _permit = permit;
            operation()
        })
        .await?
    }
}

fn create_directory(directory: &Path) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(directory)
}

fn write_to_path(path: &Path, write: &FileWrite) -> io::Result<()> {
    let open_file = || File::options().write(true).create(true).truncate(false).mode(0o600).open(path);
    let file = match (open_file(), path.parent()) {
        (Err(error), Some(directory)) if error.kind() == io::ErrorKind::NotFound => {
            create_directory(directory)?;
            open_file()
        }
        (result, _) => result,
    };
    file?.write_all_at(&write.bytes, write.position)
}

fn delete_stale_files(directory: &Path) -> io::Result<()> {
    create_directory(directory)?;
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == FILE_EXTENSION) {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

#[async_trait]
impl CacheDisk for FileDisk {
    async fn write_file(&self, file: FileId, position: u64, bytes: Bytes) -> io::Result<()> {
        self.write_files(vec![FileWrite { file, position, bytes }]).await.into_iter().collect()
    }

    async fn write_files(&self, writes: Vec<FileWrite>) -> Vec<io::Result<()>> {
        let (directory, write_count) = (self.directory.clone(), writes.len());
        let writes: Vec<_> = writes.into_iter().map(|write| (self.format_path(write.file), write)).collect();
        let results = async {
            self.cleanup
                .get_or_try_init(|| self.run_blocking(move || delete_stale_files(&directory)))
                .await?;
            self.run_blocking(move || {
                Ok(writes.iter().map(|(path, write)| write_to_path(path, write)).collect())
            })
            .await
        };
        results.await.unwrap_or_else(|error| (0..write_count).map(|_| Err(error.kind().into())).collect())
    }

    async fn read_file(&self, file: FileId, position: u64, length: usize) -> io::Result<Bytes> {
        let path = self.format_path(file);
        // Allocated here, since each blocking thread would keep freed buffers in a heap of its own.
        let mut buffer = vec![0; length];
        self.run_blocking(move || {
            File::open(path)?.read_exact_at(&mut buffer, position)?;
            Ok(buffer.into())
        })
        .await
    }

    async fn delete_file(&self, file: FileId) -> io::Result<()> {
        let path = self.format_path(file);
        match self.run_blocking(move || fs::remove_file(path)).await {
            Err(error) if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) => {
                Ok(())
            }
            result => result,
        }
    }
}

/// A disk in memory with fault injection, for tests and simulation. Clones share their files.
#[derive(Clone, Default)]
pub struct MemoryDisk(Arc<Mutex<MemoryFiles>>);

#[derive(Default)]
struct MemoryFiles {
    files: BTreeMap<FileId, Vec<u8>>,
    capacity: Option<u64>,
}

impl MemoryFiles {
    fn count_bytes(&self) -> u64 {
        self.files.values().map(|file| file.len() as u64).sum()
    }
}

impl MemoryDisk {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn count_bytes(&self) -> u64 {
        self.0.lock().count_bytes()
    }

    /// Writes that would take the disk past `capacity` bytes fail with `StorageFull`.
    pub fn set_capacity(&self, capacity: Option<u64>) {
        self.0.lock().capacity = capacity;
    }

    /// Inverts the byte at `position`, modulo the length, of every file.
    pub fn corrupt_files(&self, position: usize) {
        for file in self.0.lock().files.values_mut() {
            if let Some(index) = position.checked_rem(file.len()) {
                file[index] ^= 0xff;
            }
        }
    }

    pub fn delete_all_files(&self) {
        self.0.lock().files.clear();
    }
}

#[async_trait]
impl CacheDisk for MemoryDisk {
    async fn write_file(&self, file: FileId, position: u64, bytes: Bytes) -> io::Result<()> {
        let mut state = self.0.lock();
        if state.capacity.is_some_and(|capacity| state.count_bytes() + bytes.len() as u64 > capacity) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let file = state.files.entry(file).or_default();
        let end = position as usize + bytes.len();
        file.resize(file.len().max(end), 0);
        file[position as usize..end].copy_from_slice(&bytes);
        Ok(())
    }

    async fn read_file(&self, file: FileId, position: u64, length: usize) -> io::Result<Bytes> {
        let state = self.0.lock();
        let file = state.files.get(&file).ok_or(io::ErrorKind::NotFound)?;
        let bytes =
            file.get(position as usize..position as usize + length).ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok(Bytes::copy_from_slice(bytes))
    }

    async fn delete_file(&self, file: FileId) -> io::Result<()> {
        self.0.lock().files.remove(&file);
        Ok(())
    }
}
