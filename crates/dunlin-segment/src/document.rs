//! JSON documents: validation, and the text forms of their numbers and timestamps.

pub(crate) mod field_paths;
pub(crate) mod number_text;
pub(crate) mod timestamp_text;
mod validate;

pub use timestamp_text::{has_day_suffix, parse_timestamp, starts_like_date};
pub use validate::{parse_timestamp_spelling, validate_document, validate_document_with_format};

pub(crate) use dunlin_schema::TIMESTAMP_FIELD;
