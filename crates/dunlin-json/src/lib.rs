//! Reads request JSON with errors that name a path, walks stored documents, and writes JSON into a byte buffer. No I/O.

mod document_cursor;
mod document_filter;
mod document_values;
mod duration;
mod node;
mod number_text;
mod string_text;
mod tree;
mod writer;

pub use document_cursor::DocumentCursor;
pub use document_filter::write_filtered_source;
pub use document_values::{Scalar, visit_scalars, visit_values};
pub use duration::{parse_duration, read_duration};
pub use node::{Node, ObjectReader};
pub use number_text::parse_large_integer_part;
pub use string_text::{escape_string, scan_string, unescape_string};
pub use tree::{Json, borrow_string, trim_body};
pub use writer::{JsonWriter, format_double, format_float};
