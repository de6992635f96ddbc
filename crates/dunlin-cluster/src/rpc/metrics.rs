//! Calls and message bytes by RPC method. A node's calls to itself are not counted.

use std::sync::Arc;

use dunlin_core::{Environment, HashMap};
use dunlin_protocol::Rpc;
use parking_lot::RwLock;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;

use super::frame::HEADER_BYTES;

type CounterFamily = Family<[(&'static str, &'static str); 1], Counter>;

pub(super) struct MethodCounters {
    pub calls: Counter,
    sent_bytes: Counter,
    received_bytes: Counter,
}

impl MethodCounters {
    pub fn record_sent_message(&self, body: &[u8]) {
        self.sent_bytes.inc_by((HEADER_BYTES + body.len()) as u64);
    }

    pub fn record_received_message(&self, body: &[u8]) {
        self.received_bytes.inc_by((HEADER_BYTES + body.len()) as u64);
    }
}

pub(super) struct RpcMetrics {
    families: [CounterFamily; 3],
    methods: RwLock<HashMap<u16, Arc<MethodCounters>>>,
}

impl RpcMetrics {
    pub fn new(environment: &Environment) -> Self {
        let families = [
            ("rpc_calls", "Calls sent to other nodes"),
            ("rpc_sent_bytes", "Bytes of requests and responses queued for other nodes, before TLS"),
            ("rpc_received_bytes", "Bytes of requests and awaited responses from other nodes, after TLS"),
        ]
        .map(|(name, help)| environment.register_metric(name, help, CounterFamily::default()));
        Self { families, methods: RwLock::default() }
    }

    /// Returns `None` for a method that was never registered, so a peer cannot add series.
    pub fn find_counters(&self, method: u16) -> Option<Arc<MethodCounters>> {
        self.methods.read().get(&method).cloned()
    }

    /// Creates the series of `R` unless they exist.
    pub fn register_method<R: Rpc>(&self) -> Arc<MethodCounters> {
        self.find_counters(R::METHOD).unwrap_or_else(|| {
            let [calls, sent_bytes, received_bytes] =
                self.families.each_ref().map(|family| family.get_or_create(&[("method", R::NAME)]).clone());
            let counters = Arc::new(MethodCounters { calls, sent_bytes, received_bytes });
            self.methods.write().insert(R::METHOD, counters.clone());
            counters
        })
    }
}
