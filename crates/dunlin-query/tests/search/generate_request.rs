//! Seeded requests that use every query, sort and aggregation.

use dunlin_query::*;
use dunlin_schema::FieldType;
use fastrand::Rng;
use serde_json::Value as Json;

use crate::generate_data::*;
use crate::harness::*;

pub const KEY_FIELDS: [&str; 16] = [
    "level",
    "level.keyword",
    "tags",
    "status",
    "took",
    "mixed",
    "big",
    "flag",
    "host",
    "count",
    "ratio",
    "born",
    "address",
    "active",
    "absent",
    "_index",
];
pub const NUMBER_FIELDS: [&str; 7] = ["took", "status", "count", "load", "ratio", "user.id", "absent"];
pub const DATE_FIELDS: [&str; 5] = ["@timestamp", "@timestamp", "seen", "born", "precise"];
pub const ORDERS: [SortOrder; 2] = [SortOrder::Ascending, SortOrder::Descending];

pub struct RequestGenerator<'a> {
    pub random: Rng,
    pub documents: &'a [Document],
    /// Sketches are approximate on this many documents, so nothing may depend on their exact value.
    pub is_large: bool,
    pub has_ids: bool,
}

impl RequestGenerator<'_> {
    pub fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        pick(&mut self.random, items)
    }

    pub fn generate_option<T>(&mut self, percent: u8, generate: impl FnOnce(&mut Self) -> T) -> Option<T> {
        (self.random.u8(..100) < percent).then(|| generate(self))
    }

    pub fn generate_list<T>(
        &mut self,
        counts: std::ops::Range<usize>,
        mut generate: impl FnMut(&mut Self) -> T,
    ) -> Vec<T> {
        (0..self.random.usize(counts)).map(|_| generate(self)).collect()
    }

    pub fn generate_literal(&mut self, field: &str) -> Literal {
        let path = if field == "_index" { "level" } else { field.trim_end_matches(".keyword") };
        match generate_value(&mut self.random, if path == "absent" { "took" } else { path }) {
            _ if field == "_index" && self.random.bool() => Literal::from_text(INDEX_NAME),
            Json::String(text) => match text.parse::<jiff::Timestamp>() {
                Ok(date) => create_date(date.as_nanosecond() as i64),
                Err(_) => Literal::from_text(text),
            },
            scalar => create_number(scalar),
        }
    }

    pub fn generate_minimum(&mut self) -> Option<MinimumShouldMatch> {
        let (clause_threshold, amount, is_percentage) = self.pick(&[
            (0, 2, false),
            (0, -1, false),
            (0, 67, true),
            (0, -40, true),
            (2, 1, false),
            (0, 0, false),
        ]);
        self.generate_option(40, |_| {
            MinimumShouldMatch(vec![MinimumShouldMatchRule { clause_threshold, amount, is_percentage }])
        })
    }

    pub fn generate_fuzziness(&mut self) -> Fuzziness {
        let (one_edit_length, two_edit_length) = self.pick(&[(3, 6), (0, u32::MAX), (0, 0)]);
        Fuzziness {
            one_edit_length,
            two_edit_length,
            prefix_length: self.random.u32(..2),
            allows_transpositions: self.random.bool(),
        }
    }

    pub fn generate_range(&mut self, field: &str) -> Predicate {
        let [lower, upper] = [(); 2].map(|()| {
            self.generate_option(70, |this| RangeBound {
                value: this.generate_literal(field),
                is_inclusive: this.random.bool(),
                is_normalized: false,
            })
        });
        Predicate::Range { lower, upper }
    }

    /// With `is_scored`, leaves out sloppy phrases, whose frequency the oracle does not define.
    pub fn generate_predicate(&mut self, field: &str, is_scored: bool) -> Predicate {
        let is_typed = field == "@timestamp"
            || DECLARED_FIELDS
                .iter()
                .any(|entry| entry.0 == field && !matches!(entry.1, FieldType::Text | FieldType::Keyword));
        let mut value = self.generate_literal(field);
        if matches!(field, "message" | "body") || (field == "*" && self.random.bool()) {
            value = Literal::from_text(generate_words(&mut self.random, 3));
        } else if field == "address" && self.random.u8(..3) == 0 {
            return Predicate::Terms(vec![Literal::from_text(self.pick(&[
                "10.0.0.0/24",
                "10.0.0.0/8",
                "2001:db8::/32",
                "0.0.0.0/0",
            ]))]);
        }
        let case_mode = self.pick(&[CaseMode::Sensitive, CaseMode::Insensitive, CaseMode::Normalized]);
        let is_plain = is_typed || (is_scored && field == "*");
        match self.random.u8(if is_scored && field == "*" {
            0..3
        } else if is_typed {
            0..8
        } else {
            0..12
        }) {
            0 | 1 => Predicate::Match(MatchOptions {
                value,
                operator: self.pick(&[Operator::Or, Operator::And]),
                minimum_should_match: self.generate_minimum(),
                fuzziness: self.generate_option(if is_plain { 0 } else { 15 }, Self::generate_fuzziness),
                is_prefix: !is_plain && self.random.u8(..6) == 0,
                requires_prefix_at_end: false,
                comparison: None,
                matches_all_without_tokens: false,
            }),
            2 => Predicate::Phrase {
                fragment: None,
                value,
                slop: if is_scored { 0 } else { self.pick(&[0, 0, 1, 2, 4]) },
                is_prefix: !is_plain && self.random.u8(..5) == 0,
            },
            3 => Predicate::Exists,
            4 => Predicate::Term { value, is_case_insensitive: !is_typed && self.random.u8(..4) == 0 },
            5 => Predicate::Terms(self.generate_list(0..14, |this| this.generate_literal(field))),
            6 | 7 => self.generate_range(field),
            8 => Predicate::Prefix {
                prefix: self.pick(&["time", "Dis", "web-", "4", "E", "", "caf", "slow r"]).to_owned(),
                case_mode,
            },
            9 => Predicate::Wildcard {
                pattern: self
                    .pick(&[
                        "*out", "t?me*", "*e*r*", "D*k", "*", "caf?", "*RRO*", "web\\-?", "*w r*", "2*",
                        "out",
                    ])
                    .to_owned(),
                case_mode,
            },
            10 => Predicate::Regexp { pattern: self.pick(&REGEXPS).0.to_owned(), case_mode },
            _ => Predicate::Fuzzy {
                term: self.pick(&["dsik", "timeot", "Eror", "cafe", "web-9", "ot", "rerty"]).to_owned(),
                fuzziness: self.generate_fuzziness(),
                case_mode,
            },
        }
    }

    pub fn generate_field_query(&mut self, is_scored: bool) -> Query {
        let other_names = [
            "message",
            "message",
            "message",
            "level.keyword",
            "mixed.keyword",
            "trace.keyword",
            "user",
            "@timestamp",
            "_index",
        ];
        let names: Vec<&str> = UNDECLARED_FIELDS
            .into_iter()
            .chain(DECLARED_FIELDS.map(|field| field.0))
            .chain(other_names)
            .collect();
        if self.random.u8(..6) > 0 {
            let field = self.pick(&names);
            return Query::from_predicate(field, self.generate_predicate(field, is_scored));
        }
        let patterns = self.pick(&[
            &["*"][..],
            &["user.*", "message"],
            &["*.keyword"],
            &["b*", "tags", "count"],
            &["m*e*"],
        ]);
        let mut predicate = self.generate_predicate("*", is_scored);
        if let (Predicate::Match(options), 0) = (&mut predicate, self.random.u8(..4)) {
            *options = MatchOptions::new(
                Literal::from_text(generate_words(&mut self.random, 3)),
                Operator::AndAcrossFields,
            );
        }
        let fields =
            patterns.iter().map(|pattern| FieldPattern::new(*pattern, self.pick(&[1.0, 2.0]))).collect();
        Query::Field(FieldQuery {
            fields,
            predicate,
            tie_breaker: self.pick(&[0.0, 0.5]),
            is_lenient: true,
            checks_date_bounds: false,
        })
    }

    pub fn generate_query(&mut self, depth: u32, is_scored: bool) -> Query {
        let generate_clauses = |this: &mut Self, max_count, is_scored| {
            this.generate_list(0..max_count, |this| this.generate_query(depth + 1, is_scored))
        };
        match self.random.u8(if depth < 3 { 0..24 } else { 9..24 }) {
            0..6 => Query::Bool(BoolQuery {
                must: generate_clauses(self, 2, is_scored),
                filter: generate_clauses(self, 2, false),
                should: generate_clauses(self, 4, is_scored),
                must_not: generate_clauses(self, 2, false),
                minimum_should_match: self.generate_minimum(),
            }),
            6 => Query::DisMax {
                queries: generate_clauses(self, 4, is_scored),
                tie_breaker: self.pick(&[0.0, 0.25]),
            },
            7 => Query::ConstantScore(Box::new(self.generate_query(depth + 1, false))),
            8 => Query::Boost { query: Box::new(self.generate_query(depth + 1, is_scored)), boost: 1.5 },
            9 => self.pick(&[
                Query::MatchAll,
                Query::MatchAll,
                Query::MatchNone,
                Query::Slice { index: 1, count: 3 },
            ]),
            10 if self.random.bool() => {
                self.has_ids = true;
                let ids = self.generate_list(1..6, |this| {
                    this.documents[this.random.usize(..this.documents.len())].get_id()
                });
                let literals = ids.iter().map(Literal::from_text).collect();
                if self.random.bool() {
                    Query::Ids(ids)
                } else {
                    Query::from_predicate("_id", Predicate::Terms(literals))
                }
            }
            _ => self.generate_field_query(is_scored),
        }
    }

    pub fn generate_sort(&mut self) -> Vec<SortField> {
        let generate_key = |this: &mut Self| {
            let name = match this.random.u8(..8) {
                0 => return SortField::new(SortKey::Doc, this.pick(&ORDERS)),
                1..4 => "@timestamp",
                4 => this.pick(&DATE_FIELDS),
                _ => this.pick(&KEY_FIELDS),
            };
            let modes = [SortMode::Min, SortMode::Max, SortMode::Sum, SortMode::Avg, SortMode::Median];
            SortField {
                keeps_field_precision: false,
                key: SortKey::Field(name.to_owned()),
                order: this.pick(&ORDERS),
                missing: match this.random.u8(..4) {
                    0 => SortMissing::First,
                    1 if name != "precise" => SortMissing::Value(this.generate_literal(name)),
                    _ => SortMissing::Last,
                },
                mode: this
                    .generate_option(30, |this| this.pick(&modes[..if name == "count" { 5 } else { 2 }])),
                nanosecond_override: (name == "@timestamp" && this.random.u8(..5) == 0).then_some(true),
                fraction_order: None,
                has_newest_ties_first: false,
            }
        };
        self.generate_list(1..4, generate_key)
    }

    pub fn generate_time_filter(&mut self) -> Query {
        let mut predicate = self.generate_range("@timestamp");
        if let Predicate::Range { lower: Some(lower), upper: Some(upper) } = &mut predicate
            && lower.value.text > upper.value.text
        {
            std::mem::swap(lower, upper);
        }
        Query::from_predicate("@timestamp", predicate)
    }

    /// The query is a `bool` whose `filter` holds the time range, if there is one.
    pub fn generate_request(&mut self) -> SearchRequest {
        self.has_ids = false;
        let is_ranked = self.random.u8(..4) == 0;
        let track_scores = self.random.u8(..10) == 0;
        let must = self
            .generate_option(85, |this| this.generate_query(0, is_ranked || track_scores))
            .into_iter()
            .collect();
        let filter = self.generate_option(50, Self::generate_time_filter).into_iter().collect();
        SearchRequest {
            query: Query::Bool(BoolQuery { must, filter, ..BoolQuery::default() }),
            post_filter: self.generate_option(10, |this| this.generate_query(2, false)),
            sort: if is_ranked { Vec::new() } else { self.generate_sort() },
            from: self.pick(&[0, 0, 3]),
            size: self.pick(&[0, 1, 5, 20]),
            track_total_hits: self.pick(&[
                TrackTotalHits::Exact,
                TrackTotalHits::UpTo(7),
                TrackTotalHits::Disabled,
            ]),
            track_scores,
            aggregations: self.generate_aggregations(0),
            ..SearchRequest::default()
        }
    }
}

/// Regular expressions with equivalent tests, given text in lower case if the case is ignored.
#[allow(clippy::type_complexity)]
pub const REGEXPS: [(&str, fn(&str) -> bool); 5] = [
    ("time(d|out)", |text| text == "timed" || text == "timeout"),
    ("[0-9]+", |text| !text.is_empty() && text.bytes().all(|byte| byte.is_ascii_digit())),
    (".*e.*", |text| text.contains('e')),
    ("web-<1-2>|disk", |text| ["web-1", "web-2", "disk"].contains(&text)),
    ("error?", |text| text == "erro" || text == "error"),
];
