//! Endpoints that read documents.

pub(crate) mod analyze;
pub(crate) mod async_search;
pub(crate) mod context_sweep;
pub(crate) mod contexts;
pub(crate) mod esql;
pub(crate) mod fields;
pub(crate) mod get;
mod large_pages;
pub(crate) mod point_in_time;
pub(crate) mod scroll;
pub(crate) mod search;
mod search_parts;
pub(crate) mod surrounding;
pub(crate) mod tasks;
