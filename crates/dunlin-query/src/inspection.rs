//! Establishes which undeclared fields of a search are [mixed](crate::plan::mixed) or absent.
//!
//! Invariant: the answer depends only on the live rows in the query's time range. Footers also describe deleted rows and
//! rows outside that range, and a search that stops early reads only some of them. So footers only rule a path out, once
//! all of them have been read, and the rows decide about the remaining paths.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{RequestKind, SearchRequest, SearchResult, ValueKinds};

/// How a request's meaning depends on the values at one path, and what segments have reported about them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InspectedPath {
    /// The path is a pattern, and each path that it selects is a candidate. Its `affects_scalars` is for the text
    /// fields among them, and its `affects_strings` for the keywords.
    pub(crate) is_pattern: bool,
    /// If the field is mixed, the request reads its strings differently.
    pub(crate) affects_strings: bool,
    /// If the field is mixed, the request reads its plain numbers and booleans differently.
    pub(crate) affects_scalars: bool,
    /// If the field has words, the request reads its dates as strings.
    pub(crate) affects_dates: bool,
    /// An index declares the field as a number or a boolean, so each of its values there counts as a plain one.
    pub(crate) is_declared_scalar: bool,
    /// A live row has a string that is no placeholder, number, boolean or date. Set only by [`RequestKind::InspectRows`].
    pub(crate) has_words: bool,
    /// The name of a `name:value` clause, which is text if the field is absent.
    pub(crate) is_ambiguous: bool,
    /// The request has a quoted number for this field, which counts as one of its strings.
    pub(crate) has_quoted_literal: bool,
    /// The request has a cursor or a `missing` that spells both a number and a date in the format of the field's template.
    pub(crate) has_numeric_date_literal: bool,
    /// The request is invalid if the field has dates, and no word or number. Implies `affects_dates`.
    pub(crate) has_invalid_date_literal: bool,
    /// A live row has a date. Set only by [`RequestKind::InspectRows`], for one of those two kinds of literal.
    pub(crate) has_live_dates: bool,
    /// As `has_live_dates`, for a plain or quoted number.
    pub(crate) has_live_numbers: bool,
    /// `kinds.has_dates` must be exact also beside other strings.
    pub(crate) needs_dates: bool,
    /// Exact after [`RequestKind::InspectRows`], and otherwise a superset for the segments that were read.
    pub(crate) kinds: ValueKinds,
    /// A live row in the time range is known to have a value.
    pub(crate) has_live_values: bool,
}

impl InspectedPath {
    pub(crate) fn merge(&mut self, other: Self) {
        self.is_pattern |= other.is_pattern;
        self.affects_strings |= other.affects_strings;
        self.affects_scalars |= other.affects_scalars;
        self.affects_dates |= other.affects_dates;
        self.is_declared_scalar |= other.is_declared_scalar;
        self.has_words |= other.has_words;
        self.is_ambiguous |= other.is_ambiguous;
        self.has_quoted_literal |= other.has_quoted_literal;
        self.has_numeric_date_literal |= other.has_numeric_date_literal;
        self.has_invalid_date_literal |= other.has_invalid_date_literal;
        self.has_live_dates |= other.has_live_dates;
        self.has_live_numbers |= other.has_live_numbers;
        self.needs_dates |= other.needs_dates;
        self.kinds.merge(other.kinds);
        self.has_live_values |= other.has_live_values;
    }

    fn has_strings(&self) -> bool {
        self.kinds.has_strings || self.has_quoted_literal
    }

    fn is_mixed(&self) -> bool {
        (self.affects_strings || self.affects_scalars) && self.has_strings() && self.kinds.has_scalars()
    }

    fn may_be_absent(&self) -> bool {
        self.is_ambiguous && !self.has_live_values
    }

    /// Whether a segment that the search skipped could change the reading of those that it read.
    fn needs_all_footers(&self) -> bool {
        self.is_pattern
            || self.may_be_absent()
            || self.affects_dates && !self.kinds.has_strings
            || self.has_numeric_date_literal && !self.needs_rows()
            || !self.is_mixed() && (self.affects_scalars || self.affects_strings && self.has_strings())
    }

    fn needs_rows(&self) -> bool {
        self.is_mixed()
            || self.affects_dates && self.kinds.has_strings
            || self.has_numeric_date_literal && (self.kinds.has_strings || self.kinds.has_dates)
            || self.has_invalid_date_literal && self.kinds.has_dates
            || self.may_be_absent() && self.kinds != ValueKinds::default()
    }
}

/// The passes that follow the first pass of a search. They must all run on the same segments.
pub struct FieldInspection<'a> {
    search: &'a SearchRequest,
    paths: BTreeMap<String, InspectedPath>,
    /// By index name and path, from [`RequestKind::InspectRows`]. `has_strings` is set only for a word.
    index_kinds: BTreeMap<String, BTreeMap<String, ValueKinds>>,
    has_all_footers: bool,
    has_rows: bool,
}

impl<'a> FieldInspection<'a> {
    /// Takes what the first pass of `search` has reported out of its `result`.
    pub fn new(search: &'a SearchRequest, result: &mut SearchResult) -> Self {
        let has_all_footers =
            !search.aggregations.is_empty() || result.total.is_some_and(|total| !total.is_lower_bound);
        let paths = std::mem::take(&mut result.inspected_paths);
        Self { search, paths, index_kinds: BTreeMap::new(), has_all_footers, has_rows: false }
    }

    /// Whether the result of the first pass is final.
    pub fn is_result_final(&self) -> bool {
        self.create_pass_request().is_none() && self.create_final_request().is_none()
    }

    /// The next pass, whose result goes to [`Self::apply_result`]. There are at most two.
    pub fn create_pass_request(&self) -> Option<SearchRequest> {
        if !self.has_all_footers && self.paths.values().any(InspectedPath::needs_all_footers) {
            return Some(SearchRequest { kind: RequestKind::InspectFooters, ..self.search.clone() });
        }
        let candidate_paths = self.list_paths(InspectedPath::needs_rows);
        (!self.has_rows && !candidate_paths.is_empty()).then(|| SearchRequest {
            kind: RequestKind::InspectRows,
            candidate_paths,
            ..self.search.clone()
        })
    }

    pub fn apply_result(&mut self, request: &SearchRequest, mut result: SearchResult) {
        for path in &request.candidate_paths {
            self.paths.remove(path);
        }
        self.paths.append(&mut result.inspected_paths);
        self.index_kinds = result.into_index_fields();
        self.has_all_footers = true;
        self.has_rows = request.kind == RequestKind::InspectRows;
    }

    /// After the last pass: the request whose result replaces the first, if the values of a field change its meaning.
    pub fn create_final_request(&self) -> Option<SearchRequest> {
        let (mixed_paths, absent_paths) =
            (self.list_paths(InspectedPath::is_mixed), self.list_paths(InspectedPath::may_be_absent));
        let keyword_paths = self.list_paths(|entry| entry.affects_dates && entry.has_words);
        let date_paths = self.list_paths(|entry| entry.has_live_dates && !entry.has_live_numbers);
        [&mixed_paths, &absent_paths, &keyword_paths, &date_paths].iter().any(|paths| !paths.is_empty()).then(
            || SearchRequest {
                scalar_paths: self
                    .list_paths(|entry| entry.is_mixed() && entry.affects_scalars && !entry.has_words),
                wordless_paths: self.list_wordless_paths(&keyword_paths),
                keyword_paths,
                date_paths,
                mixed_paths,
                absent_paths,
                ..self.search.clone()
            },
        )
    }

    fn list_wordless_paths(&self, keyword_paths: &[String]) -> BTreeMap<String, Vec<String>> {
        let mut paths = BTreeMap::<_, Vec<_>>::new();
        for (index_name, fields) in &self.index_kinds {
            for (path, kinds) in fields {
                if !kinds.has_strings && keyword_paths.binary_search(path).is_ok() {
                    paths.entry(index_name.clone()).or_default().push(path.clone());
                }
            }
        }
        paths
    }

    fn list_paths(&self, is_listed: impl Fn(&InspectedPath) -> bool) -> Vec<String> {
        self.paths.iter().filter(|(_, entry)| is_listed(entry)).map(|(path, _)| path.clone()).collect()
    }
}
