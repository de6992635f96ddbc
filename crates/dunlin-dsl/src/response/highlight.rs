//! The `highlight` of a hit: fragments of its values, with tags around what the query matched.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;

use dunlin_core::{Result, matches_wildcard};
use dunlin_query::{Highlighter, Query, SearchPlan, SearchRequest};

use super::source_walk::{FieldLister, PathCache, PathField};
use crate::hit_options::HighlightRequest;
use crate::json::{JsonWriter, visit_scalars};

/// The matches that are marked in one hit.
const MAX_MATCH_COUNT: usize = 10_000;

struct Selection<'a> {
    field: PathField,
    request: &'a HighlightRequest,
    highlighter: Highlighter<'a>,
}

struct Fragment<'a> {
    selection: Rc<Selection<'a>>,
    text: String,
    has_match: bool,
}

pub(super) struct HighlightWriter<'a> {
    requests: &'a [CompiledHighlight<'a>],
    fields: FieldLister<'a>,
    selections: PathCache<Rc<Selection<'a>>>,
}

pub(super) type CompiledHighlight<'a> = (&'a HighlightRequest, Rc<SearchPlan>);

/// Compiles each request's query, or the search's `query`, for an index with `mapping`.
pub(super) fn compile_highlights<'a>(
    requests: &'a [HighlightRequest],
    query: &Query,
    schema: dunlin_query::BoundSchema,
) -> Result<Vec<CompiledHighlight<'a>>> {
    let mut compiled: Vec<CompiledHighlight> = Vec::new();
    for request in requests {
        let plan = match compiled.last() {
            Some((previous, plan))
                if previous.query.as_ref().map(Arc::as_ptr) == request.query.as_ref().map(Arc::as_ptr) =>
            {
                plan.clone()
            }
            _ => {
                let query = request.query.as_deref().unwrap_or(query).clone();
                Rc::new(SearchPlan::compile(
                    &SearchRequest { query, size: 0, ..SearchRequest::default() },
                    schema,
                )?)
            }
        };
        compiled.push((request, plan));
    }
    Ok(compiled)
}

impl<'a> HighlightWriter<'a> {
    pub fn new(requests: &'a [CompiledHighlight<'a>], fields: FieldLister<'a>) -> Self {
        Self { requests, fields, selections: PathCache::new() }
    }

    pub fn write_highlights(&mut self, json: &mut JsonWriter, source: &[u8]) -> Result<()> {
        let (mut fragments, mut match_budget) = (Vec::new(), MAX_MATCH_COUNT);
        visit_scalars(source, |path, scalar| {
            let select_field = |field: PathField| {
                let (request, plan) = self
                    .requests
                    .iter()
                    .rfind(|(request, _)| matches_wildcard(&request.pattern, &field.name))?;
                let highlighter = plan.create_highlighter(path, &field.name, request.requires_field_match);
                Some(Rc::new(Selection { field, request, highlighter }))
            };
            let create_selections =
                || self.fields.list_fields(path).into_iter().filter_map(select_field).collect();
            self.selections.visit_entries(path, create_selections, |selection| {
                if (scalar.is_string || selection.field.conversion.is_some())
                    && selection.field.accepts_value(scalar)
                {
                    let mut matches = selection.highlighter.find_matches(scalar.text);
                    matches.truncate(match_budget);
                    match_budget -= matches.len();
                    collect_fragments(selection, scalar.text, &matches, &mut fragments);
                }
            });
        })?;
        if fragments.is_empty() {
            return Ok(());
        }
        fragments.sort_by(|left, right| {
            (&left.selection.field.name, !left.has_match)
                .cmp(&(&right.selection.field.name, !right.has_match))
        });
        json.write_raw(r#","highlight":{"#);
        for fragments in fragments.chunk_by(|left, right| Rc::ptr_eq(&left.selection, &right.selection)) {
            let Selection { field, request, .. } = &*fragments[0].selection;
            let limit = if request.fragment_count == 0 { usize::MAX } else { request.fragment_count };
            let count = fragments.partition_point(|fragment| fragment.has_match).clamp(1, limit);
            json.write_key(&field.name)
                .write_strings(fragments[..count].iter().map(|fragment| &fragment.text));
        }
        json.write_raw("}");
        Ok(())
    }
}

fn collect_fragments<'a>(
    selection: &Rc<Selection<'a>>,
    text: &str,
    matches: &[Range<usize>],
    fragments: &mut Vec<Fragment<'a>>,
) {
    let request = selection.request;

    let mut add_fragment = |range, matches: &[Range<usize>]| {
        fragments.push(Fragment {
            selection: selection.clone(),
            text: insert_tags(request, text, range, matches),
            has_match: !matches.is_empty(),
        });
    };
    if matches.is_empty() && request.no_match_size > 0 && !text.is_empty() {
        add_fragment(0..find_word_end(text, request.no_match_size), &[]);
    }
    let (mut remaining, mut previous_end) = (matches, 0);
    for _ in 0..request.fragment_count.max(1) {
        let Some(first) = remaining.first() else { break };
        let size = if request.fragment_count == 0 { usize::MAX } else { request.fragment_size };
        // The fragment is centred on its first match, as far as the ends of the text allow.
        let start = first
            .start
            .saturating_sub(size.saturating_sub(first.len()) / 2)
            .min(text.len().saturating_sub(size));
        let start = find_word_start(text, start.max(previous_end), first.start);
        let end = find_word_end(text, start.saturating_add(size).max(first.end));
        let (included, rest) =
            remaining.split_at(remaining.partition_point(|range| range.start < end).max(1));
        previous_end = included.last().map_or(end, |last| last.end.max(end));
        add_fragment(start..previous_end, included);
        remaining = rest;
    }
}

/// The first start of a word from `offset` on, or `limit` if there is none before it.
fn find_word_start(text: &str, offset: usize, limit: usize) -> usize {
    if offset == 0 {
        return 0;
    }
    let space = text
        .as_bytes()
        .get(offset - 1..limit)
        .and_then(|bytes| bytes.iter().position(u8::is_ascii_whitespace));
    space.map_or(limit, |distance| offset + distance)
}

/// The first end of a word from `offset` on. Text without spaces is cut at a character boundary.
fn find_word_end(text: &str, offset: usize) -> usize {
    const MAX_WORD_BYTES: usize = 64;
    let offset = text.ceil_char_boundary(offset);
    let window = &text[offset..text.ceil_char_boundary(offset + MAX_WORD_BYTES)];
    offset + window.find(char::is_whitespace).unwrap_or(window.len())
}

/// `matches` are ascending, disjoint and within `range`.
fn insert_tags(
    request: &HighlightRequest,
    text: &str,
    range: Range<usize>,
    matches: &[Range<usize>],
) -> String {
    let mut fragment = String::with_capacity(
        range.len() + matches.len() * (request.opening_tag.len() + request.closing_tag.len()),
    );
    let mut start = range.start;
    let mut append_until = |end, tag: &str| {
        let part = text.get(start..end).unwrap_or_default();
        if request.escapes_html {
            part.chars().for_each(|character| append_html(&mut fragment, character));
        } else {
            fragment.push_str(part);
        }
        fragment.push_str(tag);
        start = end;
    };
    for matched in matches {
        append_until(matched.start, &request.opening_tag);
        append_until(matched.end, &request.closing_tag);
    }
    append_until(range.end, "");
    fragment
}

fn append_html(output: &mut String, character: char) {
    output.push_str(match character {
        '"' => "&quot;",
        '&' => "&amp;",
        '<' => "&lt;",
        '>' => "&gt;",
        '\'' => "&#x27;",
        '/' => "&#x2F;",
        _ => return output.push(character),
    });
}
