//! End-to-end tests of real processes under `dunlin dev`, through HTTP and signals only.
#![allow(clippy::disallowed_methods, clippy::disallowed_types)]

mod commands;
mod failover;
mod harness;
mod health;
mod operation;
mod partial_results;
