//! Seeded aggregation trees.

use dunlin_query::*;
use dunlin_schema::FieldType;

use crate::generate_data::*;
use crate::generate_request::*;
use crate::harness::*;

impl RequestGenerator<'_> {
    fn generate_source(&mut self, fields: &[&str]) -> ValueSource {
        let field = self.pick(fields);
        ValueSource {
            transform: None,
            field: field.to_owned(),
            missing: self.generate_option(25, |this| this.generate_literal(field)),
        }
    }

    fn generate_rounding(&mut self) -> DateRounding {
        let intervals = [
            Interval::Fixed(15 * 60_000),
            Interval::Fixed(3_600_000),
            Interval::Calendar(CalendarUnit::Day),
            Interval::Calendar(CalendarUnit::Month),
        ];
        let zones = [
            TimeZoneId::UTC,
            TimeZoneId::Fixed { offset_seconds: -5_400 },
            TimeZoneId::Named("Europe/Berlin".to_owned()),
        ];
        DateRounding {
            interval: self.pick(&intervals),
            time_zone: self.pick(&zones),
            offset_milliseconds: self.pick(&[0, 0, 420_000]),
        }
    }

    /// May refer to the child `m`.
    fn generate_order(&mut self) -> Vec<BucketOrder> {
        self.generate_list(0..3, |this| BucketOrder {
            path: this.pick(&["_count", "_key", "m"]).to_owned(),
            order: this.pick(&ORDERS),
        })
    }

    fn generate_term_filter(&mut self, field: &str) -> Option<TermFilter> {
        let has_strings = DECLARED_FIELDS.iter().all(|&(name, field_type)| {
            name != field || matches!(field_type, FieldType::Keyword | FieldType::Text)
        });
        self.generate_option(15, |this| match this.random.bool() && has_strings {
            true => TermFilter::Regexp(this.pick(&REGEXPS).0.to_owned()),
            false => TermFilter::Values(this.generate_list(1..4, |this| this.generate_literal(field))),
        })
    }

    fn generate_bucket_kind(&mut self, depth: u32) -> AggregationKind {
        let min_doc_count = self.pick(&[0, 1, 1, 3]);
        match self.random.u8(..if depth == 0 { 12 } else { 10 }) {
            0..3 => {
                let source = self.generate_source(&KEY_FIELDS);
                AggregationKind::Terms(TermsAggregation {
                    size: self.pick(&[1, 3, 10]),
                    min_doc_count,
                    order: self.generate_order(),
                    include: self.generate_term_filter(&source.field),
                    exclude: self.generate_term_filter(&source.field),
                    ..TermsAggregation::new(source)
                })
            }
            3..5 => {
                let mut generate_bounds = |percent| {
                    let min =
                        self.generate_option(percent, |this| generate_time(&mut this.random) - TIME_SPAN / 2);
                    let max =
                        self.generate_option(percent, |this| generate_time(&mut this.random) + TIME_SPAN / 2);
                    HistogramBounds {
                        min: min.map(Literal::from_timestamp),
                        max: max.map(Literal::from_timestamp),
                    }
                };
                let (extended_bounds, hard_bounds) =
                    (Box::new(generate_bounds(40)), Box::new(generate_bounds(15)));
                let (source, rounding) = (self.generate_source(&DATE_FIELDS), self.generate_rounding());
                let order = self.generate_option(20, Self::generate_order).unwrap_or_default();
                AggregationKind::DateHistogram(DateHistogramAggregation {
                    source,
                    rounding,
                    min_doc_count,
                    extended_bounds,
                    hard_bounds,
                    order,
                })
            }
            5 => AggregationKind::Histogram(HistogramAggregation {
                source: self.generate_source(&NUMBER_FIELDS),
                interval: self.pick(&[12.5, 40.0]),
                offset: self.pick(&[0.0, 2.0]),
                min_doc_count,
                extended_bounds: HistogramBounds {
                    min: self.generate_option(30, |_| -30.0),
                    max: self.generate_option(30, |_| 90.0),
                },
                hard_bounds: HistogramBounds {
                    min: self.generate_option(15, |_| 0.0),
                    max: self.generate_option(15, |_| 25.0),
                },
                order: self.generate_option(20, Self::generate_order).unwrap_or_default(),
            }),
            6 => {
                let source = self.generate_source(&[
                    "took",
                    "count",
                    "ratio",
                    "@timestamp",
                    "born",
                    "seen",
                    "address",
                ]);
                let generate_bound =
                    |this: &mut Self| this.generate_option(70, |this| this.generate_literal(&source.field));
                let ranges = self.generate_list(1..4, |this| BucketRange {
                    from: generate_bound(this),
                    to: generate_bound(this),
                });
                let range_type = if source.field == "address" { RangeType::Ip } else { RangeType::Number };
                AggregationKind::Range { source, range_type, ranges, bucket_order: Vec::new() }
            }
            7 => AggregationKind::Filter(self.generate_query(2, false)),
            8 => AggregationKind::Filters {
                filters: self.generate_list(1..4, |this| this.generate_query(2, false)),
                has_other_bucket: self.random.bool(),
            },
            9 => AggregationKind::Missing(self.generate_source(&KEY_FIELDS)),
            _ => {
                let sources = self.generate_list(1..4, |this| {
                    let (kind, fields) = match this.random.u8(..4) {
                        0 => (CompositeSourceKind::Histogram { interval: 12.5 }, &NUMBER_FIELDS[..]),
                        1 => (CompositeSourceKind::DateHistogram(this.generate_rounding()), &DATE_FIELDS[..]),
                        _ => (CompositeSourceKind::Terms, &KEY_FIELDS[..]),
                    };
                    let (has_missing_bucket, is_missing_first) = (this.random.bool(), this.random.bool());
                    CompositeSource {
                        field: this.pick(fields).to_owned(),
                        kind,
                        order: this.pick(&ORDERS),
                        has_missing_bucket,
                        is_missing_first,
                    }
                });
                AggregationKind::Composite(CompositeAggregation {
                    sources,
                    size: self.pick(&[1, 4, 50]),
                    after: None,
                    exact_after: Vec::new(),
                })
            }
        }
    }

    fn generate_metric_kind(&mut self) -> AggregationKind {
        let metrics = [
            Metric::Min,
            Metric::Max,
            Metric::Sum,
            Metric::Avg,
            Metric::Stats,
            Metric::ExtendedStats { sigma: 2.0 },
        ];
        match self.random.u8(..10) {
            0..3 => AggregationKind::Metric {
                source: self.generate_source(&NUMBER_FIELDS),
                metric: self.pick(&metrics),
            },
            3 => AggregationKind::Metric {
                source: self.generate_source(&["@timestamp", "seen", "born", "active"]),
                metric: self.pick(&metrics),
            },
            4 if self.random.bool() => {
                AggregationKind::Metric { source: create_source("mixed"), metric: self.pick(&metrics) }
            }
            4 => AggregationKind::Metric {
                source: self.generate_source(&KEY_FIELDS),
                metric: Metric::ValueCount,
            },
            5 => AggregationKind::Cardinality(self.generate_source(&KEY_FIELDS)),
            6 if !self.is_large => AggregationKind::PercentileRanks {
                source: self.generate_source(&NUMBER_FIELDS),
                values: vec![-99.0, 7.0, 200.0],
            },
            6 | 7 => AggregationKind::Percentiles {
                source: self.generate_source(&NUMBER_FIELDS),
                percents: vec![0.0, 33.3, 50.0, 99.0, 100.0],
            },
            _ => AggregationKind::TopHits {
                sort: self.generate_sort(),
                from: self.random.u32(..2),
                size: self.random.u32(1..4),
                metric_fields: self.generate_list(0..2, |this| this.pick(&KEY_FIELDS).to_owned()),
            },
        }
    }

    fn generate_pipeline(&mut self, kind: PipelineKind, paths: &[&str]) -> AggregationKind {
        let gap_policy = self.pick(&[GapPolicy::Skip, GapPolicy::InsertZeros, GapPolicy::KeepValues]);
        AggregationKind::Pipeline(Pipeline {
            kind,
            paths: paths.iter().map(|path| (*path).to_owned()).collect(),
            gap_policy,
        })
    }

    fn generate_parent_pipeline(&mut self, parent: &AggregationKind) -> AggregationKind {
        let combine = |operator| {
            Expression::Binary(operator, Box::new(Expression::Variable(0)), Box::new(Expression::Variable(1)))
        };
        let function =
            self.pick(&[MovingFunction::Sum, MovingFunction::Max, MovingFunction::UnweightedAverage]);
        let kinds = [
            PipelineKind::BucketScript(combine(BinaryOperator::Divide)),
            PipelineKind::BucketSelector(combine(BinaryOperator::Greater)),
            PipelineKind::BucketSort {
                orders: vec![self.pick(&ORDERS), self.pick(&ORDERS)],
                from: self.random.u32(..2),
                size: Some(3),
            },
            PipelineKind::CumulativeSum,
            PipelineKind::Derivative { unit_milliseconds: None },
            PipelineKind::SerialDiff { lag: 2 },
            PipelineKind::MovingFunction { function, window: 3, shift: self.random.i32(0..3) },
        ];
        let index = match parent {
            AggregationKind::DateHistogram(DateHistogramAggregation {
                rounding: DateRounding { interval: Interval::Fixed(..), .. },
                ..
            }) if self.random.bool() => {
                let source = self.generate_option(60, |this| this.generate_source(&NUMBER_FIELDS));
                return AggregationKind::Rate {
                    source,
                    unit: self.generate_option(70, |_| CalendarUnit::Minute),
                    counts_values: self.random.bool(),
                };
            }
            AggregationKind::DateHistogram(_) | AggregationKind::Histogram(_) => self.random.usize(..7),
            _ => self.random.usize(..3),
        };
        let paths = if index < 3 { &["m", "_count"][..] } else { self.pick(&[&["m"][..], &["_count"]]) };
        self.generate_pipeline(kinds[index].clone(), paths)
    }

    /// The first child of a bucket aggregation is the metric `m`, which orders and pipelines refer to.
    pub fn generate_aggregations(&mut self, depth: u32) -> Vec<Aggregation> {
        let mut aggregations = Vec::new();
        for index in 0..self.random.usize(..3) {
            let name = format!("a{index}");
            if depth >= 2 || self.random.u8(..3) == 0 {
                aggregations.push(create_aggregation(&name, self.generate_metric_kind(), Vec::new()));
                continue;
            }
            let kind = self.generate_bucket_kind(depth);
            let is_single_bucket = matches!(kind, AggregationKind::Filter(_) | AggregationKind::Missing(_));
            let mut children = Vec::new();
            if format!("{kind:?}").contains("path: \"m\"") || self.random.bool() {
                let metric = self.pick(&[Metric::Max, Metric::Avg, Metric::Sum]);
                let source = create_source(self.pick(&["count", "load"]));
                children.push(create_aggregation(
                    "m",
                    AggregationKind::Metric { source, metric },
                    Vec::new(),
                ));
                children.extend(self.generate_aggregations(depth + 1));
                if !is_single_bucket && self.random.bool() {
                    children.push(create_aggregation("p", self.generate_parent_pipeline(&kind), Vec::new()));
                }
                if !is_single_bucket && self.random.u8(..4) == 0 {
                    let mut kinds = [Metric::Min, Metric::Max, Metric::Avg, Metric::Sum]
                        .map(PipelineKind::SiblingMetric)
                        .to_vec();
                    kinds.push(PipelineKind::SiblingPercentiles { percents: vec![25.0, 100.0] });
                    let sibling = self.pick(&kinds);
                    let sibling = self.generate_pipeline(sibling, &[&format!("{name}>m")]);
                    aggregations.push(create_aggregation(&format!("s{index}"), sibling, Vec::new()));
                }
            }
            aggregations.push(create_aggregation(&name, kind, children));
        }
        aggregations
    }
}
