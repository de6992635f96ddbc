//! Document counts and sizes of indexes, from their shards' owners, and `_stats`.

use std::collections::HashMap;
use std::sync::Arc;

use dunlin_catalog::IndexDescription;
use dunlin_core::{Result, format_error};
use dunlin_protocol::IndexStatistics;
use dunlin_router::ShardReport;
use serde_json::{Value, json};

use crate::admin::matches_name_list;
use crate::transport::{Reply, Request};

pub(super) struct IndexReport {
    pub index: IndexDescription,
    /// The statistics are `None` if the shard's owner did not answer.
    pub shards: Vec<(Arc<ShardReport>, Option<IndexStatistics>)>,
}

impl IndexReport {
    /// `None` if any shard is unknown.
    pub fn compute_total(&self) -> Option<IndexStatistics> {
        let mut statistics = self.shards.iter().map(|(_, statistics)| *statistics);
        let total = statistics
            .try_fold(IndexStatistics::default(), |total, shard| Some(add_statistics(total, shard?)));
        total.filter(|_| self.shards.len() == self.index.metadata.shards.len())
    }

    pub fn get_health(&self) -> &'static str {
        let is_active = self.shards.iter().all(|(report, _)| report.is_active());
        if is_active && self.compute_total().is_some() { "green" } else { "red" }
    }
}

fn add_statistics(left: IndexStatistics, right: IndexStatistics) -> IndexStatistics {
    IndexStatistics {
        document_count: left.document_count + right.document_count,
        deleted_count: left.deleted_count + right.deleted_count,
        segment_count: left.segment_count + right.segment_count,
        stored_bytes: left.stored_bytes + right.stored_bytes,
    }
}

/// For the path's indexes.
pub(super) async fn fetch_index_reports(request: &Request<'_>) -> Result<Vec<IndexReport>> {
    request.admit_search()?;
    let indexes = request.describe_indexes().await?;
    if indexes.is_empty() {
        return Ok(Vec::new());
    }
    let metadata: Vec<_> = indexes.iter().map(|index| &*index.metadata).collect();
    let reports: Vec<_> = request
        .api
        .get_clients()?
        .router
        .fetch_shard_reports(&metadata)
        .await
        .into_iter()
        .map(Arc::new)
        .collect();
    let statuses = reports.iter().filter_map(|report| report.status.as_ref());
    let statistics: HashMap<_, _> = statuses
        .flat_map(|status| status.indexes.iter().map(|&(uuid, entry)| ((status.shard, uuid), entry)))
        .collect();
    let create_report = |index: IndexDescription| {
        let shards = index.metadata.shards.iter().filter_map(|shard| reports.get(usize::from(shard.0))).map(
            |report| {
                let entry = statistics.get(&(report.shard, index.metadata.uuid)).copied().unwrap_or_default();
                (report.clone(), report.status.as_ref().map(|_| entry))
            },
        );
        IndexReport { shards: shards.collect(), index }
    };
    Ok(indexes.into_iter().map(create_report).collect())
}

/// Of Elasticsearch's metrics, only `docs`, `store` and `segments` exist. The others are left out.
pub(crate) async fn serve_statistics(request: &Request<'_>) -> Result<Reply> {
    let metric_names = request.get_name().to_owned();
    request
        .format_listing(fetch_index_reports(request).await?, move |reports| {
            format_statistics(&reports, &metric_names)
        })
        .await
}

fn format_statistics(reports: &[IndexReport], metric_names: &str) -> Result<Reply> {
    let describe_statistics = |statistics: IndexStatistics| {
        let metrics = [
            ("docs", json!({"count": statistics.document_count, "deleted": statistics.deleted_count})),
            ("store", json!({"size_in_bytes": statistics.stored_bytes})),
            ("segments", json!({"count": statistics.segment_count})),
        ];
        let metrics =
            Value::from_iter(metrics.into_iter().filter(|(name, _)| matches_name_list(metric_names, name)));
        json!({"primaries": metrics, "total": metrics})
    };
    let (mut total, mut shard_count, mut indexes) = (IndexStatistics::default(), 0, Vec::new());
    for report in reports {
        let metadata = &report.index.metadata;
        let create_error = || {
            format_error!(Unavailable, "a shard of index [{}] did not report its statistics", metadata.name)
        };
        let statistics = report.compute_total().ok_or_else(create_error)?;
        (total, shard_count) = (add_statistics(total, statistics), shard_count + report.shards.len());
        let mut description = describe_statistics(statistics);
        description["uuid"] = metadata.uuid.to_string().into();
        indexes.push((metadata.name.clone(), description));
    }
    Ok(Reply::from_json(json!({
        "_shards": {"total": shard_count, "successful": shard_count, "failed": 0},
        "_all": describe_statistics(total),
        "indices": Value::from_iter(indexes),
    })))
}
