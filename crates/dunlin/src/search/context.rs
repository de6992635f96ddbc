//! `dunlin search --context`: the lines around each hit from its index, host, pod and container, whatever the query is.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use futures::{StreamExt, stream};
use serde_json::{Value, json};

use super::output::HitWriter;
use super::{Hit, SearchResponse, create_time_sort, format_cursor};
use crate::client::ClusterClient;
use crate::json_members::{decode_value, flatten_members};

const CONCURRENT_HIT_COUNT: usize = 4;

/// Accepts names such as `host.name`, `_HOSTNAME` and `kubernetes.pod_name`, as the explorer does.
fn is_origin_field(path: &str) -> bool {
    let path = path.to_ascii_lowercase();
    let stem = path.strip_suffix("name").map_or(&*path, |stem| stem.strip_suffix(['.', '_']).unwrap_or(stem));
    let name = stem.rsplit('.').next().unwrap_or(stem);
    matches!(name.strip_prefix('_').unwrap_or(name), "host" | "pod" | "container")
}

/// `capabilities` is the `_field_caps` response for the index of `hit`.
fn create_origin_filters(hit: &Hit, capabilities: &Value) -> Value {
    let mut members = flatten_members(hit.source.get());
    members.retain(|(path, value)| is_origin_field(path) && !value.starts_with(['[', '{', 'n']));
    members.sort_unstable();
    let create_filter = |(path, value): (String, &str)| {
        let keyword_path = format!("{path}.keyword");
        let field = if capabilities["fields"][&keyword_path].is_null() { path } else { keyword_path };
        json!({"match_phrase": {field: decode_value(value)}})
    };
    members.into_iter().map(create_filter).collect()
}

async fn fetch_neighbors(
    client: &ClusterClient,
    hit: &Hit,
    filters: &Value,
    order: &str,
    line_count: u16,
) -> Result<Vec<Hit>> {
    let request = json!({
        "query": {"bool": {"filter": filters}},
        "sort": create_time_sort(order),
        "search_after": format_cursor(hit.sort),
        "size": line_count,
        "track_total_hits": false,
    });
    let response: SearchResponse =
        client.post_json(&[&hit.index, "_search"], "", request.to_string()).await?;
    Ok(response.hits.hits)
}

/// `hits` are oldest first. A line in the context of several hits is written once.
pub async fn write_contexts(
    client: &ClusterClient,
    hits: &[Hit],
    line_count: u16,
    writer: &mut HitWriter,
) -> Result<()> {
    let mut capabilities = HashMap::<&str, Value>::new();
    for index in hits.iter().map(|hit| hit.index.as_str()).collect::<HashSet<_>>() {
        let response = client.fetch_text(&[index, "_field_caps"], "fields=*.keyword").await?;
        capabilities.insert(index, serde_json::from_str(&response)?);
    }
    let contexts = stream::iter(hits).map(|hit| {
        let filters = create_origin_filters(hit, &capabilities[hit.index.as_str()]);
        async move {
            let fetch_side = |order| fetch_neighbors(client, hit, &filters, order, line_count);
            let (earlier, later) = futures::try_join!(fetch_side("desc"), fetch_side("asc"))?;
            anyhow::Ok(((&hit.index, filters.to_string()), earlier, hit, later))
        }
    });
    let mut contexts = contexts.buffered(CONCURRENT_HIT_COUNT);
    let match_keys: HashSet<_> = hits.iter().map(|hit| hit.sort).collect();
    let (mut last_keys_by_origin, mut last_written_key) = (HashMap::new(), None);
    while let Some((origin, earlier, hit, later)) = contexts.next().await.transpose()? {
        let last_key: &mut Option<_> = last_keys_by_origin.entry(origin).or_default();
        let mut previous_key = None;
        for line in earlier.iter().rev().chain([hit]).chain(&later) {
            if Some(line.sort) > *last_key {
                if previous_key != last_written_key {
                    writer.write_annotation("--\n")?;
                }
                writer.write_annotation(if match_keys.contains(&line.sort) { "> " } else { "  " })?;
                writer.write_hits([line])?;
                (*last_key, last_written_key) = (Some(line.sort), Some(line.sort));
            }
            previous_key = Some(line.sort);
        }
    }
    Ok(())
}
