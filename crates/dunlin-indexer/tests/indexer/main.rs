//! Tests of indexers through their RPCs, on a simulated store with 50-300 ms of latency and in paused time.

mod abandoned_data;
mod checkpoints;
mod client_ids;
mod erasure;
mod expiry;
mod expunges;
mod failover;
mod files;
mod first_values;
mod harness;
mod history;
mod late_deletions;
mod missing_objects;
mod overload;
mod planned_moves;
mod random_faults;
mod read_leases;
mod retirement;
mod slow_prefixes;
mod store_clock;
mod streaming_merges;
mod upload_faults;
mod views;
mod writes;
