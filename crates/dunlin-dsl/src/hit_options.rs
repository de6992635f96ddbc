//! What each hit shows: `_source`, `fields`, `docvalue_fields`, `stored_fields`, `highlight` and metadata.

use std::sync::Arc;

use dunlin_core::{Result, format_error};
use dunlin_date::DateFormat;
use dunlin_query::{Query, SortKey};

use crate::json::{Node, ObjectReader};
use crate::query::QueryParser;
use crate::source_filter::SourceFilter;
use crate::value_format::ValueFormat;

const MAX_DOC_VALUE_FIELD_COUNT: usize = 100;

#[derive(Clone, Debug, Default)]
pub(crate) struct HitOptions {
    pub source: SourceFilter,
    /// `stored_fields: "_none_"`.
    pub omits_id: bool,
    pub has_version: bool,
    pub has_sequence_number: bool,
    pub fields: Vec<FieldRequest>,
    /// The `field` of `collapse`. A pattern in `fields` that selects it returns the same values as its name.
    pub collapse_field: Option<String>,
    pub highlights: Vec<HighlightRequest>,
    /// At most one for each sort key.
    pub sort_formats: Vec<Option<DateFormat>>,
    /// The key of each sort value.
    pub sort_keys: Vec<SortKey>,
    /// The sort values are those of the search, and can be passed to `search_after`.
    pub has_cursors: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum FieldOrigin {
    Fields,
    DocValueFields,
    StoredFields,
}

#[derive(Clone, Debug)]
pub(crate) struct FieldRequest {
    /// Its `field` is the requested pattern.
    pub format: ValueFormat,
    pub origin: FieldOrigin,
}

#[derive(Clone, Debug)]
pub(crate) struct HighlightRequest {
    pub pattern: String,
    /// Replaces the search's query.
    pub query: Option<Arc<Query>>,
    pub opening_tag: String,
    pub closing_tag: String,
    pub fragment_size: usize,
    /// 0 highlights each value as a whole.
    pub fragment_count: usize,
    pub no_match_size: usize,
    pub requires_field_match: bool,
    pub escapes_html: bool,
}

impl HitOptions {
    /// `url_source` is the filter of the URL parameters, which overrides the body's.
    pub fn take_from(
        parser: &QueryParser,
        object: &mut ObjectReader,
        url_source: Option<SourceFilter>,
    ) -> Result<Self> {
        let mut source = url_source.or(object.take_value("_source", SourceFilter::read_from)?);
        let mut options = Self {
            has_version: object.take_flag("version")?,
            has_sequence_number: object.take_flag("seq_no_primary_term")?,
            highlights: object
                .take_value("highlight", |node| read_highlight(parser, node))?
                .unwrap_or_default(),
            ..Self::default()
        };
        if let Some(names) = object.take_value("stored_fields", Node::read_strings)? {
            options.omits_id = names.iter().any(|name| name == "_none_");
            if options.omits_id && source.as_ref().is_some_and(SourceFilter::is_enabled) {
                return Err(format_error!(
                    InvalidArgument,
                    "[stored_fields] cannot be disabled if [_source] is requested"
                ));
            }
            if !names.iter().any(|name| name == "_source") {
                source.get_or_insert(SourceFilter::DISABLED);
            }
            let names = names.iter().filter(|name| !name.starts_with('_') && !name.contains('*'));
            options.fields.extend(names.map(|name| FieldRequest {
                format: ValueFormat::new(name),
                origin: FieldOrigin::StoredFields,
            }));
        }
        for (key, origin) in
            [("docvalue_fields", FieldOrigin::DocValueFields), ("fields", FieldOrigin::Fields)]
        {
            let formats =
                object.take_value(key, |node| node.read_list(read_field_request))?.unwrap_or_default();
            options.fields.extend(formats.into_iter().map(|format| FieldRequest { format, origin }));
        }
        parser.count_clauses(options.fields.len())?;
        // These may select a field repeatedly, and each repetition adds its values to every hit.
        let count = options.fields.iter().filter(|request| request.origin != FieldOrigin::Fields).count();
        if count > MAX_DOC_VALUE_FIELD_COUNT {
            return Err(format_error!(
                LimitExceeded,
                "[docvalue_fields] and [stored_fields] have {count} entries, more than the limit of {MAX_DOC_VALUE_FIELD_COUNT}"
            ));
        }
        options.source = source.unwrap_or_default();
        Ok(options)
    }

    pub fn needs_source(&self) -> bool {
        self.source.is_enabled() || !self.highlights.is_empty() || self.reads_fields_from_source()
    }

    pub fn list_field_patterns(&self) -> impl Iterator<Item = String> {
        let highlights = self.highlights.iter().map(|highlight| &highlight.pattern);
        self.fields.iter().map(|field| &field.format.field).chain(highlights).cloned()
    }

    /// Also for `@timestamp`, which a mapping may declare as an alias of another field.
    pub fn reads_fields_from_source(&self) -> bool {
        !self.fields.is_empty()
    }
}

fn read_field_request(node: Node) -> Result<ValueFormat> {
    if !node.is_object() {
        return Ok(ValueFormat::new(node.read_text()?));
    }
    node.read_object_with(|object| {
        // Every field is mapped, at least dynamically.
        object.ignore_keys(&["include_unmapped"]);
        ValueFormat::new(object.require_node("field")?.read_text()?).take_pattern(object)
    })
}

fn read_highlight(parser: &QueryParser, node: Node) -> Result<Vec<HighlightRequest>> {
    node.read_object_with(|object| {
        let defaults = HighlightRequest {
            pattern: String::new(),
            query: None,
            opening_tag: "<em>".into(),
            closing_tag: "</em>".into(),
            fragment_size: 100,
            fragment_count: 5,
            no_match_size: 0,
            requires_field_match: true,
            escapes_html: false,
        };

        let defaults = defaults.take_overrides(parser, object)?;

        let mut requests = Vec::new();
        for element in object.take_node("fields").into_iter().flat_map(Node::iterate_elements) {
            for (pattern, options) in element.read_members()? {
                parser.count_clauses(1)?;
                let request = HighlightRequest { pattern: pattern.to_owned(), ..defaults.clone() };
                requests.push(options.read_object_with(|object| request.take_overrides(parser, object))?);
            }
        }
        Ok(requests)
    })
}

impl HighlightRequest {
    fn take_overrides(mut self, parser: &QueryParser, object: &mut ObjectReader) -> Result<Self> {
        const MAX_TAG_BYTES: usize = 256;
        // These choose and tune Lucene's highlighters. There is one highlighter, as docs/search.md describes.
        object.ignore_keys(&[
            "type",
            "fragmenter",
            "boundary_scanner",
            "boundary_scanner_locale",
            "boundary_chars",
            "boundary_max_scan",
            "force_source",
            "phrase_limit",
            "max_analyzed_offset",
            "max_analyzer_offset",
        ]);
        object.take_choice("order", &[("none", ())])?;
        if object.take_choice("tags_schema", &[("default", false), ("styled", true)])? == Some(true) {
            self.opening_tag = r#"<em class="hlt1">"#.into();
        }
        for (key, tag) in [("pre_tags", &mut self.opening_tag), ("post_tags", &mut self.closing_tag)] {
            if let Some(node) = object.take_node(key).and_then(|tags| tags.iterate_elements().next()) {
                *tag = node.read_string()?;
                if tag.len() > MAX_TAG_BYTES {
                    return Err(node.create_invalid_error(format_args!(
                        "a tag is longer than the limit of {MAX_TAG_BYTES} bytes"
                    )));
                }
            }
        }
        // A negative or zero size turns fragmentation off.
        if let Some(size) = object.take_integer::<i64>("fragment_size")? {
            self.fragment_size = if size > 0 { size as usize } else { usize::MAX };
        }
        self.fragment_count = object.take_integer("number_of_fragments")?.unwrap_or(self.fragment_count);
        self.no_match_size = object.take_integer("no_match_size")?.unwrap_or(self.no_match_size);
        self.requires_field_match = object
            .take_value("require_field_match", Node::read_boolean)?
            .unwrap_or(self.requires_field_match);
        self.escapes_html = object
            .take_choice("encoder", &[("default", false), ("html", true)])?
            .unwrap_or(self.escapes_html);
        self.query = object
            .take_value("highlight_query", |node| parser.read_query(node, 0).map(Arc::new))?
            .or(self.query);
        Ok(self)
    }
}
