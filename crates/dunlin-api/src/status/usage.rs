//! `_cat/usage`: what each index and API key has consumed.

use dunlin_core::{Result, UsageCounters};
use dunlin_usage::{Usage, UsageRequest, measure_stored_bytes};

use super::statistics::fetch_index_reports;
use super::table::{Cell, format_bytes, format_cell, render_items};
use crate::security::keys::list_visible_keys;
use crate::transport::{Reply, Request};

const USAGE_COLUMNS: [&str; 8] = [
    "today.lines",
    "today.bytes",
    "today.searches",
    "today.cpu_ms",
    "total.lines",
    "total.bytes",
    "total.searches",
    "total.cpu_ms",
];

fn format_usage(usage: Usage) -> Vec<Cell> {
    let format_counters = |counters: UsageCounters| {
        [
            format_cell(counters.line_count),
            format_bytes(counters.ingested_bytes),
            format_cell(counters.search_count),
            format_cell(counters.search_cpu_nanos.div_ceil(1_000_000)),
        ]
    };
    [usage.today, usage.total].map(format_counters).concat()
}

/// `N` must be the total length of `parts`.
fn concatenate_columns<T: Clone + Default, const N: usize>(parts: &[&[T]]) -> [T; N] {
    let mut values = parts.iter().copied().flatten().cloned();
    std::array::from_fn(|_| values.next().unwrap_or_default())
}

pub(crate) async fn serve_index_usage(request: &Request<'_>) -> Result<Reply> {
    let reports = fetch_index_reports(request).await?;
    let indexes = UsageRequest::Indexes(reports.iter().map(|report| report.index.metadata.uuid).collect());
    let usages = request.api.get_clients()?.usage.fetch_usage(&indexes).await?;
    let columns: [_; 10] = concatenate_columns(&[&["index", "store.size"], &USAGE_COLUMNS]);
    render_items(request, columns, reports.into_iter().zip(usages).collect(), |(report, usage)| {
        let size = report.compute_total().and_then(|total| format_bytes(total.stored_bytes));
        vec![concatenate_columns(&[&[format_cell(&report.index.metadata.name), size], &format_usage(usage)])]
    })
    .await
}

pub(crate) async fn serve_key_usage(request: &Request<'_>) -> Result<Reply> {
    request.admit_search()?;
    let (clients, keys) = (request.api.get_clients()?, list_visible_keys(request).await?);
    let key_ids = UsageRequest::Keys(keys.iter().map(|(id, _)| id.clone()).collect());
    let usages = clients.usage.fetch_usage(&key_ids).await?;
    let expressions = Vec::from_iter(keys.iter().map(|(_, quota)| quota.expression.clone()));
    let sizes = measure_stored_bytes(
        &request.api.environment,
        &request.api.membership,
        &clients.catalog,
        &expressions,
        None,
    )
    .await;
    let quota_columns = ["today.refusals", "max_lines_per_day", "max_bytes_per_day", "max_stored_bytes"];
    let columns: [_; 15] =
        concatenate_columns(&[&["id", "name", "store.size"], &USAGE_COLUMNS, &quota_columns]);
    let items = keys.into_iter().zip(usages).zip(sizes).collect();
    render_items(request, columns, items, |(((id, quota), usage), size)| {
        let format_limit = |limit, format: fn(u64) -> Cell| format(limit).filter(|_| limit > 0);
        let quota_cells = [
            format_cell(usage.today.refusal_count),
            format_limit(quota.limits.daily_line_count, format_cell),
            format_limit(quota.limits.daily_bytes, format_bytes),
            format_limit(quota.limits.stored_bytes, format_bytes),
        ];
        let key_cells = [format_cell(id), format_cell(quota.key_name), size.and_then(format_bytes)];
        vec![concatenate_columns(&[&key_cells, &format_usage(usage), &quota_cells])]
    })
    .await
}

pub(crate) async fn serve_flush(request: &Request<'_>) -> Result<Reply> {
    request.api.get_clients()?.usage.flush_usage().await.map(|()| Reply::create_acknowledgement())
}
