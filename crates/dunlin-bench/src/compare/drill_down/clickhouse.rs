//! ClickHouse's table for the surge's flat lines, and a drill-down step as SQL.

use crate::compare::clickhouse::{
    build_statement, format_hit_selection, format_phrase, format_time_range, get_index_options,
};
use crate::compare::engine::EngineKind;
use crate::http::Request;
use crate::surge::conditions::Condition;
use crate::surge::dataset::{Dataset, Service};
use crate::surge::fields::Field;
use crate::surge::query::{Metric, Search};

/// `all_fields` serves the steps that name no field. No phrase spans two of its values, since ids separate the texts.
pub fn build_table_creation(kind: EngineKind) -> Request {
    let (phrase_option, granule_rows) = get_index_options(kind);
    build_statement(format!(
        "CREATE TABLE logs (
            `@timestamp` DateTime64(3, 'UTC') CODEC(Delta, LZ4),
            sequence UInt64, request_id UInt64, user_id UInt32, bytes UInt32, status UInt16, duration_ms Float32,
            service LowCardinality(String), host LowCardinality(String), level LowCardinality(String),
            method LowCardinality(String), route LowCardinality(String), version LowCardinality(String),
            thread LowCardinality(String), zone LowCardinality(String), pod LowCardinality(String),
            message String, trace_id String, span_id String, tenant String,
            error Tuple(type String, stack_trace String),
            all_fields String MATERIALIZED concatWithSeparator(' ', message, trace_id, route, span_id, service, host,
                level, method, version, thread, zone, pod, tenant, toString(request_id), toString(user_id),
                error.stack_trace) CODEC(ZSTD(1)),
            INDEX message_index message TYPE text(tokenizer = splitByNonAlpha{phrase_option}),
            INDEX all_fields_index all_fields TYPE text(tokenizer = splitByNonAlpha{phrase_option}),
            INDEX user_index user_id TYPE bloom_filter GRANULARITY 1
        ) ENGINE = MergeTree ORDER BY `@timestamp` SETTINGS index_granularity = {granule_rows}"
    ))
}

/// Generated values have no quote or backslash.
fn format_condition(condition: &Condition, service: &Service, kind: EngineKind) -> String {
    match condition {
        Condition::Equals(field, key) => {
            let (mut value, quote) = (String::new(), if field.is_numeric() { "" } else { "'" });
            service.append_key(&mut value, *field, *key);
            format!("{} = {quote}{value}{quote}", service.shape.get_field_path(*field))
        }
        Condition::Text(text) => {
            format_phrase(if text.is_in_any_field { "all_fields" } else { "message" }, &text.phrase, kind)
        }
        Condition::Not(condition) => format!("NOT ({})", format_condition(condition, service, kind)),
        Condition::IdInAnyField(_) | Condition::RareWord(_) => format_phrase(
            "all_fields",
            &condition.format_clause(service, std::slice::from_ref(service.shape)),
            kind,
        ),
        _ => unreachable!("no drill-down step has the condition {condition:?}"),
    }
}

fn format_aggregation(step: &Search, service: &Service, mut filter: String) -> String {
    let (shape, mut keys, mut limit) = (service.shape, Vec::new(), String::new());
    if let Some((field, size)) = step.terms {
        let column = shape.get_field_path(field);
        keys.push(column.to_owned());
        let top_values = format!(" ORDER BY count() DESC, {column} LIMIT {size}");
        match field {
            // These have fewer values than any step asks for.
            Field::Level | Field::Method | Field::Version | Field::Zone => {}
            _ if step.histogram_interval_ms.is_none()
                && (step.metric.is_none() || field == Field::Status) =>
            {
                limit = top_values;
            }
            // Choosing the values first spares all others their buckets and sketches.
            _ => {
                filter += &format!(
                    " AND {column} IN (SELECT {column} FROM logs WHERE {filter} GROUP BY {column}{top_values})"
                )
            }
        }
    }
    let format_bucket =
        |interval_ms| format!("intDiv(toUnixTimestamp64Milli(`@timestamp`), {interval_ms}) * {interval_ms}");
    keys.extend(step.histogram_interval_ms.map(format_bucket));
    let metrics = match step.metric {
        None => "[]".to_owned(),
        Some(Metric::DistinctCount(field)) => format!("[uniq({})]", shape.get_field_path(field)),
        Some(Metric::Percentiles(measure)) => {
            format!("quantilesBFloat16(0.5, 0.95, 0.99)({})", shape.get_measure_path(measure))
        }
    };
    format!(
        "SELECT concat('/', {}) AS key, count() AS count, {metrics} AS metrics FROM logs WHERE {filter} GROUP BY {}{limit}",
        keys.join(", '/', "),
        keys.join(", ")
    )
}

/// A step with hits and a histogram takes two statements. The histogram's sum is its total.
pub fn build_statements(dataset: &Dataset, step: &Search, kind: EngineKind) -> Vec<Request> {
    let (service, mut filter) = (&dataset.services[0], format_time_range(&step.time_range_ms));
    filter.extend(
        step.conditions
            .iter()
            .map(|condition| format!(" AND {}", format_condition(condition, service, kind))),
    );
    let hits = (step.hit_count > 0).then(|| format_hit_selection(&filter));
    let has_buckets = step.terms.is_some() || step.histogram_interval_ms.is_some();
    let statements = hits.into_iter().chain(has_buckets.then(|| format_aggregation(step, service, filter)));
    statements.map(|statement| build_statement(statement + " SETTINGS use_columns_cache = 1")).collect()
}
