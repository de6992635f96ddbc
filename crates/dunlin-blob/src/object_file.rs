//! The file of one object: its bytes, a checksummed `ObjectRecord`, and the record's length as a `u32`.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use dunlin_core::codec::RecordFormat;
use serde::{Deserialize, Serialize};

const RECORD_FORMAT: RecordFormat = RecordFormat { name: "blob object record", magic: *b"DBLB", version: 1 };
const LENGTH_BYTES: u64 = 4;
const MAX_RECORD_BYTES: u64 = 1 << 20;

/// What a client says about an object when it writes it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ObjectAttributes {
    pub(crate) content_type: Option<String>,
    pub(crate) content_encoding: Option<String>,
    pub(crate) user_metadata: BTreeMap<String, String>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ObjectRecord {
    pub(crate) key: String,
    pub(crate) byte_count: u64,
    /// As in S3, without quotes: the MD5 of the bytes, or that of the parts' MD5s and the part count.
    pub(crate) etag: String,
    pub(crate) modified_unix_seconds: u64,
    pub(crate) attributes: ObjectAttributes,
}

impl ObjectRecord {
    pub(crate) fn get_modification_time(&self) -> SystemTime {
        SystemTime::UNIX_EPOCH + Duration::from_secs(self.modified_unix_seconds)
    }

    pub(crate) fn read_from_file(path: &Path) -> io::Result<Self> {
        let create_size_error = || io::Error::other("the file's size does not match its record");
        let file = File::open(path)?;
        let record_end = file.metadata()?.len().checked_sub(LENGTH_BYTES).ok_or_else(create_size_error)?;
        let mut length = [0; LENGTH_BYTES as usize];
        file.read_exact_at(&mut length, record_end)?;
        let length = u64::from(u32::from_le_bytes(length));
        if length > record_end.min(MAX_RECORD_BYTES) {
            return Err(create_size_error());
        }
        let mut bytes = vec![0; length as usize];
        file.read_exact_at(&mut bytes, record_end - length)?;
        let record: Self = RECORD_FORMAT.decode_record(&bytes).map_err(io::Error::other)?;
        if record.byte_count == record_end - length { Ok(record) } else { Err(create_size_error()) }
    }
}

/// A file in the staging directory. It is deleted on drop, unless it has been renamed.
pub(crate) struct StagedFile {
    pub(crate) path: PathBuf,
}

impl Drop for StagedFile {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.path);
    }
}

/// A complete and synchronized object file that is not yet visible.
pub(crate) struct StagedObject {
    pub(crate) file: StagedFile,
    pub(crate) record: ObjectRecord,
}

impl StagedFile {
    /// Opens the file for writing at its end, and creates it if it is missing.
    pub(crate) fn open_for_append(&self) -> io::Result<File> {
        File::options().append(true).create(true).open(&self.path)
    }

    /// Appends the record and waits for the disk.
    pub(crate) fn finish_object(
        self,
        key: String,
        etag: String,
        attributes: ObjectAttributes,
    ) -> io::Result<StagedObject> {
        let mut file = self.open_for_append()?;
        let modified_unix_seconds = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let record =
            ObjectRecord { key, byte_count: file.metadata()?.len(), etag, modified_unix_seconds, attributes };
        let mut bytes = RECORD_FORMAT.encode_record(&record).map_err(io::Error::other)?;
        bytes.extend((bytes.len() as u32).to_le_bytes());
        file.write_all(&bytes)?;
        file.sync_data()?;
        Ok(StagedObject { file: self, record })
    }
}
