//! Compiles and runs Elasticsearch's ingest pipelines. No I/O.
//!
//! Invariants: whatever is unsupported is refused when a pipeline is compiled. No error quotes a key or a value of a
//! document. A pipeline cannot catch the error of a limit, so a limit never makes it skip a processor.

mod condition;
mod document;
mod dotted_keys;
mod line_keys;
mod path;
mod pipeline;
mod processors;
mod removal;
mod runner;
mod template;
mod value;

pub use document::Metadata;
pub use pipeline::{Pipeline, PipelineSet};
pub use runner::{DocumentKind, PipelineRunner, RunOutcome, TraceEntry, TraceStatus};
