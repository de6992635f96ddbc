//! The log's Prometheus metrics. They outlive a stream, since an indexer starts a new one when it is fenced.

use dunlin_core::Environment;
use prometheus_client::metrics::counter::Counter;

#[derive(Clone, Debug, Default)]
pub struct LogMetrics {
    pub upload_count: Counter,
    pub uploaded_bytes: Counter,
    pub appended_bytes: Counter,
}

impl LogMetrics {
    pub fn register(environment: &Environment) -> Self {
        let register_counter = |name, help| environment.register_metric(name, help, Counter::default());
        Self {
            upload_count: register_counter("log_uploads", "PUT requests for log slots"),
            uploaded_bytes: register_counter("log_uploaded_bytes", "Bytes sent in log slots, with repeats"),
            appended_bytes: register_counter("log_appended_bytes", "Compressed bytes appended to the log"),
        }
    }
}
