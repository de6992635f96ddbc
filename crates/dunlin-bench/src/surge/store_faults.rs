//! Applies a disturbance to the blob services. Only generator 0 does this.
//!
//! Prefixes load the services unevenly, so each service's part of a limit follows its traffic in the 30 s before.

use anyhow::{Context, Result};
use futures::future::try_join_all;
use serde_json::{Value, json};

use super::disturbance::Disturbance;
use super::generator::Generator;
use crate::clock::sleep_until;
use crate::http::{HttpClient, Method, Request};
use crate::store_traffic::Traffic;

const SLOW_PREFIX_DELAY_MS: u32 = 20_000;
const BROWNOUT_DELAY_MS: u32 = 3_000;
const STALL_MS: u32 = 1_000;
const STALL_INTERVAL_MS: usize = 30_000;
const NARROW_STORE_FRACTION: f64 = 0.5;
const READ_FIELDS: &[&str] = &["/requests/get", "/requests/list", "/requests/head"];
const WRITE_FIELDS: &[&str] =
    &["/requests/put", "/deleted_reads/deleted_object_count", "/deleted_log_reads/deleted_object_count"];

/// Returns when the disturbance has ended.
pub async fn disturb_store(generator: &Generator, addresses: &[String], client: &HttpClient) -> Result<()> {
    let dataset = &generator.dataset;
    let Some(disturbance) = dataset.settings.disturbance.filter(|_| generator.index == 0) else {
        return Ok(());
    };
    let period_ms = disturbance.get_period_ms(&dataset.timeline);
    let wait_until = |elapsed_ms: f64| sleep_until(dataset.start_ms as f64 + elapsed_ms);
    // `updates` has one body for each service, or one for all.
    let set_faults = async |updates: &[Value]| {
        let requests = addresses.iter().zip(updates.iter().cycle()).map(async |(address, update)| {
            client.fetch_body(address, &Request::new(Method::PUT, "/_admin/faults", update.to_string())).await
        });
        try_join_all(requests).await.map(drop)
    };
    let measure_traffic = async || {
        wait_until(period_ms.start - dataset.timeline.fault_duration_ms).await;
        Traffic::measure_until(client, addresses, dataset.start_ms as f64 + period_ms.start).await
    };
    let (updates, final_update) = match disturbance {
        Disturbance::SlowNodes
        | Disturbance::StickyClients
        | Disturbance::ZoneKilled
        | Disturbance::ZoneCutOff
        | Disturbance::ZoneLossy
        | Disturbance::SuddenSurge => return Ok(()),
        Disturbance::Brownout => {
            // An indexer may move to a prefix of docs/storage.md that it has not used yet.
            let numbered =
                (0..8).flat_map(|number| [format!("data-{number}"), format!("log-{}", number % 4)]);
            let traffic = measure_traffic().await?;
            let prefixes = traffic.list_prefixes().cloned().chain(numbered);
            let delays: Value = prefixes.map(|prefix| (prefix, BROWNOUT_DELAY_MS)).collect();
            (vec![json!({"slow_prefixes": delays})], json!({"slow_prefixes": {}}))
        }
        Disturbance::Stalls => {
            for elapsed_ms in (period_ms.start as u64..period_ms.end as u64).step_by(STALL_INTERVAL_MS) {
                wait_until(elapsed_ms as f64).await;
                set_faults(&[json!({"stall_ms": STALL_MS})]).await?;
            }
            return Ok(());
        }
        Disturbance::SlowDataPrefix | Disturbance::SlowLogPrefix => {
            let kind = if disturbance == Disturbance::SlowLogPrefix { "log-" } else { "data-" };
            let traffic = measure_traffic().await?;
            let prefix =
                traffic.find_busiest_prefix(kind).with_context(|| format!("no prefix starts with {kind}"))?;
            (vec![json!({"slow_prefixes": {prefix: SLOW_PREFIX_DELAY_MS}})], json!({"slow_prefixes": {}}))
        }
        Disturbance::NarrowStore => {
            let rates = measure_traffic().await?.compute_rates(&["/bytes_written"]);
            generator.results.lock().allowed_write_fraction = Some(NARROW_STORE_FRACTION);
            let limits = rates.iter().map(|rate| ((rate * NARROW_STORE_FRACTION) as u64).max(1));
            let build_update = |limit| json!({"upload_bytes_per_second": limit});
            (limits.map(build_update).collect(), build_update(0))
        }
        Disturbance::OneLimit => {
            let (traffic, (read_limit, write_limit)) =
                (measure_traffic().await?, dataset.settings.get_prefix_limits());
            let allowed_fraction = f64::from(write_limit) / traffic.compute_total_rate(WRITE_FIELDS);
            generator.results.lock().allowed_write_fraction = Some(allowed_fraction.min(1.0));
            let read_limits = traffic.divide_limit(read_limit, READ_FIELDS);
            let limits = read_limits.into_iter().zip(traffic.divide_limit(write_limit, WRITE_FIELDS));
            let build_update =
                |(reads, writes)| json!({"shared_read_limit": reads, "shared_write_limit": writes});
            (limits.map(build_update).collect(), build_update((0, 0)))
        }
    };
    set_faults(&updates).await?;
    generator.results.lock().notes.push(format!("The blob services' faults were {}.", json!(updates)));
    wait_until(period_ms.end).await;
    set_faults(&[final_update]).await
}
