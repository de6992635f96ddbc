//! A search, both as a predicate over lines and as an Elasticsearch request.

use std::ops::Range;

use super::dataset::{Dataset, Service};
use super::lines::{
    HOST_COUNT, HOST_NAMES, KUBERNETES_NAME_PATH, LEVELS, LINES_PER_TRACE, Line, MESSAGES, STATUSES, Shape,
    append_trace_id,
};
use super::results::Series;
use crate::http::{Method, Request};

pub const PERCENTS: [f64; 3] = [50.0, 95.0, 99.0];

#[derive(Clone, Copy, Debug)]
pub enum Condition {
    Level(usize),
    /// A word or phrase, and the set of `MESSAGES` that contain it.
    Text(&'static str, u16),
    Host(usize),
    StatusAtLeast(u64),
    /// In hundredths of a millisecond.
    DurationAbove(u64),
    UserIsNot(u64),
    Trace(u64),
    Sequence(u64),
}

impl Condition {
    /// `text` must consist of words that no placeholder of a message can produce.
    pub fn for_text(text: &'static str) -> Self {
        let is_boundary = |character: Option<char>| matches!(character, None | Some(' ' | ','));
        let contains_text = |message: &str| {
            message.match_indices(text).any(|(start, _)| {
                is_boundary(message[..start].chars().next_back())
                    && is_boundary(message[start + text.len()..].chars().next())
            })
        };
        let message_bits =
            (0..MESSAGES.len()).map(|index| u16::from(contains_text(MESSAGES[index].2)) << index);
        Self::Text(text, message_bits.sum())
    }

    #[inline]
    pub fn matches_line(self, line: Line) -> bool {
        match self {
            Self::Level(level_index) => line.get_level_index() == level_index,
            Self::Text(_, message_set) => message_set >> line.get_message_index() & 1 == 1,
            Self::Host(host_index) => line.get_host_index() == host_index,
            Self::StatusAtLeast(status) => STATUSES[line.get_status_index()] >= status,
            Self::DurationAbove(hundredths) => line.get_duration_hundredths() > hundredths,
            Self::UserIsNot(user_id) => line.get_user_id() != user_id,
            Self::Trace(trace_number) => line.number / LINES_PER_TRACE == trace_number,
            Self::Sequence(number) => line.number == number,
        }
    }

    /// The condition in Lucene syntax, escaped for a JSON string.
    fn format_clause(self, service: &Service) -> String {
        let shape = service.shape;
        match self {
            Self::Level(level_index) => format!("{}:{}", shape.level, LEVELS[level_index]),
            Self::Text(text, _) if text.contains(' ') => format!(r#"{}:\"{text}\""#, shape.message),
            Self::Text(text, _) => format!("{}:{text}", shape.message),
            Self::Host(host_index) => format!(r#"{}.keyword:\"{}\""#, shape.host, HOST_NAMES[host_index]),
            Self::StatusAtLeast(status) => format!("{}:>={status}", shape.status),
            // The bound lies between two values, so rounding to a 32-bit float cannot change the result.
            Self::DurationAbove(value) => format!("{}:>{}.{:02}5", shape.duration, value / 100, value % 100),
            Self::UserIsNot(user_id) => format!("NOT {}:{user_id}", shape.user),
            Self::Trace(trace_number) => {
                let mut clause = format!("{}:", shape.trace);
                append_trace_id(&mut clause, service, trace_number);
                clause
            }
            Self::Sequence(number) => format!("sequence:{number}"),
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum TermsField {
    Host,
    Level,
    Status,
}

impl TermsField {
    /// Every value of the field, in ascending order of `get_key_index`.
    pub fn list_keys(self) -> Vec<serde_json::Value> {
        match self {
            Self::Host => (0..HOST_COUNT).map(|index| HOST_NAMES[index].as_str().into()).collect(),
            Self::Level => LEVELS.map(Into::into).to_vec(),
            Self::Status => STATUSES.map(Into::into).to_vec(),
        }
    }

    #[inline]
    pub fn get_key_index(self, line: Line) -> usize {
        match self {
            Self::Host => line.get_host_index(),
            Self::Level => line.get_level_index(),
            Self::Status => line.get_status_index(),
        }
    }

    fn format_path(self, shape: &Shape) -> String {
        match self {
            Self::Host => format!("{}.keyword", shape.host),
            Self::Level => format!("{}.keyword", shape.level),
            Self::Status => shape.status.to_owned(),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SearchClass {
    Newest,
    Panel,
    Alert,
    Lookup,
    MultiDay,
}

impl SearchClass {
    pub const RECENT: [Self; 4] = [Self::Newest, Self::Panel, Self::Alert, Self::Lookup];

    pub fn get_series(self) -> Series {
        match self {
            Self::Newest => Series::Newest,
            Self::Panel => Series::Panel,
            Self::Alert => Series::Alert,
            Self::Lookup => Series::Lookup,
            Self::MultiDay => Series::MultiDay,
        }
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Newest => "newest lines",
            Self::Panel => "dashboard panels",
            Self::Alert => "alert counts",
            Self::Lookup => "id look-ups",
            Self::MultiDay => "multi-day",
        }
    }
}

/// Aggregations nest in the order terms, histogram, percentiles. Terms and percentiles never combine.
#[derive(Clone, Debug)]
pub struct Search {
    pub class: SearchClass,
    pub service_index: usize,
    /// How many trailing characters of the index name a wildcard replaces. Only trace look-ups have a
    /// wildcard, and a trace belongs to one service, so the answer depends on `service_index` alone.
    pub wildcard_length: usize,
    /// Whether the search also matches the other services of a shared index. No generator can check it then.
    pub spans_services: bool,
    pub time_range_ms: Range<i64>,
    pub conditions: Vec<Condition>,
    pub hit_count: usize,
    /// The field and the number of buckets.
    pub terms: Option<(TermsField, usize)>,
    pub histogram_interval_ms: Option<i64>,
    pub has_percentiles: bool,
}

impl Search {
    /// A search with no hits and no aggregations.
    pub fn new(class: SearchClass, service_index: usize, time_range_ms: Range<i64>) -> Self {
        Self {
            class,
            service_index,
            wildcard_length: 0,
            spans_services: false,
            time_range_ms,
            conditions: Vec::new(),
            hit_count: 0,
            terms: None,
            histogram_interval_ms: None,
            has_percentiles: false,
        }
    }

    /// Builds the request in the form that Grafana sends, or a `_count` for an alert.
    pub fn build_request(&self, dataset: &Dataset) -> Request {
        let service = &dataset.services[self.service_index];
        let (first_ms, last_ms) = (self.time_range_ms.start, self.time_range_ms.end - 1);
        let mut clauses: Vec<String> =
            self.conditions.iter().map(|item| item.format_clause(service)).collect();
        if dataset.settings.has_one_index() && !self.spans_services {
            clauses.push(format!(r#"{KUBERNETES_NAME_PATH}.keyword:\"{}\""#, service.name));
        }
        let query_string = if clauses.is_empty() { "*".to_owned() } else { clauses.join(" AND ") };
        let mut body = format!(
            r#"{{"query":{{"bool":{{"filter":[{{"range":{{"@timestamp":{{"gte":{first_ms},"lte":{last_ms},"format":"epoch_millis"}}}}}},{{"query_string":{{"analyze_wildcard":true,"query":"{query_string}"}}}}]}}}}"#
        );
        if self.class != SearchClass::Alert {
            body += &format!(r#","size":{},"track_total_hits":true"#, self.hit_count);
            if self.hit_count > 0 {
                body += r#","sort":[{"@timestamp":{"order":"desc"}}]"#;
            }
            body += &self.format_aggregations(service.shape);
        }
        body.push('}');
        let index_stem = &service.index_name[..service.index_name.len() - self.wildcard_length];
        let wildcard = if self.wildcard_length > 0 { "*" } else { "" };
        let endpoint = if self.class == SearchClass::Alert { "_count" } else { "_search" };
        Request::new(Method::POST, format!("/{index_stem}{wildcard}/{endpoint}"), body)
    }

    fn format_aggregations(&self, shape: &Shape) -> String {
        let mut nested = String::new();
        if self.has_percentiles {
            let field = shape.duration;
            nested = format!(
                r#","aggs":{{"percentiles":{{"percentiles":{{"field":"{field}","percents":{PERCENTS:?}}}}}}}"#
            );
        }
        if let Some(interval_ms) = self.histogram_interval_ms {
            let (first_ms, last_ms) = (self.time_range_ms.start, self.time_range_ms.end - 1);
            nested = format!(
                r#","aggs":{{"histogram":{{"date_histogram":{{"field":"@timestamp","fixed_interval":"{interval_ms}ms","min_doc_count":0,"extended_bounds":{{"min":{first_ms},"max":{last_ms}}},"format":"epoch_millis"}}{nested}}}}}"#
            );
        }
        if let Some((field, size)) = self.terms {
            let path = field.format_path(shape);
            nested = format!(r#","aggs":{{"terms":{{"terms":{{"field":"{path}","size":{size}}}{nested}}}}}"#);
        }
        nested
    }
}
