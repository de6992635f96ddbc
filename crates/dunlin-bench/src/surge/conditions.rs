//! One condition of a search, both as a predicate over lines and as a `query_string` clause.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use super::dataset::Service;
use super::fields::{Field, LINES_PER_RARE_WORD, Measure, RARE_WORD_INTERVAL};
use super::lines::{Line, MESSAGES};
use super::shapes::Shape;
use super::traces::Trace;
use super::vocabulary::{ROUTES, TEMPLATES, append_rare_word, contains_phrase};

/// A word or a phrase, and which templates and routes contain it.
#[derive(PartialEq)]
pub struct Text {
    pub phrase: String,
    /// Otherwise the clause names the message's field.
    pub is_in_any_field: bool,
    is_in_template: Vec<bool>,
    /// Empty if the clause matches no route.
    is_in_route: Vec<bool>,
}

impl fmt::Debug for Text {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        (&self.phrase, self.is_in_any_field).fmt(formatter)
    }
}

/// A value that only a few lines have.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Identifier {
    Trace(Trace),
    /// The numeric request id of the line with this number.
    Request(u64),
    Sequence(u64),
}

#[derive(Clone, Debug, PartialEq)]
pub enum Condition {
    /// A key of `Service::get_key`.
    Equals(Field, u64),
    Text(Arc<Text>),
    StatusAtLeast(u64),
    /// In hundredths of the measure's unit.
    Above(Measure, u64),
    Below(Measure, u64),
    Not(Box<Condition>),
    Id(Identifier),
    /// A trace id or a request id, without the name of its field.
    IdInAnyField(Identifier),
    /// The rare word with this number, in any field.
    RareWord(u64),
}

impl Condition {
    /// `phrase` must consist of words that no placeholder of a line of `shape` can produce.
    pub fn for_text(shape: &Shape, phrase: &str, is_in_any_field: bool) -> Self {
        let is_in_template = if shape.is_sparse() {
            MESSAGES.iter().map(|(_, _, text)| contains_phrase(text, phrase)).collect()
        } else {
            TEMPLATES.iter().map(|template| contains_phrase(&template.words, phrase)).collect()
        };
        let route_phrase = phrase.replace(' ', "/");
        let routes = ROUTES.iter().filter(|_| is_in_any_field);
        let mut is_in_route: Vec<bool> = routes.map(|route| contains_phrase(route, &route_phrase)).collect();
        if !is_in_route.contains(&true) {
            is_in_route.clear();
        }
        Self::Text(Arc::new(Text { phrase: phrase.to_owned(), is_in_any_field, is_in_template, is_in_route }))
    }

    /// The rare word of the lines near `line_number`.
    pub fn for_rare_word(line_number: u64) -> Self {
        Self::RareWord(line_number / (RARE_WORD_INTERVAL * LINES_PER_RARE_WORD))
    }

    #[inline]
    pub fn matches_line(&self, service: &Service, line: Line) -> bool {
        match self {
            Self::Equals(field, key) => service.get_key(*field, line) == *key,
            Self::Text(text) => {
                text.is_in_template[service.get_template_index(line)]
                    || (!text.is_in_route.is_empty()
                        && text.is_in_route[service.get_key(Field::Route, line) as usize])
            }
            Self::StatusAtLeast(status) => service.get_key(Field::Status, line) >= *status,
            Self::Above(measure, hundredths) => measure.get_hundredths(line) > *hundredths,
            Self::Below(measure, hundredths) => measure.get_hundredths(line) <= *hundredths,
            Self::Not(condition) => !condition.matches_line(service, line),
            Self::Id(identifier) | Self::IdInAnyField(identifier) => match *identifier {
                Identifier::Trace(trace) => service.get_trace(line) == trace,
                Identifier::Request(number) | Identifier::Sequence(number) => line.number == number,
            },
            Self::RareWord(_) => {
                service.get_rare_word(line.number).is_some() && Self::for_rare_word(line.number) == *self
            }
        }
    }

    /// Disjoint ranges that have the number of every matching line, if the condition determines them.
    pub fn list_candidate_lines(&self, service: &Service) -> Option<Vec<Range<u64>>> {
        let (number, line_count) = match *self {
            Self::Id(identifier) | Self::IdInAnyField(identifier) => match identifier {
                Identifier::Trace(trace) => return Some(service.list_trace_lines(trace)),
                Identifier::Request(number) | Identifier::Sequence(number) => (number, 1),
            },
            Self::RareWord(number) => (number, RARE_WORD_INTERVAL * LINES_PER_RARE_WORD),
            _ => return None,
        };
        Some(std::iter::once(number * line_count..(number + 1) * line_count).collect())
    }

    /// The condition in Lucene syntax, with the values of `service` and the paths of each of `shapes`.
    pub fn format_clause(&self, service: &Service, shapes: &[Shape]) -> String {
        if let Self::Not(condition) = self {
            return format!("NOT {}", condition.format_clause(service, shapes));
        }
        let mut clauses: Vec<String> =
            shapes.iter().map(|shape| self.format_for_shape(service, shape)).collect();
        clauses.sort();
        clauses.dedup();
        if clauses.len() == 1 { clauses.concat() } else { format!("({})", clauses.join(" OR ")) }
    }

    fn format_for_shape(&self, service: &Service, shape: &Shape) -> String {
        // The bound lies between two values, so rounding to a 32-bit float cannot change the result.
        let format_comparison = |measure, operator: &str, value: u64| match measure {
            Measure::Duration => format!("{}:{operator}{}.{:02}5", shape.duration, value / 100, value % 100),
            Measure::ResponseBytes => {
                format!("{}:{operator}{}", shape.get_measure_path(measure), value / 100)
            }
        };
        let mut value = String::new();
        match *self {
            Self::Equals(field, key) => {
                service.append_key(&mut value, field, key);
                if field.is_numeric() || matches!(field, Field::Level | Field::Method) {
                    format!("{}:{value}", shape.get_field_path(field))
                } else {
                    format!(r#"{}:"{value}""#, shape.format_exact_path(field))
                }
            }
            Self::Text(ref text) => {
                let quote = if text.phrase.contains(' ') { "\"" } else { "" };
                value = format!("{quote}{}{quote}", text.phrase);
                if text.is_in_any_field { value } else { format!("{}:{value}", shape.message) }
            }
            Self::StatusAtLeast(status) => format!("{}:>={status}", shape.status),
            Self::Above(measure, hundredths) => format_comparison(measure, ">", hundredths),
            Self::Below(measure, hundredths) => format_comparison(measure, "<=", hundredths),
            Self::Not(_) => self.format_clause(service, std::slice::from_ref(shape)),
            Self::Id(identifier) => {
                let path = match identifier {
                    Identifier::Trace(_) => shape.trace,
                    Identifier::Request(_) => shape.get_diverse_paths().request_id,
                    Identifier::Sequence(_) => "sequence",
                };
                format!("{path}:{}", Self::IdInAnyField(identifier).format_for_shape(service, shape))
            }
            Self::IdInAnyField(Identifier::Trace(trace)) => {
                trace.append_id(&mut value);
                value
            }
            Self::IdInAnyField(Identifier::Request(number)) => service.get_request_id(number).to_string(),
            Self::IdInAnyField(Identifier::Sequence(number)) => number.to_string(),
            Self::RareWord(number) => {
                let word = service.get_rare_word(number * RARE_WORD_INTERVAL * LINES_PER_RARE_WORD);
                append_rare_word(
                    &mut value,
                    word.expect("the line number is a multiple of the interval").bits,
                );
                value
            }
        }
    }
}
