//! `dunlin search --context`: the lines around each hit from its index, host, pod and container, whatever the query is.

use std::collections::{HashMap, HashSet};

use anyhow::Result;
use futures::{StreamExt, stream};
use serde_json::{Value, json};

use super::origin::{has_origin_values, list_origin_values};
use super::output::HitWriter;
use super::point_in_time::PointInTime;
use super::{Hit, PAGE_SIZE, create_time_sort, format_cursor};

const CONCURRENT_HIT_COUNT: usize = 4;

/// On a text field, the filter also matches other values. `capabilities` is a `_field_caps` response.
fn create_origin_filter(path: &str, value: &str, capabilities: &Value) -> Value {
    let keyword_path = format!("{path}.keyword");
    let field = if capabilities["fields"][&keyword_path].is_null() { path } else { &keyword_path };
    json!({"match_phrase": {field: {"query": value, "zero_terms_query": "all"}}})
}

/// `capabilities` is the `_field_caps` response for the index of `hit`.
async fn fetch_neighbors(
    point_in_time: &PointInTime,
    hit: &Hit,
    capabilities: &Value,
    order: &str,
    line_count: usize,
) -> Result<Vec<Hit>> {
    let origin_values = list_origin_values(hit.source.get());
    let mut filters = vec![json!({"term": {"_index": hit.index}})];
    filters.extend(origin_values.iter().map(|(path, value)| create_origin_filter(path, value, capabilities)));
    let (mut neighbors, mut cursor, mut page_size) = (Vec::new(), Some(hit.sort), line_count);
    while let Some(key) = cursor.filter(|_| neighbors.len() < line_count) {
        let request = json!({
            "query": {"bool": {"filter": filters}},
            "sort": create_time_sort(order),
            "search_after": format_cursor(key),
            "size": page_size,
            "track_total_hits": false,
        });
        let page = point_in_time.send_search(request).await?.hits.hits;
        cursor = page.last().filter(|_| page.len() == page_size).map(|line| line.sort);
        neighbors
            .extend(page.into_iter().filter(|line| has_origin_values(line.source.get(), &origin_values)));
        page_size = PAGE_SIZE.min(page_size * 4);
    }
    neighbors.truncate(line_count);
    Ok(neighbors)
}

/// `hits` are oldest first. A line in the context of several hits is written once.
pub async fn write_contexts(
    point_in_time: &PointInTime,
    hits: &[Hit],
    line_count: u16,
    writer: &mut HitWriter,
) -> Result<()> {
    let mut capabilities = HashMap::<&str, Value>::new();
    for index in hits.iter().map(|hit| hit.index.as_str()).collect::<HashSet<_>>() {
        let response = point_in_time.client.fetch_text(&[index, "_field_caps"], "fields=*.keyword").await?;
        capabilities.insert(index, serde_json::from_str(&response)?);
    }
    let contexts = stream::iter(hits).map(|hit| {
        let capabilities = &capabilities[hit.index.as_str()];
        async move {
            let fetch_side =
                |order| fetch_neighbors(point_in_time, hit, capabilities, order, line_count.into());
            let (earlier, later) = futures::try_join!(fetch_side("desc"), fetch_side("asc"))?;
            anyhow::Ok((earlier, hit, later))
        }
    });
    let mut contexts = contexts.buffered(CONCURRENT_HIT_COUNT);
    let match_keys: HashSet<_> = hits.iter().map(|hit| hit.sort).collect();
    let (mut written_keys, mut last_written_key) = (HashSet::new(), None);
    while let Some((earlier, hit, later)) = contexts.next().await.transpose()? {
        let mut previous_key = None;
        for line in earlier.iter().rev().chain([hit]).chain(&later) {
            if written_keys.insert(line.sort) {
                if previous_key != last_written_key {
                    writer.write_annotation("--\n")?;
                }
                writer.write_annotation(if match_keys.contains(&line.sort) { "> " } else { "  " })?;
                writer.write_hits([line])?;
                last_written_key = Some(line.sort);
            }
            previous_key = Some(line.sort);
        }
    }
    Ok(())
}
