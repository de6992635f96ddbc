//! Compares ES|QL with the equivalent `_search`, and its extraction with ClickHouse, over random hours of the corpus.

use std::ops::Range;

use anyhow::Result;
use serde_json::{Value, json};

use super::CompareOptions;
use super::clickhouse::{build_statement, format_time_range};
use super::corpus::{Corpus, LineSource, QueryShape};
use super::engine::{Engine, EngineKind};
use super::measure::measure_whole_passes;
use super::report::{compute_total_rate, format_rates, save_report};
use crate::http::{Method, Request};
use crate::table::Target::{AtLeast, AtMost};
use crate::table::{Figure, format_figures, format_table};

/// What a query is compared with.
enum Reference {
    /// The filters and the other members of a `_search`.
    Search(Vec<Value>, Value),
    /// Alternative statements, of which the fastest counts. `RANGE` stands for the condition on the time.
    Sql(&'static [&'static str]),
}

struct Case {
    name: &'static str,
    /// The commands after `FROM`. A `STATS` has `count` as its first column.
    commands: &'static str,
    reference: Reference,
}

fn list_search_cases() -> Vec<Case> {
    let create_case = |name, commands, filters: &[&Value], body| Case {
        name,
        commands,
        reference: Reference::Search(filters.iter().copied().cloned().collect(), body),
    };
    let create_terms = |field: &str, size: u32, children: Value| json!({"group": {"terms": {"field": field, "size": size}, "aggs": children}});
    let (failures, errors) =
        (json!({"range": {"status": {"gte": 400}}}), json!({"term": {"level": "ERROR"}}));
    let minutes = json!({"group": {"date_histogram": {"field": "@timestamp", "fixed_interval": "1m", "min_doc_count": 1}}});
    let average = json!({"metric": {"avg": {"field": "duration_ms"}}});
    let percentile = json!({"metric": {"percentiles": {"field": "duration_ms", "percents": [99]}}});
    vec![
        create_case(
            "Filtered count",
            "WHERE status >= 400 | STATS count = COUNT(*)",
            &[&failures],
            json!({"track_total_hits": true}),
        ),
        create_case(
            "Errors by minute",
            r#"WHERE level == "ERROR" | STATS count = COUNT(*) BY BUCKET(@timestamp, 1 minute)"#,
            &[&errors],
            json!({"aggs": minutes}),
        ),
        create_case(
            "Top 10 hosts",
            "WHERE status >= 400 | STATS count = COUNT(*) BY host | SORT count DESC | LIMIT 10",
            &[&failures],
            json!({"aggs": create_terms("host", 10, json!({}))}),
        ),
        create_case(
            "Average by one field",
            "STATS count = COUNT(*), AVG(duration_ms) BY service",
            &[],
            json!({"aggs": create_terms("service", 1_000, average)}),
        ),
        create_case(
            "p99 by one field",
            "STATS count = COUNT(*), PERCENTILE(duration_ms, 99) BY method",
            &[],
            json!({"aggs": create_terms("method", 1_000, percentile)}),
        ),
        create_case(
            "Count by two fields",
            "STATS count = COUNT(*) BY service, method",
            &[],
            json!({"aggs": create_terms("service", 1_000, create_terms("method", 1_000, json!({})))}),
        ),
        create_case(
            "Newest 100 errors",
            r#"WHERE level == "ERROR" | SORT @timestamp DESC | LIMIT 100"#,
            &[&errors],
            json!({"size": 100, "sort": [{"@timestamp": "desc"}]}),
        ),
        create_case(
            "Top 10 by a number",
            "SORT status DESC | LIMIT 10",
            &[],
            json!({"size": 10, "sort": [{"status": "desc"}]}),
        ),
    ]
}

const EXTRACTION_CASES: [Case; 3] = [
    Case {
        name: "DISSECT, average by two parts",
        commands: r#"DISSECT message "request completed %{verb} %{url} status=%{code} bytes=%{size} client=%{client}"
            | WHERE verb IS NOT NULL | STATS count = COUNT(*), AVG(size::long) BY verb, code"#,
        reference: Reference::Sql(&[
            "WITH splitByChar(' ', message) AS parts SELECT count() AS count, avg(toInt64OrNull(substring(parts[6], 7)))
             FROM logs WHERE RANGE AND startsWith(message, 'request completed ') GROUP BY parts[3], substring(parts[5], 8)",
            r"WITH extractGroups(message, '^request completed (\\S+) \\S+ status=(\\S+) bytes=(\\S+) client=') AS parts
             SELECT count() AS count, avg(toInt64OrNull(parts[3])) FROM logs WHERE RANGE AND notEmpty(parts)
             GROUP BY parts[1], parts[2]",
        ]),
    },
    Case {
        name: "GROK, p99 by one part",
        commands: r#"GROK message "query on table %{WORD:name} returned %{INT:size:int} rows"
            | WHERE name IS NOT NULL | STATS count = COUNT(*), PERCENTILE(size, 99) BY name"#,
        reference: Reference::Sql(&[
            r"WITH extractGroups(message, 'query on table (\\w+) returned ([+-]?\\d+) rows') AS parts
             SELECT count() AS count, quantileBFloat16(0.99)(toInt32OrZero(parts[2])) FROM logs
             WHERE RANGE AND notEmpty(parts) GROUP BY parts[1]",
            r"WITH extractGroups(message, 'query on table (\\w+) returned ([+-]?\\d+) rows') AS parts
             SELECT count() AS count, quantileBFloat16(0.99)(toInt32OrZero(parts[2])) FROM logs
             PREWHERE RANGE AND position(message, 'query on table ') > 0 WHERE notEmpty(parts) GROUP BY parts[1]",
        ]),
    },
    Case {
        name: "GROK without a literal, top 10",
        commands: r#"GROK message "%{IPV4:client}" | WHERE client IS NOT NULL
            | STATS count = COUNT(*) BY client | SORT count DESC | LIMIT 10"#,
        reference: Reference::Sql(&[
            r"SELECT count() AS count FROM logs WHERE RANGE
             AND (extract(message, '\\d{1,3}\\.\\d{1,3}\\.\\d{1,3}\\.\\d{1,3}') AS client) != ''
             GROUP BY client ORDER BY count DESC LIMIT 10",
        ]),
    },
];

impl Case {
    /// For each way in which `kind` runs this case: its name, and its request for `range_ms`. ES|QL is the first.
    fn build_requests(&self, kind: EngineKind, range_ms: &Range<i64>) -> Vec<(&'static str, Request)> {
        let range = json!({"range": {"@timestamp": {"gte": range_ms.start, "lt": range_ms.end, "format": "epoch_millis"}}});
        let query = json!({"query": format!("FROM logs | {}", self.commands), "filter": range});
        let esql = ("ES|QL", Request::new(Method::POST, "/_query", query.to_string()));
        match &self.reference {
            Reference::Search(filters, members) if kind.is_dunlin() => {
                let filters = [std::slice::from_ref(&range), filters].concat();
                let mut body =
                    json!({"size": 0, "track_total_hits": false, "query": {"bool": {"filter": filters}}});
                members
                    .as_object()
                    .into_iter()
                    .flatten()
                    .for_each(|(name, value)| body[name] = value.clone());
                vec![esql, ("_search", Request::new(Method::POST, "/logs/_search", body.to_string()))]
            }
            Reference::Search(..) => Vec::new(),
            Reference::Sql(_) if kind.is_dunlin() => vec![esql],
            Reference::Sql(statements) => {
                let format_statement = |statement: &str| {
                    statement.replace("RANGE", &format_time_range(range_ms))
                        + " SETTINGS use_columns_cache = 1"
                };
                statements
                    .iter()
                    .map(|statement| ("SQL", build_statement(format_statement(statement))))
                    .collect()
            }
        }
    }
}

fn list_bucket_counts(parent: &Value) -> Vec<u64> {
    match parent["group"]["buckets"].as_array() {
        Some(buckets) => buckets.iter().flat_map(list_bucket_counts).collect(),
        None => Vec::from_iter(parent["doc_count"].as_u64()),
    }
}

/// The ascending counts of the groups of a response in any of the three languages. A row of the index counts 1.
fn parse_counts(body: &[u8]) -> Result<Vec<u64>> {
    let mut counts = Vec::new();
    for object in serde_json::Deserializer::from_slice(body).into_iter::<Value>() {
        let object = object?;
        counts.extend(match (object["values"].as_array(), object["hits"]["hits"].as_array()) {
            (Some(rows), _) => rows.iter().map(|row| row[0].as_u64().unwrap_or(1)).collect(),
            _ if object["aggregations"].is_object() => list_bucket_counts(&object["aggregations"]),
            (_, Some(hits)) if !hits.is_empty() => vec![1; hits.len()],
            _ => Vec::from_iter(object["count"].as_u64().or(object["hits"]["total"]["value"].as_u64())),
        });
    }
    counts.sort_unstable();
    Ok(counts)
}

/// Returns whether all counts agree.
pub async fn compare_queries(
    options: &CompareOptions,
    corpus: &Corpus,
    engines: &[Engine],
    mut disagreements: Vec<String>,
) -> Result<bool> {
    let hours = corpus.draw_queries(QueryShape::Percentiles, options.seed, options.steps_per_round.get());
    let header = ["Query", "Engine", "Language", "Queries per CPU-second (worst-best round)"];
    let (mut rows, mut figures) = (vec![header.map(str::to_owned).to_vec()], Vec::new());
    for case in list_search_cases().into_iter().chain(EXTRACTION_CASES) {
        // Each has an engine, a language, a request for each of `hours`, and a sample of each round.
        let (mut variants, mut expected_counts) = (Vec::new(), None);
        for engine in engines {
            let requests = Vec::from_iter(
                hours.iter().map(|hour| case.build_requests(engine.kind, &hour.time_range_ms)),
            );
            for (index, &(language, _)) in requests[0].iter().enumerate() {
                let searches =
                    Vec::from_iter(requests.iter().map(|requests| vec![requests[index].1.clone()]));
                let mut counts = Vec::new();
                for search in &searches {
                    counts.push(parse_counts(&engine.send_search(search).await?[0])?);
                }
                if counts.iter().any(Vec::is_empty)
                    || *expected_counts.get_or_insert_with(|| counts.clone()) != counts
                {
                    disagreements.push(format!(
                        "{}: {} has other counts, or none, in {language}",
                        case.name, engine.kind
                    ));
                }
                variants.push((engine, language, searches, Vec::new()));
            }
        }
        for _ in 0..options.rounds {
            for (engine, _, searches, samples) in &mut variants {
                samples.push(
                    measure_whole_passes(engine, searches, options.server_core_count, options.seconds)
                        .await?,
                );
            }
        }
        rows.extend(variants.iter().map(|(engine, language, _, samples)| {
            vec![
                case.name.to_owned(),
                engine.kind.to_string(),
                language.replace('|', r"\|"),
                format_rates(samples),
            ]
        }));
        let find_best_rate = |kind, language| {
            let selected = variants.iter().filter(|variant| variant.0.kind == kind && variant.1 == language);
            selected.map(|variant| compute_total_rate(&variant.3)).reduce(f64::max)
        };
        let (suffix, rates, target) = match case.reference {
            Reference::Search(..) => (
                "cost against `_search`",
                [(EngineKind::Dunlin, "_search"), (EngineKind::Dunlin, "ES|QL")],
                AtMost(1.2),
            ),
            Reference::Sql(_) => (
                "rate against ClickHouse",
                [(EngineKind::Dunlin, "ES|QL"), (EngineKind::Clickhouse, "SQL")],
                AtLeast(2.0),
            ),
        };
        let [dividend, divisor] = rates.map(|(kind, language)| find_best_rate(kind, language));
        let ratio = dividend.zip(divisor).map(|(dividend, divisor)| dividend / divisor);
        figures.push(Figure::new(format!("{}: {suffix}", case.name), ratio, "x", target));
    }
    let tables = format!("{}\n{}", format_table(&rows), format_figures(&figures));
    save_report(options, corpus.get_line_count(), &tables, json!({"targets": figures}), 2, &disagreements)?;
    Ok(disagreements.is_empty())
}
