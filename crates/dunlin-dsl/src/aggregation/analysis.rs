//! `categorize_text`, `significant_terms` and `auto_date_histogram`.

use dunlin_core::Result;
use dunlin_query::{
    AggregationKind, AutoDateHistogramAggregation, CalendarUnit, SignificantTermsAggregation,
    TermsAggregation, ValueSource, ValueTransform,
};

use super::{AggregationReader, Layout, ParsedAggregation};
use crate::json::Node;

impl AggregationReader<'_, '_> {
    pub(super) fn read_categorize_text(&mut self) -> Result<ParsedAggregation> {
        // Only equal lists of words share a category.
        if let Some(node) = self.object.take_node("similarity_threshold")
            && node.read_integer::<u32>()? != 100
        {
            return Err(node.create_unsupported_error("a [similarity_threshold] other than 100"));
        }
        let field = self.object.require_node("field")?.read_string()?;
        let source = ValueSource { transform: Some(ValueTransform::Category), ..ValueSource::new(field) };
        let terms = self.take_terms_options(source)?;
        let terms = TermsAggregation { min_doc_count: terms.min_doc_count.max(1), ..terms };
        Ok((AggregationKind::Terms(terms), Layout::Categories))
    }

    pub(super) fn read_significant_terms(&mut self) -> Result<ParsedAggregation> {
        self.object.refuse_enabled(&["order"])?;
        self.object.take_value("jlh", |node| node.read_object_with(|_| Ok(())))?;
        let min_doc_count = self.object.take_integer("min_doc_count")?.unwrap_or(3_u64).max(1);
        let source = self.take_source()?;
        let terms = TermsAggregation { min_doc_count, ..self.take_terms_options(source)? };
        let filter =
            self.object.take_value("background_filter", |node| self.parser.read_query(node, self.depth))?;
        let significance = SignificantTermsAggregation {
            terms: self.take_term_filters(terms)?,
            background_filter: filter.unwrap_or_default(),
            background: Default::default(),
        };
        Ok((AggregationKind::SignificantTerms(significance.into()), Layout::Plain))
    }

    pub(super) fn read_auto_date_histogram(&mut self) -> Result<ParsedAggregation> {
        use CalendarUnit::*;
        let units = [
            ("second", Second),
            ("minute", Minute),
            ("hour", Hour),
            ("day", Day),
            ("month", Month),
            ("year", Year),
        ];
        let histogram = AutoDateHistogramAggregation {
            source: self.take_source()?,
            time_zone: self.dates.get_zone_id(),
            max_bucket_count: self.object.take_value("buckets", Node::read_positive_integer)?.unwrap_or(10),
            unit: self.object.take_choice("minimum_interval", &units)?.unwrap_or(Second),
        };
        Ok((AggregationKind::AutoDateHistogram(histogram), Layout::Histogram { is_keyed: false }))
    }
}
