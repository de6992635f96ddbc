//! `/metrics`, and the metrics of the HTTP layer and the process.

use std::sync::atomic::AtomicU64;

use dunlin_core::{Environment, Result};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;

use crate::security::{Access, Privileges};
use crate::transport::{Reply, Request};

pub(crate) struct ApiMetrics {
    /// Read from the operating system at each scrape, as is `resident_bytes`.
    cpu_seconds: Gauge<f64, AtomicU64>,
    resident_bytes: Gauge,
    refused_writes: Counter,
    refused_reads: Counter,
    pub response_bytes: Counter,
}

impl ApiMetrics {
    pub fn register(environment: &Environment) -> Self {
        let register_counter = |name, help| environment.register_metric(name, help, Counter::default());
        Self {
            cpu_seconds: environment.register_metric(
                "process_cpu_seconds",
                "CPU time used",
                Gauge::default(),
            ),
            resident_bytes: environment.register_metric(
                "process_resident_bytes",
                "Resident memory",
                Gauge::default(),
            ),
            refused_writes: register_counter(
                "http_refused_writes",
                "Write requests answered with 429 or 503",
            ),
            refused_reads: register_counter("http_refused_reads", "Read requests answered with 429 or 503"),
            response_bytes: register_counter("http_response_bytes", "Bytes of response bodies, as sent"),
        }
    }

    /// Counts a transient failure of an endpoint that requires `access`.
    pub fn count_refusal(&self, access: Access) {
        let counter = match access {
            Access::Index(Privileges::READ) => &self.refused_reads,
            Access::Index(Privileges::CREATE_DOC | Privileges::WRITE | Privileges::READ_WRITE) => {
                &self.refused_writes
            }
            _ => return,
        };
        counter.inc();
    }
}

pub(crate) async fn serve_metrics(request: &Request<'_>) -> Result<Reply> {
    let (environment, metrics) = (&request.api.environment, &request.api.metrics);
    metrics.cpu_seconds.set(environment.get_cpu_time().as_secs_f64());
    metrics.resident_bytes.set(memory_stats::memory_stats().map_or(0, |memory| memory.physical_mem as i64));
    let text = convert_to_prometheus_text(environment.encode_metrics()?);
    Ok(Reply::from_bytes("text/plain; version=0.0.4; charset=utf-8", text.into_bytes()))
}

/// OpenMetrics omits `_total` from a counter's `HELP` and `TYPE` lines. The Prometheus text format needs it there,
/// or the samples have neither.
fn convert_to_prometheus_text(open_metrics: String) -> String {
    let counters =
        open_metrics.lines().filter_map(|line| line.strip_prefix("# TYPE ")?.strip_suffix(" counter"));
    let counters: Vec<&str> = counters.collect();
    let convert_line = |line: &str| match line.splitn(4, ' ').collect::<Vec<_>>()[..] {
        ["#", keyword, name, rest] if counters.contains(&name) => {
            format!("# {keyword} {name}_total {rest}\n")
        }
        _ => format!("{line}\n"),
    };
    open_metrics.lines().filter(|&line| line != "# EOF").map(convert_line).collect()
}
