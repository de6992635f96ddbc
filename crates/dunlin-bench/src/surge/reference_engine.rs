//! A brute-force engine for the oracle's tests. It reads only the JSON of requests and lines, so it shares no
//! predicate with the oracle.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};

use serde_json::{Value, json};

use super::dataset::Service;
use super::lines::{append_client_id, append_source};
use crate::http::Request;

#[derive(Clone)]
pub struct Document {
    pub id: String,
    pub source: String,
    /// With `_index`.
    pub fields: Value,
    pub timestamp_ms: i64,
}

impl Document {
    pub fn list_emitted(service: &Service, end_ms: i64) -> Vec<Self> {
        let build_document = |number: u64| {
            let (mut id, mut source) = (String::new(), String::new());
            append_client_id(&mut id, service, number);
            append_source(&mut source, service, service.get_line(number));
            let mut fields: Value = serde_json::from_str(&source).unwrap();
            fields["_index"] = json!(service.index_name);
            let timestamp: jiff::Timestamp = fields["@timestamp"].as_str().unwrap().parse().unwrap();
            Self { id, source, fields, timestamp_ms: timestamp.as_millisecond() }
        };
        (0..service.count_lines_before(end_ms)).map(build_document).collect()
    }

    pub fn get_field(&self, path: &str) -> &Value {
        path.trim_end_matches(".keyword").split('.').fold(&self.fields, |value, key| &value[key])
    }

    pub fn set_field(&mut self, path: &str, value: Value) {
        *path.split('.').fold(&mut self.fields, |value, key| &mut value[key]) = value;
    }
}

fn contains_text(value: &Value, text: &str) -> bool {
    let join_tokens = |text: &str| {
        format!(" {} ", text.to_lowercase().replace(|character: char| !character.is_alphanumeric(), " "))
    };
    match value {
        Value::String(string) => join_tokens(string).contains(&join_tokens(text)),
        Value::Number(number) => number.as_f64() == text.parse().ok(),
        Value::Array(items) => items.iter().any(|item| contains_text(item, text)),
        Value::Object(members) => members.values().any(|member| contains_text(member, text)),
        _ => false,
    }
}

fn matches_clause(document: &Document, clause: &str) -> bool {
    if let Some(clause) = clause.strip_prefix("NOT ") {
        return !matches_clause(document, clause);
    }
    if clause.starts_with('(') {
        return clause.trim_matches(['(', ')']).split(" OR ").any(|clause| matches_clause(document, clause));
    }
    let Some((path, text)) = clause.split_once(':') else {
        return clause == "*" || contains_text(&document.fields, clause.trim_matches('"'));
    };
    let (value, text) = (document.get_field(path), text.trim_matches('"'));
    for (operator, compare) in [(">=", f64::ge as fn(&f64, &f64) -> bool), (">", f64::gt), ("<=", f64::le)] {
        if let Some(bound) = text.strip_prefix(operator) {
            return value.as_f64().is_some_and(|number| compare(&number, &bound.parse().unwrap()));
        }
    }
    if path.ends_with(".keyword") { value == text } else { contains_text(value, text) }
}

/// Newest first.
pub fn list_matches<'a>(request: &Request, documents: &'a [Document]) -> Vec<&'a Document> {
    let body: Value = serde_json::from_slice(&request.body).unwrap();
    let filters = &body["query"]["bool"]["filter"];
    let [first_ms, last_ms] =
        ["gte", "lte"].map(|name| filters[0]["range"]["@timestamp"][name].as_i64().unwrap());
    let query = filters[1]["query_string"]["query"].as_str().unwrap();
    let patterns: Vec<&str> = request.path.split('/').nth(1).unwrap().split(',').collect();
    let is_match = |document: &&Document| {
        let index_name = document.fields["_index"].as_str().unwrap();
        let matches_pattern = |pattern: &&str| {
            pattern.strip_suffix('*').map_or(index_name == *pattern, |prefix| index_name.starts_with(prefix))
        };
        (first_ms..=last_ms).contains(&document.timestamp_ms)
            && patterns.iter().any(matches_pattern)
            && query.split(" AND ").all(|clause| matches_clause(document, clause))
    };
    let mut matches: Vec<&Document> = documents.iter().filter(is_match).collect();
    matches.sort_by_key(|document| Reverse(document.timestamp_ms));
    matches
}

/// The bucket of `documents`, with the results of the aggregations that `parent` nests.
fn build_bucket(parent: &Value, key: &Value, documents: &[&Document]) -> Value {
    let mut bucket = json!({"key": key, "doc_count": documents.len()});
    for (name, aggregation) in parent["aggs"].as_object().into_iter().flatten() {
        bucket[name] = evaluate_aggregation(aggregation, documents);
    }
    bucket
}

fn evaluate_aggregation(aggregation: &Value, documents: &[&Document]) -> Value {
    let (kind, options) = aggregation.as_object().unwrap().iter().find(|(name, _)| *name != "aggs").unwrap();
    let values = documents.iter().map(|document| document.get_field(options["field"].as_str().unwrap()));
    match kind.as_str() {
        "terms" => {
            let mut groups: HashMap<&Value, Vec<&Document>> = HashMap::new();
            values.zip(documents).for_each(|(key, document)| groups.entry(key).or_default().push(document));
            let mut groups: Vec<_> = groups.into_iter().collect();
            groups.sort_by_key(|(key, group)| (Reverse(group.len()), key.as_u64(), key.as_str()));
            let (top, others) = groups.split_at(groups.len().min(options["size"].as_u64().unwrap() as usize));
            let buckets: Vec<_> =
                top.iter().map(|(key, group)| build_bucket(aggregation, key, group)).collect();
            let other_count: usize = others.iter().map(|(_, group)| group.len()).sum();
            json!({"buckets": buckets, "sum_other_doc_count": other_count})
        }
        "date_histogram" => {
            let interval_ms: i64 =
                options["fixed_interval"].as_str().unwrap().trim_end_matches("ms").parse().unwrap();
            let [first, last] =
                ["min", "max"].map(|name| options["extended_bounds"][name].as_i64().unwrap() / interval_ms);
            let buckets = (first..=last).map(|number| {
                let members =
                    documents.iter().filter(|document| document.timestamp_ms / interval_ms == number);
                build_bucket(aggregation, &json!(number * interval_ms), &members.copied().collect::<Vec<_>>())
            });
            json!({"buckets": buckets.collect::<Vec<_>>()})
        }
        "percentiles" => {
            let mut values: Vec<&Value> = values.collect();
            values.sort_by(|left, right| left.as_f64().partial_cmp(&right.as_f64()).unwrap());
            let percentiles = options["percents"].as_array().unwrap().iter().map(|percent| {
                let rank = percent.as_f64().unwrap() / 100.0 * (values.len() as f64 - 1.0);
                (percent.to_string(), values.get(rank as usize))
            });
            json!({"values": percentiles.collect::<BTreeMap<_, _>>()})
        }
        "cardinality" => json!({"value": values.collect::<HashSet<_>>().len()}),
        other => panic!("unknown aggregation {other}"),
    }
}

/// Sources are strings here, so that `format_response` can splice them in byte for byte.
pub fn build_response(request: &Request, matches: Vec<&Document>) -> Value {
    let body: Value = serde_json::from_slice(&request.body).unwrap();
    let build_hit = |hit: &&Document| json!({"_index": hit.fields["_index"], "_id": hit.id, "_source": hit.source, "sort": [hit.timestamp_ms]});
    let hits: Vec<Value> =
        matches.iter().take(body["size"].as_u64().unwrap_or(0) as usize).map(build_hit).collect();
    json!({
        "count": matches.len(),
        "hits": {"total": {"value": matches.len(), "relation": "eq"}, "hits": hits},
        "aggregations": build_bucket(&body, &Value::Null, &matches),
    })
}

pub fn format_response(mut response: Value) -> String {
    let hits = std::mem::replace(&mut response["hits"]["hits"], json!("HITS"));
    let format_hit = |hit: &Value| {
        let source = hit["_source"].as_str().unwrap();
        format!(
            r#"{{"_index":{},"_id":{},"sort":{},"_source":{source}}}"#,
            hit["_index"], hit["_id"], hit["sort"]
        )
    };
    let hits: Vec<String> = hits.as_array().unwrap().iter().map(format_hit).collect();
    response.to_string().replace(r#""HITS""#, &format!("[{}]", hits.join(",")))
}
