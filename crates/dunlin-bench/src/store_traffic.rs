//! The blob services' recent traffic, from which faults take their prefix and their limits.

use anyhow::Result;
use futures::future::try_join_all;
use serde_json::Value;

use crate::clock::{get_time_ms, sleep_until};
use crate::http::{HttpClient, Request};

/// Each blob service's statistics at two times.
pub struct Traffic {
    first: Vec<Value>,
    last: Vec<Value>,
    seconds: f64,
}

impl Traffic {
    /// Measures from now until the Unix time `end_ms`.
    pub async fn measure_until(client: &HttpClient, addresses: &[String], end_ms: f64) -> Result<Self> {
        let request = Request::new_get("/_admin/stats");
        let fetch_statistics =
            || try_join_all(addresses.iter().map(|address| client.fetch_json(address, &request)));
        let (first, first_ms) = (fetch_statistics().await?, get_time_ms());
        sleep_until(end_ms).await;
        Ok(Self { first, last: fetch_statistics().await?, seconds: (get_time_ms() - first_ms) / 1e3 })
    }

    /// Each service's increase per second of the sum of the fields at `pointers`.
    pub fn compute_rates(&self, pointers: &[&str]) -> Vec<f64> {
        let sum_fields = |statistics: &Value| -> f64 {
            pointers.iter().filter_map(|pointer| statistics.pointer(pointer)?.as_f64()).sum()
        };
        let pairs = self.first.iter().zip(&self.last);
        pairs.map(|(first, last)| (sum_fields(last) - sum_fields(first)) / self.seconds).collect()
    }

    pub fn compute_total_rate(&self, pointers: &[&str]) -> f64 {
        self.compute_rates(pointers).iter().sum()
    }

    /// Every prefix that has had a request.
    pub fn list_prefixes(&self) -> impl Iterator<Item = &String> {
        self.last
            .iter()
            .filter_map(|statistics| statistics["prefixes"].as_object())
            .flat_map(|prefixes| prefixes.keys())
    }

    pub fn find_busiest_prefix(&self, kind: &str) -> Option<&String> {
        self.list_prefixes()
            .filter(|name| name.starts_with(kind))
            .max_by_key(|name| (self.compute_total_rate(&[&format!("/prefixes/{name}/writes")]) * 1e3) as u64)
    }

    pub fn divide_limit(&self, limit: u32, pointers: &[&str]) -> Vec<u32> {
        let total_rate = self.compute_total_rate(pointers);
        let compute_share = |rate| ((f64::from(limit) * rate / total_rate) as u32).max(1);
        self.compute_rates(pointers).into_iter().map(compute_share).collect()
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn limits_and_slow_prefix_follow_recent_traffic() {
        let build_statistics = |prefix: &str, count: u64| {
            let prefixes = json!({prefix: {"writes": count}});
            json!({"requests": {"put": count}, "prefixes": prefixes})
        };
        let traffic = Traffic {
            first: vec![build_statistics("log-0", 9_000), build_statistics("log-1", 0)],
            last: vec![build_statistics("log-0", 9_100), build_statistics("log-1", 300)],
            seconds: 10.0,
        };
        assert_eq!(traffic.divide_limit(200, &["/requests/put"]), [50, 150]);
        assert_eq!(traffic.find_busiest_prefix("log-").unwrap(), "log-1");
        assert_eq!(traffic.find_busiest_prefix("data-"), None);
    }
}
