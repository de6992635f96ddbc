//! The incident search benchmark. docs/benchmarks.md defines the workload.
//!
//! `dataset`, `lines` and `searches` are pure functions of the seed. `ledger` records what was sent and
//! acknowledged, and `oracle` checks answers against those two alone. The rest applies load and reports.

mod balancer;
mod costs;
pub(crate) mod dataset;
mod disturbance;
mod generator;
mod ledger;
pub(crate) mod lines;
mod monitor;
mod options;
mod oracle;
#[cfg(test)]
mod oracle_tests;
mod orchestration;
mod plot;
mod query;
mod readers;
mod report;
mod results;
mod run;
mod searches;
mod security;
mod store_faults;
mod targets;
#[cfg(test)]
mod targets_tests;
mod timeline;
#[cfg(test)]
mod workload_tests;
mod writers;

pub use options::SurgeOptions;
pub use report::{ReportOptions, merge_reports};
pub use run::run_surge;
