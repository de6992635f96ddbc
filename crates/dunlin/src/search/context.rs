//! `dunlin search --context`: the lines around each hit from its index, host, pod and container, whatever the query is.

use std::collections::HashSet;

use anyhow::Result;
use futures::{StreamExt, stream};
use serde_json::{Value, json};

use super::origin::{has_origin_values, is_ambiguous_path, list_origin_values};
use super::output::HitWriter;
use super::point_in_time::PointInTime;
use super::{Hit, MISSING_TIME, PAGE_SIZE, create_time_sort};
use crate::json_members::flatten_members;

const CONCURRENT_HIT_COUNT: usize = 4;
/// On each side of a hit.
const SAMPLE_LINE_COUNT: usize = 10;

/// A filter that matches `value` at `path` in `hit`, or `None` if the mapping does not index it. On a text field, the
/// filter also matches other values.
async fn find_origin_filter(
    point_in_time: &PointInTime,
    hit: &Hit,
    path: &str,
    value: &str,
) -> Option<Value> {
    let milliseconds = hit.sort.0.div_euclid(1_000_000) as i64;
    let range = if hit.sort.0 == MISSING_TIME {
        json!({"bool": {"must_not": {"exists": {"field": "@timestamp"}}}})
    } else {
        json!({"range": {"@timestamp": {"gte": milliseconds, "lt": milliseconds + 1, "format": "epoch_millis"}}})
    };
    for field in [&format!("{path}.keyword"), path] {
        let filter = json!({"match_phrase": {field: value}});
        let request = json!({
            "query": {"bool": {"filter": [{"term": {"_index": hit.index}}, range, filter]}},
            "sort": create_time_sort("desc"),
            "size": 1,
            "track_total_hits": false,
        });
        // Some mappings refuse the query. The search for neighbors reports any other failure.
        if point_in_time.send_search(request).await.is_ok_and(|response| !response.hits.hits.is_empty()) {
            return Some(filter);
        }
    }
    None
}

async fn fetch_neighbors(
    point_in_time: &PointInTime,
    hit: &Hit,
    filters: &[Value],
    origin_values: &[(String, String)],
    order: &str,
    line_count: usize,
) -> Result<Vec<Hit>> {
    let (mut neighbors, mut cursor, mut page_size) = (Vec::new(), Some(hit.create_cursor()), line_count);
    while let Some(key) = cursor.filter(|_| neighbors.len() < line_count) {
        let request = json!({
            "query": {"bool": {"filter": filters}},
            "sort": create_time_sort(order),
            "search_after": key,
            "size": page_size,
            "track_total_hits": false,
        });
        let page = point_in_time.send_search(request).await?.hits.hits;
        cursor = page.last().filter(|_| page.len() == page_size).map(Hit::create_cursor);
        neighbors.extend(page.into_iter().filter(|line| has_origin_values(line.source.get(), origin_values)));
        page_size = PAGE_SIZE.min(page_size * 4);
    }
    neighbors.truncate(line_count);
    Ok(neighbors)
}

/// The lines with `origin_values` before and after `hit`, nearest first.
async fn fetch_context(
    point_in_time: &PointInTime,
    hit: &Hit,
    origin_values: &[(String, String)],
    line_count: usize,
) -> Result<(Vec<Hit>, Vec<Hit>)> {
    let mut filters = vec![json!({"term": {"_index": hit.index}})];
    for (path, value) in origin_values {
        filters.extend(find_origin_filter(point_in_time, hit, path, value).await);
    }
    let fetch_side = |order| fetch_neighbors(point_in_time, hit, &filters, origin_values, order, line_count);
    futures::try_join!(fetch_side("desc"), fetch_side("asc"))
}

/// `hits` are oldest first. A line in the context of several hits is written once.
pub async fn write_contexts(
    point_in_time: &PointInTime,
    hits: &[Hit],
    line_count: u16,
    writer: &mut HitWriter,
) -> Result<()> {
    let contexts = stream::iter(hits).map(|hit| async move {
        let mut origin_values = list_origin_values(hit.source.get());
        // A field of the writer is on most lines, and one of a peer only on those about it.
        if origin_values.iter().any(|(path, _)| is_ambiguous_path(path)) {
            let mut unambiguous_values = origin_values.clone();
            unambiguous_values.retain(|(path, _)| !is_ambiguous_path(path));
            let (earlier, later) =
                fetch_context(point_in_time, hit, &unambiguous_values, SAMPLE_LINE_COUNT).await?;
            let mut sample = Vec::from_iter(earlier.into_iter().chain(later));
            sample.retain(|line| {
                list_origin_values(line.source.get())
                    .iter()
                    .all(|value| is_ambiguous_path(&value.0) || unambiguous_values.contains(value))
            });
            origin_values.retain(|(path, _)| {
                let has_path =
                    |line: &&Hit| flatten_members(line.source.get()).iter().any(|(other, _)| other == path);
                2 * sample.iter().filter(has_path).count() >= sample.len()
            });
        }
        let (earlier, later) = fetch_context(point_in_time, hit, &origin_values, line_count.into()).await?;
        anyhow::Ok((earlier, hit, later))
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
