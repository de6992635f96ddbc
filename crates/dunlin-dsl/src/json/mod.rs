//! Reading request JSON with errors that name a path, and writing response JSON into a byte buffer.

mod document_cursor;
mod node;
mod tree;
mod writer;

pub use document_cursor::DocumentCursor;
pub use node::{Node, ObjectReader};
pub use tree::{Json, borrow_string, trim_body};
pub use writer::JsonWriter;
pub(crate) use writer::{format_double, format_float};
