//! `terms`, `multi_terms`, `rare_terms`, `histogram`, `date_histogram`, `filters` and `composite`.

use dunlin_core::Result;
use dunlin_core::limits::MAX_BUCKETS;
use dunlin_query::{
    AggregationKind, BucketOrder, CalendarUnit, CompositeAggregation, CompositeSource, CompositeSourceKind,
    DateHistogramAggregation, DateRounding, HistogramAggregation, HistogramBounds, Interval, Literal,
    SortOrder, TermFilter, TermsAggregation, ValueSource,
};

use super::{AggregationReader, Layout, ParsedAggregation};
use crate::cursor::{EXACT_MEMBER, read_exact_values};
use crate::json::Node;
use crate::literal::{DateOptions, parse_duration, read_duration};
use crate::sort::read_order;
use crate::value_format::ValueFormat;

const MAX_RARE_DOC_COUNT: u32 = 100;

impl AggregationReader<'_, '_> {
    /// Reads the options that `terms` and `multi_terms` share.
    pub(super) fn take_terms_options(&mut self, source: ValueSource) -> Result<TermsAggregation> {
        // Counts are exact, so nothing depends on how shards would have been asked.
        self.object.ignore_keys(&["shard_size", "shard_min_doc_count", "execution_hint", "collect_mode"]);
        Ok(TermsAggregation {
            size: self.object.take_value("size", Node::read_positive_integer)?.unwrap_or(10),
            min_doc_count: self.object.take_integer("min_doc_count")?.unwrap_or(1),
            order: self.take_bucket_order()?,
            ..TermsAggregation::new(source)
        })
    }

    pub(super) fn take_term_filters(&mut self, terms: TermsAggregation) -> Result<TermsAggregation> {
        Ok(TermsAggregation {
            include: self.object.take_value("include", |node| read_term_filter(node, &self.dates))?,
            exclude: self.object.take_value("exclude", |node| read_term_filter(node, &self.dates))?,
            ..terms
        })
    }

    pub(super) fn read_terms(&mut self) -> Result<ParsedAggregation> {
        let source = self.take_source()?;
        let terms = self.take_terms_options(source)?;
        let shows_count_error = self.object.take_flag("show_term_doc_count_error")?;
        Ok((AggregationKind::Terms(self.take_term_filters(terms)?), Layout::Terms { shows_count_error }))
    }

    pub(super) fn read_multi_terms(&mut self) -> Result<ParsedAggregation> {
        let node = self.object.require_node("terms")?;
        let (mut sources, mut formats) = (Vec::new(), Vec::new());
        for element in node.iterate_elements() {
            self.parser.count_clauses(1)?;
            element.read_object_with(|object| {
                let mut reader = AggregationReader::new(self.parser, object, self.name, self.depth);
                sources.push(reader.take_source()?);
                formats.push(reader.value_format);
                Ok(())
            })?;
        }
        if sources.len() < 2 {
            return Err(node.create_invalid_error(format_args!(
                "[multi_terms] needs at least 2 [terms], found {}",
                sources.len()
            )));
        }
        let options = self.take_terms_options(sources.remove(0))?;
        let shows_count_error = self.object.take_flag("show_term_doc_count_error")?;
        Ok((
            AggregationKind::Terms(TermsAggregation { extra_sources: sources, ..options }),
            Layout::MultiTerms { shows_count_error, sources: formats },
        ))
    }

    pub(super) fn read_rare_terms(&mut self) -> Result<ParsedAggregation> {
        // Counts are exact, so there are no false positives for `precision` to bound.
        self.object.ignore_keys(&["precision"]);
        let max_doc_count: u32 =
            self.object.take_value("max_doc_count", Node::read_positive_integer)?.unwrap_or(1);
        if max_doc_count > MAX_RARE_DOC_COUNT {
            return Err(self.object.node.create_invalid_error(format_args!(
                "[max_doc_count] must be at most {MAX_RARE_DOC_COUNT}, found [{max_doc_count}]"
            )));
        }
        let terms = TermsAggregation {
            // One more than the limit, so that a longer list is refused and not truncated.
            size: MAX_BUCKETS as u32 + 1,
            order: vec![BucketOrder { path: "_count".to_owned(), order: SortOrder::Ascending }],
            max_doc_count: Some(max_doc_count.into()),
            ..TermsAggregation::new(self.take_source()?)
        };
        Ok((AggregationKind::Terms(self.take_term_filters(terms)?), Layout::RareTerms))
    }

    fn take_bucket_order(&mut self) -> Result<Vec<BucketOrder>> {
        let mut orders = Vec::new();
        for element in self.object.take_node("order").into_iter().flat_map(Node::iterate_elements) {
            for (path, order) in element.read_members()? {
                self.parser.count_clauses(1)?;
                let path = if matches!(path, "_term" | "_time") { "_key" } else { path };
                orders.push(BucketOrder { path: path.to_owned(), order: read_order(order)? });
            }
        }
        Ok(orders)
    }

    pub(super) fn read_date_histogram(&mut self) -> Result<ParsedAggregation> {
        let source = self.take_source()?;
        let dates = self.dates.clone();
        let read_bound = |node: Node| -> Result<Literal> {
            if node.is_string() {
                let literal = dates.read_literal(node)?;
                // The field's declared format, which is unknown here, may apply.
                if literal.default_format_zone.is_some() {
                    return Ok(literal.into_bound_of(&source.field));
                }
            }
            // A JSON number is an epoch number, whatever the format.
            let is_formatted = node.is_string() && dates.read_time_range(node).is_ok();
            let mut bound_dates = dates.clone();
            bound_dates.format.take_if(|_| !is_formatted);
            let range = bound_dates.read_time_range(node)?;
            let literal = bound_dates.read_literal(node)?.into_bound_of(&source.field);
            Ok(Literal::from_timestamp(literal.time_range.unwrap_or(range).start))
        };
        let histogram = DateHistogramAggregation {
            source: source.clone(),
            rounding: self.take_date_rounding()?,
            min_doc_count: self.object.take_integer("min_doc_count")?.unwrap_or(0),
            extended_bounds: Box::new(self.take_bounds("extended_bounds", read_bound)?),
            hard_bounds: Box::new(self.take_bounds("hard_bounds", read_bound)?),
            order: self.take_bucket_order()?,
        };
        Ok((
            AggregationKind::DateHistogram(histogram),
            Layout::Histogram { is_keyed: self.object.take_flag("keyed")? },
        ))
    }

    fn take_date_rounding(&mut self) -> Result<DateRounding> {
        let read_fixed = |node: Node| match read_duration(node)?.as_millis() as i64 {
            0 => Err(node.create_invalid_error("the interval must be at least 1ms")),
            milliseconds => Ok(Interval::Fixed(milliseconds)),
        };
        let read_calendar = |node| read_calendar_unit(node).map(Interval::Calendar);
        let interval =
            match ["fixed_interval", "calendar_interval", "interval"].map(|key| self.object.take_node(key)) {
                [Some(node), None, None] => read_fixed(node)?,
                [None, Some(node), None] => read_calendar(node)?,
                [None, None, Some(node)] => read_calendar(node).or_else(|_| read_fixed(node))?,
                _ => {
                    return Err(self.object.node.create_invalid_error(
                        "exactly one of [fixed_interval] and [calendar_interval] is required",
                    ));
                }
            };
        let offset_milliseconds = self.object.take_value("offset", read_offset)?.unwrap_or(0);
        Ok(DateRounding { interval, time_zone: self.dates.get_zone_id(), offset_milliseconds })
    }

    fn take_bounds<T>(
        &mut self,
        key: &str,
        read_bound: impl Fn(Node) -> Result<T>,
    ) -> Result<HistogramBounds<T>> {
        let Some(node) = self.object.take_node(key) else { return Ok(HistogramBounds::default()) };
        node.read_object_with(|object| {
            Ok(HistogramBounds {
                min: object.take_value("min", &read_bound)?,
                max: object.take_value("max", &read_bound)?,
            })
        })
    }

    fn take_numeric_bounds(&mut self, key: &str) -> Result<HistogramBounds<f64>> {
        let bounds = self.take_bounds(key, |node| node.read_float())?;
        if bounds.max.is_some() && bounds.min > bounds.max {
            return Err(self
                .object
                .node
                .create_invalid_error(format_args!("[{key}.min] cannot be greater than [{key}.max]")));
        }
        Ok(bounds)
    }

    pub(super) fn read_histogram(&mut self) -> Result<ParsedAggregation> {
        let histogram = HistogramAggregation {
            source: self.take_scripted_source()?,
            interval: self.take_numeric_interval()?,
            offset: self.object.take_value("offset", Node::read_float)?.unwrap_or(0.0),
            min_doc_count: self.object.take_integer("min_doc_count")?.unwrap_or(0),
            extended_bounds: self.take_numeric_bounds("extended_bounds")?,
            hard_bounds: self.take_numeric_bounds("hard_bounds")?,
            order: self.take_bucket_order()?,
        };
        Ok((
            AggregationKind::Histogram(histogram),
            Layout::Histogram { is_keyed: self.object.take_flag("keyed")? },
        ))
    }

    fn take_numeric_interval(&mut self) -> Result<f64> {
        let node = self.object.require_node("interval")?;
        let interval = node.read_float()?;
        if interval <= 0.0 {
            return Err(node.create_invalid_error(format_args!(
                "[interval] must be greater than 0, found [{interval}]"
            )));
        }
        Ok(interval)
    }

    pub(super) fn read_filters(&mut self) -> Result<ParsedAggregation> {
        let node = self.object.take_node("filters").filter(|node| !node.is_disabled());
        let node = node.ok_or_else(|| self.object.node.create_invalid_error("[filters] cannot be empty"))?;
        let other_key = self.object.take_value("other_bucket_key", Node::read_text)?;
        let has_other_bucket =
            self.object.take_value("other_bucket", Node::read_boolean)?.unwrap_or(other_key.is_some());
        let is_keyed =
            self.object.take_value("keyed", Node::read_boolean)?.unwrap_or(true) && !node.is_array();
        let mut names = Vec::new();
        let filters = if node.is_array() {
            node.read_list(|filter| self.parser.read_query(filter, self.depth))?
        } else {
            let mut members = node.read_members()?;
            members.sort_unstable_by_key(|&(name, _)| name);
            names.extend(members.iter().map(|&(name, _)| name.to_owned()));
            names.push(other_key.unwrap_or("_other_").to_owned());
            members
                .into_iter()
                .map(|(_, filter)| self.parser.read_query(filter, self.depth))
                .collect::<Result<_>>()?
        };
        Ok((AggregationKind::Filters { filters, has_other_bucket }, Layout::Filters { is_keyed, names }))
    }

    pub(super) fn read_composite(&mut self) -> Result<ParsedAggregation> {
        let node = self.object.require_node("sources")?;
        let mut after = self.object.take_value("after", Node::read_object)?;
        let (mut sources, mut after_values) = (Vec::new(), Vec::new());
        let mut formats: Vec<(String, ValueFormat)> = Vec::new();
        for element in node.iterate_elements() {
            self.parser.count_clauses(1)?;
            let (name, definition) = element.read_object()?.take_only_member("source name")?;
            if formats.iter().any(|(other, _)| other == name) {
                return Err(element.create_invalid_error(format_args!(
                    "Composite source names must be unique, found duplicates: [{name}]"
                )));
            }
            let (type_name, body) = definition.read_object()?.take_only_member("source type")?;
            body.read_object_with(|object| {
                let mut reader = AggregationReader::new(self.parser, object, name, self.depth);
                sources.push(reader.read_composite_source(type_name)?);
                if let Some(after) = &mut after {
                    after_values.push(reader.dates.read_cursor_literal(after.require_nullable_node(name)?)?);
                }
                formats.push((name.to_owned(), reader.value_format));
                Ok(())
            })?;
        }
        if sources.is_empty() {
            return Err(node.create_invalid_error("Composite [sources] cannot be null or empty"));
        }
        let exact_element = after.as_mut().and_then(|after| after.take_node(EXACT_MEMBER));
        let exact_after = exact_element.map(|node| read_exact_values(node, &after_values)).transpose()?;
        let layout = Layout::Composite { sources: formats, definitions: sources.clone() };
        let composite = CompositeAggregation {
            sources,
            exact_after: exact_after.unwrap_or_default(),
            size: self.object.take_value("size", Node::read_positive_integer)?.unwrap_or(10),
            after: after.map(|after| after.refuse_remaining().map(|()| after_values)).transpose()?,
        };
        Ok((AggregationKind::Composite(composite), layout))
    }

    fn read_composite_source(&mut self, type_name: &str) -> Result<CompositeSource> {
        if let Some(node) = self.object.take_node("missing") {
            return Err(
                node.create_unsupported_error("[missing] in a composite source, which has [missing_bucket],")
            );
        }
        let field = self.take_source()?.field;
        let kind = match type_name {
            "terms" => CompositeSourceKind::Terms,
            "histogram" => CompositeSourceKind::Histogram { interval: self.take_numeric_interval()? },
            "date_histogram" => CompositeSourceKind::DateHistogram(self.take_date_rounding()?),
            _ => {
                return Err(self
                    .object
                    .node
                    .create_unsupported_error(format_args!("the composite source [{type_name}]")));
            }
        };
        let order = self.object.take_value("order", read_order)?.unwrap_or_default();
        let is_ascending = order == SortOrder::Ascending;
        let missing_order = self
            .object
            .take_choice("missing_order", &[("first", true), ("last", false), ("default", is_ascending)])?;
        Ok(CompositeSource {
            field,
            kind,
            order,
            has_missing_bucket: self.object.take_flag("missing_bucket")?,
            is_missing_first: missing_order.unwrap_or(is_ascending),
        })
    }
}

fn read_term_filter(node: Node, dates: &DateOptions) -> Result<TermFilter> {
    if node.is_array() {
        return node.read_list(|value| dates.read_literal(value)).map(TermFilter::Values);
    }
    if !node.is_object() {
        node.locate_error(crate::query::check_regexp_length(node.read_text()?))?;
        return node.read_string().map(TermFilter::Regexp);
    }
    node.read_object_with(|object| {
        let index = object.require_node("partition")?.read_integer()?;
        let count = object.require_node("num_partitions")?.read_integer()?;
        if index >= count {
            return Err(node.create_invalid_error("[partition] must be less than [num_partitions]"));
        }
        Ok(TermFilter::Partition { index, count })
    })
}

pub(super) fn read_calendar_unit(node: Node) -> Result<CalendarUnit> {
    Ok(match node.read_text()? {
        "second" | "1s" => CalendarUnit::Second,
        "minute" | "1m" => CalendarUnit::Minute,
        "hour" | "1h" => CalendarUnit::Hour,
        "day" | "1d" => CalendarUnit::Day,
        "week" | "1w" => CalendarUnit::Week,
        "month" | "1M" => CalendarUnit::Month,
        "quarter" | "1q" => CalendarUnit::Quarter,
        "year" | "1y" => CalendarUnit::Year,
        _ => return Err(node.create_type_error("one calendar unit, such as [1d] or [month]")),
    })
}

/// Reads milliseconds, or a signed time value such as `-6h`.
fn read_offset(node: Node) -> Result<i64> {
    let text = node.read_text()?;
    let magnitude = text.strip_prefix(['+', '-']).unwrap_or(text);
    let unit = if magnitude.ends_with(|last: char| last.is_ascii_digit()) { "ms" } else { "" };
    let milliseconds = node.locate_error(parse_duration(&format!("{magnitude}{unit}")))?.as_millis() as i64;
    Ok(if text.starts_with('-') { -milliseconds } else { milliseconds })
}
