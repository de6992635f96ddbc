//! The aggregation tree. Parsing yields two parallel trees: the request, and the format of its response.

mod analysis;
mod buckets;
mod metrics;
mod pipelines;
mod ranges;
mod script;

use dunlin_core::Result;
use dunlin_query::{Aggregation, AggregationKind, Metric, RangeType, ValueSource, ValueTransform};

pub(crate) use self::ranges::NamedRange;
use self::script::Script;
use crate::hit_options::HitOptions;
use crate::json::{JsonWriter, Node, ObjectReader};
use crate::literal::DateOptions;
use crate::query::{QueryParser, check_depth};
use crate::value_format::ValueFormat;

#[derive(Clone, Debug)]
pub(crate) struct AggregationFormat {
    pub name: String,
    /// The aggregation's type, as the request names it.
    pub type_name: String,
    /// The JSON of `meta`, or nothing.
    pub metadata: Vec<u8>,
    pub value_format: ValueFormat,
    pub layout: Layout,
    pub children: Vec<AggregationFormat>,
}

/// What a result alone does not say about its JSON.
#[derive(Clone, Debug)]
pub(crate) enum Layout {
    Plain,
    /// An integer value.
    Count,
    Terms {
        shows_count_error: bool,
    },
    RareTerms,
    Categories,
    MultiTerms {
        shows_count_error: bool,
        sources: Vec<ValueFormat>,
    },
    Histogram {
        is_keyed: bool,
    },
    Ranges {
        range_type: RangeType,
        is_keyed: bool,
        ranges: Vec<NamedRange>,
    },
    /// Anonymous filters have no names.
    Filters {
        is_keyed: bool,
        names: Vec<String>,
    },
    Composite {
        /// Parallel to `sources`.
        definitions: Vec<dunlin_query::CompositeSource>,
        sources: Vec<(String, ValueFormat)>,
    },
    ExtendedStats {
        sigma: f64,
    },
    Percentiles {
        is_keyed: bool,
        is_hdr: bool,
        keys: Vec<f64>,
    },
    /// `min_bucket` and `max_bucket` show the keys of the aggregation that `path` names.
    BucketKeys {
        path: String,
    },
    TopHits(Box<HitOptions>),
    TopMetrics {
        sort_formats: Vec<ValueFormat>,
        metric_formats: Vec<ValueFormat>,
    },
}

impl AggregationFormat {
    pub fn needs_source(&self) -> bool {
        matches!(&self.layout, Layout::TopHits(options) if options.needs_source())
            || self.children.iter().any(Self::needs_source)
    }

    pub fn collect_hit_field_patterns(&self, patterns: &mut Vec<String>) {
        if let Layout::TopHits(options) = &self.layout {
            patterns.extend(options.list_field_patterns());
        }
        self.children.iter().for_each(|child| child.collect_hit_field_patterns(patterns));
    }
}

/// Reads the body of one aggregation.
struct AggregationReader<'a, 'json> {
    parser: &'a QueryParser,
    object: &'a mut ObjectReader<'json>,
    name: &'a str,
    depth: usize,
    /// Set by [`Self::take_source`], as is `dates`.
    value_format: ValueFormat,
    dates: DateOptions,
}

type ParsedAggregation = (AggregationKind, Layout);

/// Reads `aggs` or `aggregations`.
pub(crate) fn take_aggregations(
    parser: &QueryParser,
    object: &mut ObjectReader,
    depth: usize,
) -> Result<(Vec<Aggregation>, Vec<AggregationFormat>)> {
    let Some(node) = object.take_node("aggs").or_else(|| object.take_node("aggregations")) else {
        return Ok(Default::default());
    };
    check_depth(depth)?;
    node.read_members()?
        .into_iter()
        .map(|(name, definition)| read_aggregation(parser, name, definition, depth))
        .collect()
}

fn read_aggregation(
    parser: &QueryParser,
    name: &str,
    definition: Node,
    depth: usize,
) -> Result<(Aggregation, AggregationFormat)> {
    parser.count_clauses(1)?;
    if name.is_empty() || name.contains(['[', ']', '>']) {
        return Err(definition.create_invalid_error(format_args!(
            "Invalid aggregation name [{name}]: it must not be empty or contain '[', ']' or '>'"
        )));
    }
    let mut object = definition.read_object()?;
    let mut metadata = Vec::new();
    if let Some(node) = object.take_node("meta") {
        node.read_members()?;
        JsonWriter { output: &mut metadata }.write_tree(node.value);
    }
    let (children, child_formats) = take_aggregations(parser, &mut object, depth + 1)?;
    let (type_name, body) = object.take_only_member("aggregation type")?;
    let ((kind, layout), value_format) = read_body(parser, name, type_name, body, depth)?;
    let format = AggregationFormat {
        name: name.to_owned(),
        type_name: type_name.to_owned(),
        metadata,
        value_format,
        layout,
        children: child_formats,
    };
    Ok((Aggregation { name: name.to_owned(), kind, children }, format))
}

fn read_body(
    parser: &QueryParser,
    name: &str,
    type_name: &str,
    body: Node,
    depth: usize,
) -> Result<(ParsedAggregation, ValueFormat)> {
    if type_name == "filter" {
        return Ok((
            (AggregationKind::Filter(parser.read_query(body, depth)?), Layout::Plain),
            ValueFormat::new(""),
        ));
    }
    body.read_object_with(|object| {
        let mut reader = AggregationReader::new(parser, object, name, depth);
        let aggregation = match type_name {
            "terms" => reader.read_terms(),
            "multi_terms" => reader.read_multi_terms(),
            "rare_terms" => reader.read_rare_terms(),
            "significant_terms" => reader.read_significant_terms(),
            "categorize_text" => reader.read_categorize_text(),
            "auto_date_histogram" => reader.read_auto_date_histogram(),
            "date_histogram" => reader.read_date_histogram(),
            "histogram" => reader.read_histogram(),
            "filters" => reader.read_filters(),
            "composite" => reader.read_composite(),
            "missing" => Ok((AggregationKind::Missing(reader.take_source()?), Layout::Plain)),
            "range" => reader.read_ranges(RangeType::Number),
            "date_range" => reader.read_ranges(RangeType::Date),
            "ip_range" => reader.read_ranges(RangeType::Ip),
            "cardinality" => reader.read_cardinality(),
            "percentiles" => reader.read_percentiles(),
            "percentile_ranks" => reader.read_percentile_ranks(),
            "top_hits" => reader.read_top_hits(),
            "top_metrics" => reader.read_top_metrics(),
            "rate" => reader.read_rate(),
            _ => match reader.take_metric(type_name)? {
                Some((metric, layout)) => {
                    let source = if metric == Metric::ValueCount {
                        reader.take_source()?
                    } else {
                        reader.take_scripted_source()?
                    };
                    Ok((AggregationKind::Metric { source, metric }, layout))
                }
                None => reader.read_pipeline(type_name),
            },
        }?;
        Ok((aggregation, reader.value_format))
    })
}

impl<'a, 'json> AggregationReader<'a, 'json> {
    fn new(
        parser: &'a QueryParser,
        object: &'a mut ObjectReader<'json>,
        name: &'a str,
        depth: usize,
    ) -> Self {
        Self { parser, object, name, depth, value_format: ValueFormat::new(""), dates: parser.dates.clone() }
    }

    /// Reads `field`, `missing`, `format` and `time_zone`.
    fn take_source(&mut self) -> Result<ValueSource> {
        self.object.refuse_enabled(&["script"])?;
        // The type of an undeclared field follows from its values and from `missing`, which gives no date.
        if let Some(node) = self.object.take_node("value_type")
            && node.read_text()? == "date"
            && self.object.has_key("missing")
        {
            return Err(node.create_unsupported_error("[value_type: date] with [missing]"));
        }
        let field = self.object.take_value("field", Node::read_string)?.ok_or_else(|| {
            self.object
                .node
                .create_invalid_error("Required one of fields [field, script], but none were specified")
        })?;
        (self.value_format, self.dates) = ValueFormat::take_from(&field, self.object, &self.dates)?;
        // A date in `missing` is in the requested format or in the default one.
        let missing = self.object.take_value("missing", |node| {
            let literal = self.dates.read_literal(node)?;
            if literal.time_range.is_some() { Ok(literal) } else { self.parser.dates.read_literal(node) }
        })?;
        Ok(ValueSource { field, missing, transform: None })
    }

    /// As [`Self::take_source`] for numbers, with a `script` on `_value`.
    fn take_scripted_source(&mut self) -> Result<ValueSource> {
        if !self.object.has_key("field") {
            return self.take_source();
        }
        let script =
            self.object.take_node("script").filter(|node| node.is_object() || node.read_text() != Ok(""));
        let parse_script = |node| Script::read_from(node)?.parse_expression(&["_value".to_owned()]);
        let transform =
            script.map(parse_script).transpose()?.map(|script| ValueTransform::Script(script.into()));
        Ok(ValueSource { transform, ..self.take_source()? })
    }
}
