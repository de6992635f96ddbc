//! Runs whole clusters of production nodes on one thread, in virtual time, with injected faults.
//!
//! `executor`, `process`, `network` and `store` replace the outside world. `cluster` starts nodes in it,
//! `workload` records a `history` of client requests while `faults` or `scenarios` act, and `check` tests that
//! history against the promises. `load` runs an incident on machines of limited
//! `capacity` instead, and `timer_scenarios` run on an idle cluster. Invariant: a run is a function of its seed.

mod capacity;
mod catalog_workload;
mod check;
mod cluster;
mod executor;
mod failover;
mod faults;
mod history;
pub mod load;
mod network;
mod ordering_workload;
mod process;
mod resource_workload;
mod run;
mod scenarios;
mod settings;
mod store;
mod timer_scenarios;
mod workload;

pub use check::{Promise, Violation};
pub use executor::format_log_prefix;
pub use failover::{FailoverScenario, run_failover_scenario};
pub use run::{Report, run_seed};
pub use scenarios::Scenario;
pub use timer_scenarios::{TimerScenario, run_timer_scenario};
