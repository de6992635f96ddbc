//! Searchers against a mock shard owner, on paused time and an in-memory network and store.

mod batches;
mod cluster;
mod cold_reads;
mod consistency;
mod faults;
mod hedging;
mod index_sets;
mod offloading;
mod overload;
mod owner;
mod owner_fetches;
mod phases;
mod placement;
mod points_in_time;
mod progress;
mod pruned_terms;
mod runs;
mod stale_results;
mod structure;
mod surge;
mod warming;
