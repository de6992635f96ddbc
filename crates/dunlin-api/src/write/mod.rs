//! Endpoints that write documents.

pub(crate) mod action;
pub(crate) mod bulk;
pub(crate) mod conversion;
pub(crate) mod delete_by_query;
pub(crate) mod document;
pub(crate) mod hec;
mod index_naming;
mod invalid_lines;
pub(crate) mod loki;
pub(crate) mod non_finite;
pub(crate) mod otlp;
mod outcomes;
mod pipeline_step;
mod plan;
pub(crate) mod policy;
mod predicted_documents;
mod processing;
mod protobuf_fields;
mod receipt;
mod staged_item;
mod staging;
pub(crate) mod tenants;
mod text;
mod updated_sources;
pub(crate) mod write_index;
