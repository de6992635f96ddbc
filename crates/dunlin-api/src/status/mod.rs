//! Endpoints that report on the cluster and its indexes.

pub(crate) mod cat;
pub(crate) mod cluster;
pub(crate) mod handshakes;
pub(crate) mod metrics;
pub(crate) mod statistics;
mod table;
pub(crate) mod usage;

pub(crate) use metrics::ApiMetrics;
