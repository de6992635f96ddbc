//! A search, both as a predicate over lines and as an Elasticsearch request.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::conditions::Condition;
use super::dataset::Dataset;
use super::fields::{Field, Measure};
use super::results::Series;
use super::shapes::{DIVERSE_SHAPES, KUBERNETES_NAME_PATH, Shape};
use crate::http::{Method, Request};

pub const PERCENTS: [f64; 3] = [50.0, 95.0, 99.0];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Metric {
    Percentiles(Measure),
    DistinctCount(Field),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SearchClass {
    Newest,
    Panel,
    Alert,
    Lookup,
    MultiDay,
    DrillDown,
    WideTrace,
    WideErrors,
}

impl SearchClass {
    /// The classes that cover the last hour or less.
    pub const RECENT: [Self; 7] = [
        Self::Newest,
        Self::Panel,
        Self::Alert,
        Self::Lookup,
        Self::DrillDown,
        Self::WideTrace,
        Self::WideErrors,
    ];

    pub fn list_classes(is_sparse: bool) -> impl Iterator<Item = Self> {
        let classes = Self::RECENT.into_iter().chain([Self::MultiDay]);
        classes.filter(move |class| !(is_sparse && (class.is_wide() || *class == Self::DrillDown)))
    }

    pub fn is_repeated(self) -> bool {
        matches!(self, Self::Panel | Self::Alert)
    }

    pub fn is_wide(self) -> bool {
        matches!(self, Self::WideTrace | Self::WideErrors)
    }

    pub fn get_series(self) -> Series {
        match self {
            Self::Newest => Series::Newest,
            Self::Panel => Series::Panel,
            Self::Alert => Series::Alert,
            Self::Lookup => Series::Lookup,
            Self::MultiDay => Series::MultiDay,
            Self::DrillDown => Series::DrillDown,
            Self::WideTrace => Series::WideTrace,
            Self::WideErrors => Series::WideErrors,
        }
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Newest => "newest lines",
            Self::Panel => "dashboard panels",
            Self::Alert => "alert counts",
            Self::Lookup => "id look-ups",
            Self::MultiDay => "multi-day",
            Self::DrillDown => "drill-down steps",
            Self::WideTrace => "wide trace look-ups",
            Self::WideErrors => "errors by service",
        }
    }
}

/// Aggregations nest in the order terms, histogram, metric.
#[derive(Clone, Debug, PartialEq)]
pub struct Search {
    pub class: SearchClass,
    pub service_index: usize,
    /// If there are any, the search covers every index whose name starts with one, and the conditions must mean the
    /// same in all of them.
    pub index_prefixes: Vec<String>,
    /// Whether the search also matches the other services of a shared index. No generator can check it then.
    pub spans_services: bool,
    pub time_range_ms: Range<i64>,
    pub conditions: Vec<Condition>,
    pub hit_count: usize,
    /// The field and the number of buckets.
    pub terms: Option<(Field, usize)>,
    pub histogram_interval_ms: Option<i64>,
    pub metric: Option<Metric>,
}

impl Search {
    /// A search with no hits and no aggregations.
    pub fn new(class: SearchClass, service_index: usize, time_range_ms: Range<i64>) -> Self {
        Self {
            class,
            service_index,
            index_prefixes: Vec::new(),
            spans_services: false,
            time_range_ms,
            conditions: Vec::new(),
            hit_count: 0,
            terms: None,
            histogram_interval_ms: None,
            metric: None,
        }
    }

    /// The services whose lines the search covers, unless it `spans_services`.
    pub fn list_services(&self, dataset: &Dataset) -> Vec<usize> {
        if self.index_prefixes.is_empty() || dataset.settings.has_one_index() {
            return vec![self.service_index];
        }
        let is_covered = |&index: &usize| {
            self.index_prefixes.iter().any(|prefix| dataset.services[index].index_name.starts_with(prefix))
        };
        (0..dataset.services.len()).filter(is_covered).collect()
    }

    /// Builds the request in the form that Grafana sends, or a `_count` for an alert.
    pub fn build_request(&self, dataset: &Dataset) -> Request {
        let service = &dataset.services[self.service_index];
        let (first_ms, last_ms) = (self.time_range_ms.start, self.time_range_ms.end - 1);
        let has_one_shape = self.index_prefixes.is_empty() || service.shape.is_sparse();
        let shapes = if has_one_shape { std::slice::from_ref(service.shape) } else { &DIVERSE_SHAPES };
        let mut clauses: Vec<String> =
            self.conditions.iter().map(|item| item.format_clause(service, shapes)).collect();
        if dataset.settings.has_one_index() && !self.spans_services {
            clauses.push(format!(r#"{KUBERNETES_NAME_PATH}.keyword:"{}""#, service.name));
        }
        let query_string =
            if clauses.is_empty() { "*".to_owned() } else { clauses.join(" AND ").replace('"', "\\\"") };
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
        let indexes = if self.index_prefixes.is_empty() {
            service.index_name.clone()
        } else {
            self.index_prefixes.join("*,") + "*"
        };
        let endpoint = if self.class == SearchClass::Alert { "_count" } else { "_search" };
        Request::new(Method::POST, format!("/{indexes}/{endpoint}"), body)
    }

    fn format_aggregations(&self, shape: &Shape) -> String {
        let mut nested = match self.metric {
            None => String::new(),
            Some(Metric::Percentiles(measure)) => format!(
                r#","aggs":{{"percentiles":{{"percentiles":{{"field":"{}","percents":{PERCENTS:?}}}}}}}"#,
                shape.get_measure_path(measure)
            ),
            Some(Metric::DistinctCount(field)) => format!(
                r#","aggs":{{"distinct":{{"cardinality":{{"field":"{}"}}}}}}"#,
                shape.format_exact_path(field)
            ),
        };
        if let Some(interval_ms) = self.histogram_interval_ms {
            let (first_ms, last_ms) = (self.time_range_ms.start, self.time_range_ms.end - 1);
            nested = format!(
                r#","aggs":{{"histogram":{{"date_histogram":{{"field":"@timestamp","fixed_interval":"{interval_ms}ms","min_doc_count":0,"extended_bounds":{{"min":{first_ms},"max":{last_ms}}},"format":"epoch_millis"}}{nested}}}}}"#
            );
        }
        if let Some((field, size)) = self.terms {
            let path = shape.format_exact_path(field);
            nested = format!(r#","aggs":{{"terms":{{"terms":{{"field":"{path}","size":{size}}}{nested}}}}}"#);
        }
        nested
    }
}
