//! `_ingest/pipeline`, and each node's copy of the pipelines. `write/processing.rs` applies them to writes.

pub(crate) mod definitions;
pub(crate) mod simulate;
mod store;

pub(crate) use store::PipelineCache;
