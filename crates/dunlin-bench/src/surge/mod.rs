//! The incident search benchmark. This crate's README defines the workload.
//!
//! The data (`dataset`, `lines`, `fields`, `traces`) and the searches (`searches`, `filters`, `investigations`) are
//! pure functions of the seed. `ledger` records what was sent and acknowledged, and `oracle` checks answers against
//! the data and the ledger alone. The rest applies load and reports.

mod aggregation_checks;
mod autoscaler;
pub(crate) mod balancer;
pub(crate) mod conditions;
mod costs;
pub(crate) mod dataset;
mod disturbance;
mod disturbance_targets;
pub(crate) mod fields;
pub(crate) mod filters;
pub(crate) mod generator;
pub(crate) mod investigations;
mod isolation;
pub(crate) mod ledger;
pub(crate) mod lines;
mod monitor;
pub(crate) mod options;
pub(crate) mod oracle;
mod oracle_queue;
#[cfg(test)]
mod oracle_tests;
mod orchestration;
mod plot;
pub(crate) mod preload;
pub(crate) mod query;
mod readers;
#[cfg(test)]
mod reference_engine;
mod report;
pub(crate) mod results;
mod run;
mod schedule;
pub(crate) mod searches;
mod security;
pub(crate) mod shapes;
mod slow_log;
mod store_faults;
mod targets;
#[cfg(test)]
mod targets_tests;
mod timeline;
pub(crate) mod traces;
pub(crate) mod vocabulary;
#[cfg(test)]
mod workload_tests;
pub(crate) mod writers;
mod zones;

pub use options::SurgeOptions;
pub use report::{ReportOptions, merge_reports};
pub use run::run_surge;
