//! Parses ES|QL, plans it as one search and writes its table. It does no I/O.
//!
//! [`parse_request`] needs no schema. [`QueryPlan::new`] binds the query to the schemas of its indexes, and lists the
//! searches that can answer it, the cheapest first.
//!
//! Invariants: the rows of an answer come from one search, so from one snapshot. What is unsupported is refused with its position.
//! Every recursion is bounded by a stated limit.

mod binder;
mod buckets;
mod kql;
mod output;
mod parser;
mod plan;
mod pushdown;
mod request;
mod rows;
mod syntax;
mod warnings;

pub use output::{Format, write_table};
pub use plan::{PlannedSearch, QueryPlan, QuerySchemas};
pub use request::{EsqlRequest, parse_request};
pub use warnings::{MisfitSearch, Misfits};
