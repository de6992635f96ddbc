//! The injected interface to the object store.
//!
//! Invariant: a call sends no put twice. A write whose future is dropped may still take effect.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_core::Timestamp;

/// S3's limit on the keys of one list page or batch delete.
pub const MAX_KEYS_PER_REQUEST: usize = 1000;

/// An opaque hash of an object's content: equal bytes may repeat an earlier ETag.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct ETag(pub String);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredObject {
    pub bytes: Bytes,
    pub etag: ETag,
    /// By the store's clock, to the second.
    pub last_modified: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectMetadata {
    pub key: String,
    pub byte_count: u64,
    /// By the store's clock, to the second.
    pub last_modified: Timestamp,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListPage {
    /// In ascending order of key.
    pub objects: Vec<ObjectMetadata>,
    /// Whether more keys may follow. A truncated page is never empty.
    pub is_truncated: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PutCondition {
    None,
    IfAbsent,
    /// Fails with [`BackendError::PreconditionFailed`] if the ETag differs or the object is missing.
    IfMatch(ETag),
}

/// Every variant but `OutcomeUnknown` and `Throttled` means that this request had no effect and never will.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum BackendError {
    /// 412: the condition of a put was false.
    PreconditionFailed,
    /// 409: a conditional put raced with another write. It says nothing about the object; send it again.
    Race,
    /// 404: the object does not exist.
    NotFound,
    /// 416: the object ends before the start of the range.
    RangeNotSatisfiable,
    /// 500 `ObjectDamaged`, from Dunlin's blob service: the object exists, but its content is permanently lost.
    Damaged,
    /// 503 `SlowDown`. S3 does not promise that such a write had no effect, so no caller may assume it.
    Throttled,
    /// No connection could be opened, so the request was not sent.
    Unreachable(String),
    /// The store refuses the request as it is: wrong credentials or a missing bucket.
    Rejected(String),
    /// A timeout, a lost connection or a server error. A write may have taken effect, or may do so later.
    OutcomeUnknown(String),
}

pub type BackendResult<T> = Result<T, BackendError>;

impl BackendError {
    /// Whether the identical request should be sent again.
    pub fn is_retryable(&self) -> bool {
        matches!(self, Self::Race | Self::Throttled | Self::Unreachable(_) | Self::OutcomeUnknown(_))
    }
}

impl fmt::Display for BackendError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::PreconditionFailed => formatter.write_str("the precondition failed"),
            Self::Race => formatter.write_str("the request conflicted with a concurrent write"),
            Self::NotFound => formatter.write_str("the object does not exist"),
            Self::RangeNotSatisfiable => formatter.write_str("the object ends before the requested range"),
            Self::Damaged => formatter.write_str("the object's file in the store is damaged"),
            Self::Throttled => formatter.write_str("the store throttled the request"),
            Self::Unreachable(cause) => write!(formatter, "the store is unreachable: {cause}"),
            Self::Rejected(cause) => write!(formatter, "the store rejected the request: {cause}"),
            Self::OutcomeUnknown(cause) => write!(formatter, "the store request failed: {cause}"),
        }
    }
}

impl std::error::Error for BackendError {}

/// The keys that a request accesses.
#[derive(Clone, Copy, Debug)]
pub enum KeySelection<'a> {
    Key(&'a str),
    Keys(&'a [String]),
    Prefix(&'a str),
}

/// Calls have no timeout of their own: the caller drops the future.
#[async_trait]
pub trait StoreBackend: Send + Sync + 'static {
    /// Reads the object, or a non-empty `range` of it. A range that ends past the object is truncated;
    /// one that starts past it is `RangeNotSatisfiable`.
    async fn get_object(&self, key: &str, range: Option<Range<u64>>) -> BackendResult<StoredObject>;

    /// Atomically writes the concatenation of `body`.
    async fn put_object(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> BackendResult<ETag>;

    /// Lists the first keys that start with `prefix` and are greater than `start_after`.
    async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> BackendResult<ListPage>;

    /// Deletes at most [`MAX_KEYS_PER_REQUEST`] keys. Missing keys count as deleted. A batch is not atomic:
    /// after any error, some keys may have been deleted.
    async fn delete_objects(&self, keys: &[String]) -> BackendResult<()>;

    /// If keys are spread over several stores, a backend for each store alone, in order. Otherwise none.
    fn list_endpoints(&self) -> Vec<Arc<dyn StoreBackend>> {
        Vec::new()
    }

    /// The distinct indexes in `--store` of the stores to which a request for `keys` is sent.
    fn locate_endpoints(&self, _keys: KeySelection<'_>) -> Vec<usize> {
        vec![0]
    }
}
