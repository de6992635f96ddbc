//! What becomes of a line that fails, for every protocol and write policy. See `journal/write-outcomes.md`.
//!
//! | [`Cause`] | Bulk, documents | Loki | OTLP | HEC | With `refuses_partial_writes` |
//! |---|---|---|---|---|---|
//! | `Dropped` | `noop` | Success | Success | Success | The same |
//! | `Duplicate` | 409 on the item | Success | Success | Success | The same |
//! | `InvalidLine` | Item error | 400 | `partial_success` | Repaired | Repaired |
//! | `Blocked`, beside other lines | Item error | 400 | `partial_success` | 400 or 403 | 429, nothing stored |
//! | `Blocked`, every line | Item error | Its status | Its status | Its status | 429, nothing stored |
//!
//! Invariant: a sender that repeats a batch after a status gets it only if no line is known to be stored, or if the
//! outcome of one is unknown.

use dunlin_core::{Error, ErrorKind, format_error};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Cause {
    /// By a pipeline.
    Dropped,
    /// The line's id is taken.
    Duplicate,
    /// No retry of the line can succeed.
    InvalidLine,
    /// The line's index, pipeline or API key does not admit it until an operator changes that.
    Blocked,
}

impl Cause {
    /// For the error of a line whose target has been authorized and resolved.
    pub fn from_error(error: &Error) -> Self {
        match error.kind {
            ErrorKind::DocumentDropped => Self::Dropped,
            ErrorKind::VersionConflict => Self::Duplicate,
            ErrorKind::InvalidDocument | ErrorKind::InvalidArgument | ErrorKind::LimitExceeded => {
                Self::InvalidLine
            }
            _ => Self::Blocked,
        }
    }
}

/// A document that a pipeline has dropped is not stored, but its action has succeeded.
pub(super) fn is_failure(error: &Error) -> bool {
    error.kind != ErrorKind::DocumentDropped
}

/// The error of a request that is refused as a whole because of one `Blocked` line.
pub(super) fn create_blocked_error(error: &Error) -> Error {
    format_error!(WriteBlocked, "no line was stored, since one cannot be: {error}")
}

/// The failed lines of a protocol that has no outcome for each line.
pub(super) struct LineFailures {
    pub count: usize,
    line_count: usize,
    /// That of the first `Blocked` line, or else of the first failed one.
    pub error: Error,
    is_blocked: bool,
}

impl LineFailures {
    /// `None` if every line is stored or dropped. Only a pipeline gives these lines an id, in order to store one of each.
    pub fn from_errors<'a>(
        errors: impl Iterator<Item = &'a Error>,
        line_count: usize,
        blocking_error: Option<&'a Error>,
    ) -> Option<Self> {
        let mut errors =
            errors.filter(|error| !matches!(Cause::from_error(error), Cause::Dropped | Cause::Duplicate));
        let first_error = errors.next()?;
        Some(Self {
            count: 1 + errors.count(),
            line_count,
            error: blocking_error.unwrap_or(first_error).clone(),
            is_blocked: blocking_error.is_some(),
        })
    }

    /// Whether nothing was stored, and a retry can succeed after an operator's change.
    pub fn is_request_blocked(&self) -> bool {
        self.is_blocked && self.count == self.line_count
    }

    /// Once a part is stored, the error has the status 400, unless its kind is among `final_kinds`, which the protocol's
    /// senders do not retry either.
    pub fn into_error(self, final_kinds: &[ErrorKind]) -> Error {
        let kind = match self.error.kind {
            kind if self.count == self.line_count || final_kinds.contains(&kind) => kind,
            _ => ErrorKind::InvalidDocument,
        };
        let context = format_args!("{} of {} lines were not stored", self.count, self.line_count);
        Error { kind, ..self.error.add_context(context) }
    }
}
