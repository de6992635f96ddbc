//! The one error type. Its kind tells the caller what to do next; its message names the cause.

use std::fmt;

use serde::{Deserialize, Serialize};

pub type Result<T, E = Error> = std::result::Result<T, E>;

/// Variants are serialized by position: append new ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ErrorKind {
    /// A parameter has an invalid value.
    InvalidArgument,
    /// A request body or query is malformed.
    Parsing,
    /// A document is not a JSON object or has an invalid `@timestamp`.
    InvalidDocument,
    InvalidIndexName,
    /// The request uses a feature that Dunlin lacks.
    Unsupported,
    /// The request exceeds a stated limit. A retry fails again.
    LimitExceeded,
    IndexNotFound,
    IndexAlreadyExists,
    /// A template, alias, scroll, stored object or other named resource does not exist.
    NotFound,
    VersionConflict,
    /// An update without an upsert named a document that does not exist.
    DocumentMissing,
    Unauthenticated,
    Forbidden,
    /// A bounded queue is full or the store throttled. Nothing was written; retry later.
    Overloaded,
    /// A dependency cannot be reached. Nothing was written; retry later.
    Unavailable,
    /// No response arrived. A write may have taken effect, or may still take effect later.
    OutcomeUnknown,
    /// The node does not serve the shard now. Retry at the current owner.
    NotOwner,
    /// The request was routed with an outdated catalog entry. Resolve the index again.
    StaleCatalog,
    /// A segment of the view can no longer be read. Restart on a new view.
    SegmentUnavailable,
    /// Bytes fail their checksum or format checks.
    Corrupt,
    /// A defect in Dunlin.
    Internal,
    /// A request body exceeds its limit. A client can split it.
    BodyTooLarge,
    /// A request lacks a required part, or combines parts that exclude each other.
    Validation,
    /// A scroll or a point in time has expired or was closed.
    SearchContextMissing,
    /// Work stopped at its request's deadline. No node repeats it.
    TimedOut,
    /// The caller left, or cancelled the task.
    Cancelled,
    /// An API key has reached a daily or storage quota. Nothing was written; retry later.
    QuotaExceeded,
    /// Work is too large for the thread that runs it, and is repeated at a lower priority. No client sees it.
    Preempted,
    /// A pipeline has dropped the document. Clients see a success without effect.
    DocumentDropped,
    /// A write or a processor names a pipeline that does not exist.
    PipelineMissing,
    /// A line needs a change by an operator, and its sender would lose it after an item error. Nothing was written; retry later.
    WriteBlocked,
}

impl ErrorKind {
    /// Whether the same request may succeed later.
    pub fn is_transient(self) -> bool {
        matches!(
            self,
            Self::Overloaded
                | Self::QuotaExceeded
                | Self::WriteBlocked
                | Self::Unavailable
                | Self::OutcomeUnknown
                | Self::NotOwner
                | Self::StaleCatalog
                | Self::SegmentUnavailable
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Error {
    pub kind: ErrorKind,
    pub message: String,
}

impl Error {
    #[cold]
    pub fn new(kind: ErrorKind, message: impl Into<String>) -> Self {
        Self { kind, message: message.into() }
    }

    /// Prefixes the message with `context`, keeping the kind.
    pub fn add_context(self, context: impl fmt::Display) -> Self {
        Self { kind: self.kind, message: format!("{context}: {}", self.message) }
    }
}

impl fmt::Display for Error {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.message)
    }
}

impl std::error::Error for Error {}

/// Builds an [`Error`] from an [`ErrorKind`] variant and a format string.
#[macro_export]
macro_rules! format_error {
    ($kind:ident, $($argument:tt)+) => {
        $crate::Error::new($crate::ErrorKind::$kind, format!($($argument)+))
    };
}
