//! The `_cat` tables.

use std::time::Duration;

use dunlin_catalog::TemplateKind;
use dunlin_cluster::{Member, Role};
use dunlin_core::Result;
use dunlin_node::MetricTotalsRequest;
use dunlin_protocol::ShardStatus;
use dunlin_router::ShardReport;
use futures::future::join_all;

use super::cluster::Health;
use super::statistics::{IndexReport, fetch_index_reports};
use super::table::{Cell, format_bytes, format_cell, render_items, render_table};
use crate::admin::aliases::describe_aliased_indexes;
use crate::admin::matches_name_list;
use crate::transport::{Reply, Request};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

const NODE_COLUMNS: [&str; 6] = ["node", "role", "state", "cpu", "shards", "replicas"];
/// The other columns of `_cat/nodes`, each with the metric that it shows.
const NODE_METRICS: [(&str, &str); 14] = [
    ("searches", "dunlin_searches_total"),
    ("cache.memory", "dunlin_cache_memory_bytes"),
    ("cache.disk", "dunlin_cache_disk_bytes"),
    ("store.read", "dunlin_store_read_bytes_total"),
    ("store.requests", "dunlin_store_requests_total"),
    ("cache.memory_hits", "dunlin_cache_memory_hits_total"),
    ("cache.memory_misses", "dunlin_cache_memory_misses_total"),
    ("cache.disk_hits", "dunlin_cache_disk_hits_total"),
    ("segments.cached", "dunlin_result_cache_hits_total"),
    ("segments.searched", "dunlin_search_segments_total"),
    ("view_seconds", "dunlin_search_view_seconds_total"),
    ("writes", "dunlin_indexer_operations_total"),
    ("refused.reads", "dunlin_http_refused_reads_total"),
    ("refused.writes", "dunlin_http_refused_writes_total"),
];

pub(crate) async fn serve_nodes(request: &Request<'_>) -> Result<Reply> {
    let membership = &request.api.membership;
    let state = membership.get_state();
    let mut members: Vec<&Member> = state.members.values().map(AsRef::as_ref).collect();
    members.sort_by_key(|member| (member.role, member.join_number));
    let state = &state;
    let totals_request = &MetricTotalsRequest { names: NODE_METRICS.map(|(_, name)| name.to_owned()).into() };
    let rows = members.into_iter().map(|member| async move {
        let client = membership.get_rpc_client();
        let totals =
            client.call(&member.rpc_address, totals_request, STATUS_TIMEOUT).await.unwrap_or_default();
        let descriptions = [
            format_cell(&member.http_address),
            format_cell(format!("{:?}", member.role).to_lowercase()),
            format_cell(if state.leader == Some(member.id) {
                "leader".into()
            } else if member.is_ready() && member.quarantine.is_some() {
                "quarantined".into()
            } else {
                format!("{:?}", member.status).to_lowercase()
            }),
            format_cell(member.load_percent),
            format_cell(state.list_assigned_shards(member.id).count())
                .filter(|_| member.role == Role::Indexer),
            format_cell(state.assignment.count_replicas(member.id)).filter(|_| member.role == Role::Searcher),
        ];
        let mut metric_cells = NODE_METRICS.iter().zip(totals).map(|(&(_, name), total)| {
            total.and_then(|total| match name.contains("_bytes") {
                true => format_bytes(total as u64),
                false => format_cell((total * 1_000.0).round() / 1_000.0),
            })
        });
        let mut descriptions = descriptions.into_iter();
        std::array::from_fn(|_| descriptions.next().or_else(|| metric_cells.next()).flatten())
    });
    let columns: [_; NODE_COLUMNS.len() + NODE_METRICS.len()] = std::array::from_fn(|index| {
        NODE_COLUMNS.get(index).copied().unwrap_or_else(|| NODE_METRICS[index - NODE_COLUMNS.len()].0)
    });
    render_table(request, columns, join_all(rows).await).await
}

/// The cluster's shards. `unsearchable` and `uncommitted` count durable operations.
pub(crate) async fn serve_owners(request: &Request<'_>) -> Result<Reply> {
    let reports = request.api.get_clients()?.router.fetch_shard_reports(&[]).await;
    let rows = reports.iter().map(|report| {
        let read_status =
            |read: fn(&ShardStatus) -> u64| report.status.as_ref().map(read).and_then(format_cell);
        [
            format_cell(report.shard),
            format_owner(report),
            format_state(report),
            read_status(|status| status.epoch.0.into()),
            read_status(|status| status.total.document_count),
            read_status(|status| status.total.segment_count),
            read_status(|status| status.total.stored_bytes),
            read_status(|status| status.durable_sequence.0.saturating_sub(status.visible_sequence.0)),
            read_status(|status| status.durable_sequence.0.saturating_sub(status.committed_sequence.0)),
            read_status(|status| status.pending_merge_count),
        ]
    });
    let columns = [
        "shard",
        "node",
        "state",
        "epoch",
        "docs",
        "segments",
        "store",
        "unsearchable",
        "uncommitted",
        "merges",
    ];
    render_table(request, columns, rows.collect()).await
}

pub(crate) async fn serve_shards(request: &Request<'_>) -> Result<Reply> {
    let create_rows = |IndexReport { index, shards }| {
        Vec::from_iter(shards.iter().map(|(report, statistics)| {
            [
                format_cell(&index.metadata.name),
                format_cell(report.shard),
                format_cell("p"),
                format_state(report),
                statistics.and_then(|statistics| format_cell(statistics.document_count)),
                statistics.and_then(|statistics| format_bytes(statistics.stored_bytes)),
                format_owner(report),
            ]
        }))
    };
    let columns = ["index", "shard", "prirep", "state", "docs", "store", "node"];
    render_items(request, columns, fetch_index_reports(request).await?, create_rows).await
}

pub(crate) async fn serve_indexes(request: &Request<'_>) -> Result<Reply> {
    let mut reports = fetch_index_reports(request).await?;
    reports
        .retain(|report| request.find_parameter("health").is_none_or(|health| health == report.get_health()));
    let create_rows = |report: IndexReport| {
        let (metadata, total) = (&report.index.metadata, report.compute_total());
        vec![[
            format_cell(report.get_health()),
            format_cell("open"),
            format_cell(&metadata.name),
            format_cell(metadata.uuid),
            format_cell(metadata.shards.len()),
            format_cell(0),
            total.and_then(|total| format_cell(total.document_count)),
            total.and_then(|total| format_cell(total.deleted_count)),
            total.and_then(|total| format_bytes(total.stored_bytes)),
            total.and_then(|total| format_bytes(total.stored_bytes)),
        ]]
    };
    let columns = [
        "health",
        "status",
        "index",
        "uuid",
        "pri",
        "rep",
        "docs.count",
        "docs.deleted",
        "store.size",
        "pri.store.size",
    ];
    render_items(request, columns, reports, create_rows).await
}

pub(crate) async fn serve_aliases(request: &Request<'_>) -> Result<Reply> {
    let patterns = request.get_name().to_owned();
    let create_rows = move |index: dunlin_catalog::IndexDescription| {
        let aliases = index.aliases.iter().filter(|(name, _)| matches_name_list(&patterns, name));
        Vec::from_iter(aliases.map(|(name, alias)| {
            let filter = alias.filter.as_ref().and(format_cell("*"));
            [
                format_cell(name),
                format_cell(&index.metadata.name),
                filter,
                alias.is_write_index.and_then(format_cell),
            ]
        }))
    };
    let indexes = describe_aliased_indexes(request).await?;
    render_items(request, ["alias", "index", "filter", "is_write_index"], indexes, create_rows).await
}

pub(crate) async fn serve_templates(request: &Request<'_>) -> Result<Reply> {
    let format_list = |names: &[String]| format_cell(format!("[{}]", names.join(", ")));
    let mut rows = Vec::new();
    for kind in [TemplateKind::Legacy, TemplateKind::Composable] {
        rows.extend(request.get_catalog()?.list_templates(kind, request.get_name()).await?.iter().map(
            |template| {
                [
                    format_cell(&template.name),
                    format_list(&template.patterns),
                    format_cell(template.priority),
                    format_list(&template.composed_of),
                ]
            },
        ));
    }
    render_table(request, ["name", "index_patterns", "order", "composed_of"], rows).await
}

pub(crate) async fn serve_count(request: &Request<'_>) -> Result<Reply> {
    let search = dunlin_dsl::parse_count(b"", &[], request.get_wall_time())?;
    let target = request.create_search_target(request.get_expression(), request.parameters).await?;
    let response = request.run_search(request.create_search_call(target, &search, &[])?).await?;
    let [epoch, time] = format_current_time();
    let count = response.result.total.and_then(|total| format_cell(total.value));
    render_table(request, ["epoch", "timestamp", "count"], vec![[epoch, time, count]]).await
}

pub(crate) async fn serve_health(request: &Request<'_>) -> Result<Reply> {
    let (health, [epoch, time]) = (Health::new(&request.api.membership), format_current_time());
    let [node_count, indexer_count, shard_count, unassigned_count] =
        [health.node_count, health.indexer_count, health.active_shard_count, health.inactive_shard_count]
            .map(format_cell);
    let row = [
        epoch,
        time,
        format_cell("dunlin"),
        format_cell(health.get_status()),
        node_count,
        indexer_count,
        shard_count,
        unassigned_count,
    ];
    render_table(
        request,
        ["epoch", "timestamp", "cluster", "status", "node.total", "node.data", "shards", "unassign"],
        vec![row],
    )
    .await
}

fn format_current_time() -> [Cell; 2] {
    let now = jiff::Timestamp::now();
    [format_cell(now.as_second()), format_cell(now.strftime("%H:%M:%S"))]
}

fn format_owner(report: &ShardReport) -> Cell {
    report.owner.as_ref().and_then(|owner| format_cell(&owner.http_address))
}

fn format_state(report: &ShardReport) -> Cell {
    format_cell(match (&report.owner, &report.status) {
        (None, _) => "UNASSIGNED",
        (Some(_), None) => "INITIALIZING",
        _ if report.is_active() => "STARTED",
        _ => "STORE_UNREACHABLE",
    })
}
