//! `dunlin search --context`: the lines around each hit from its index and its writer, whatever the query is.

use std::collections::HashSet;

use anyhow::Result;
use futures::{StreamExt, stream};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::output::HitWriter;
use super::point_in_time::PointInTime;
use super::{Hit, MISSING_TIME, SearchArguments};
use crate::console::eprintln;
use crate::terminal::escape_text;

const CONCURRENT_HIT_COUNT: usize = 4;

#[derive(Deserialize)]
struct SurroundingLines {
    fields: Map<String, Value>,
    complete: bool,
    before: Vec<Hit>,
    after: Vec<Hit>,
}

async fn fetch_context(
    point_in_time: &PointInTime,
    hit: &Hit,
    arguments: &SearchArguments,
) -> Result<SurroundingLines> {
    let has_time = hit.sort.0 != MISSING_TIME && !hit.is_non_date;
    let request = json!({
        "index": hit.index,
        "id": hit.id,
        "timestamp": has_time.then_some(hit.sort.0.div_euclid(1_000_000) as i64),
        "size": arguments.context,
        "fields": arguments.context_fields,
        "numeric_type": "date_nanos",
        "docvalue_fields": (!has_time).then_some(["@timestamp"]),
    });
    point_in_time.send_request("_surrounding_lines", request).await
}

fn describe_fields(fields: &Map<String, Value>) -> String {
    if fields.is_empty() {
        return "all lines of its index".to_owned();
    }
    format!("the lines with its {}", escape_text(&Vec::from_iter(fields.keys().cloned()).join(", ")))
}

/// `hits` are oldest first. A line in the context of several hits is written once.
pub async fn write_contexts(
    point_in_time: &PointInTime,
    hits: &[Hit],
    arguments: &SearchArguments,
    writer: &mut HitWriter,
) -> Result<()> {
    let mut contexts = stream::iter(hits)
        .map(|hit| async move { anyhow::Ok((hit, fetch_context(point_in_time, hit, arguments).await?)) })
        .buffered(CONCURRENT_HIT_COUNT);
    let match_keys: HashSet<_> = hits.iter().map(|hit| hit.sort).collect();
    let (mut written_keys, mut last_written_key, mut descriptions) = (HashSet::new(), None, HashSet::new());
    while let Some((hit, context)) = contexts.next().await.transpose()? {
        let description = describe_fields(&context.fields);
        if descriptions.insert(description.clone()) {
            eprintln!("note: a match's context is from {description}; --context-fields changes that");
        }
        if !context.complete {
            eprintln!("note: a match's context is incomplete, since too many other lines had to be read");
        }
        let mut previous_key = None;
        for line in context.before.iter().chain([hit]).chain(&context.after) {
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
