//! Follows the lines that lack the target of a `@timestamp` alias, which no time bucket has.
//!
//! Invariant: a search sees a prefix of the operations of an index on a shard, so the highest `_doc` value that was seen
//! there separates the old lines from the new ones.

use std::collections::HashMap;

use anyhow::{Context, Result};
use serde_json::{Value, json};

use super::{PAGE_SIZE, SEARCH_PARAMETERS, SEQUENCE_BITS, create_doc_order_request, get_shard};
use crate::client::ClusterClient;
use crate::search::{HitWriter, MISSING_TIME, QueryArguments, compute_next_page_size, format_cursor};

const MAX_INDEX_COUNT: usize = 10_000;

pub(super) struct UntimedLines {
    /// By index and shard.
    highest_doc_values: HashMap<(String, i128), i128>,
}

/// Selects the matches without a time, in `index` if there is one.
fn create_untimed_request(selection: &QueryArguments, index: Option<&str>) -> Value {
    let mut request = create_doc_order_request(selection, Value::Null);
    let index_filter = index.map(|name| json!({"term": {"_index": name}}));
    let filters = Vec::from_iter([request["query"].take()].into_iter().chain(index_filter));
    request["query"] = json!({"bool": {"filter": filters, "must_not": {"exists": {"field": "@timestamp"}}}});
    request
}

/// Sends one request, and for each index that has such lines one more than it has shards with them.
async fn fetch_highest_doc_values(
    client: &ClusterClient,
    selection: &QueryArguments,
) -> Result<HashMap<(String, i128), i128>> {
    let query = create_untimed_request(selection, None)["query"].take();
    let aggregations = json!({"indexes": {"terms": {"field": "_index", "size": MAX_INDEX_COUNT}}});
    let request = json!({"query": query, "size": 0, "track_total_hits": false, "aggs": aggregations});
    let aggregations = selection.send_search(client, SEARCH_PARAMETERS, &request).await?.aggregations;
    let mut doc_values = HashMap::new();
    for bucket in aggregations["indexes"]["buckets"].as_array().into_iter().flatten() {
        let index = bucket["key"].as_str().context("a bucket of the response lacks key")?;
        let mut request = create_untimed_request(selection, Some(index));
        request["sort"][0]["_doc"] = "desc".into();
        request["size"] = 1.into();
        request["_source"] = false.into();
        while let Some(hit) =
            selection.send_search(client, SEARCH_PARAMETERS, &request).await?.hits.hits.pop()
        {
            request["search_after"] = format_cursor((get_shard(&hit) << SEQUENCE_BITS, MISSING_TIME));
            doc_values.insert((index.to_owned(), get_shard(&hit)), hit.sort.0);
        }
    }
    Ok(doc_values)
}

impl UntimedLines {
    /// `--since` cannot select among the existing lines, so none of them is printed.
    pub async fn skip_existing(client: &ClusterClient, selection: &QueryArguments) -> Result<Self> {
        Ok(Self { highest_doc_values: fetch_highest_doc_values(client, selection).await? })
    }

    pub async fn write_new_hits(
        &mut self,
        client: &ClusterClient,
        selection: &QueryArguments,
        writer: &mut HitWriter,
    ) -> Result<()> {
        for ((index, shard), last_value) in fetch_highest_doc_values(client, selection).await? {
            let mut request = create_untimed_request(selection, Some(&index));
            request["size"] = PAGE_SIZE.into();
            let seen_value =
                self.highest_doc_values.entry((index, shard)).or_insert((shard << SEQUENCE_BITS) - 1);
            while *seen_value < last_value {
                request["search_after"] =
                    json!((*seen_value >= 0).then(|| format_cursor((*seen_value, MISSING_TIME))));
                let mut hits = selection.fetch_page(client, SEARCH_PARAMETERS, &mut request).await?.hits.hits;
                request["size"] = compute_next_page_size(&hits, PAGE_SIZE).into();
                hits.retain(|hit| get_shard(hit) == shard);
                *seen_value = hits.last().map_or(last_value, |hit| hit.sort.0);
                hits.iter_mut().for_each(|hit| hit.sort = (MISSING_TIME, hit.sort.0));
                writer.write_hits(&hits)?;
            }
        }
        Ok(())
    }
}
