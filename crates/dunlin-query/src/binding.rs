//! Binds a request to the stored kinds of its indexes, once and before any segment is read.
//!
//! Each index gets a table with only the paths whose types the request depends on, so indexes that read it alike share a
//! table, a plan and cached results, whatever their other fields.
//!
//! Invariant: for each index, the request matches and returns the same with the bound table as with the whole one.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dunlin_core::{HashMap, Result, check_step};
use dunlin_protocol::IndexMetadata;
use dunlin_schema::{
    FieldKinds, FieldType, JsonTypes, Mapping, PathKind, PathRule, UnlistedPaths, ValueKind,
};

use crate::plan::inferred::{InferredType, depends_on_types, get_typing_template, is_scalar_type};
use crate::plan::predicate::DateTokens;
use crate::*;

/// An index is compared with only this many of the latest tables, which keeps binding linear.
const MAX_COMPARED_TABLE_COUNT: usize = 16;

/// What decides how the values of one index are read.
#[derive(Clone, Copy)]
pub struct BoundSchema<'a> {
    pub mapping: &'a Mapping,
    /// With `None`, each value of an undeclared field is read by its own type.
    pub kinds: Option<&'a FieldKinds>,
}

impl<'a> From<&'a Mapping> for BoundSchema<'a> {
    fn from(mapping: &'a Mapping) -> Self {
        Self { mapping, kinds: None }
    }
}

impl<'a> BoundSchema<'a> {
    /// `kinds` is parallel to `indexes`, or empty.
    pub fn from_indexes(
        indexes: &'a [Arc<IndexMetadata>],
        kinds: &'a [Arc<FieldKinds>],
    ) -> impl Iterator<Item = Self> {
        let create_schema = |(position, index): (usize, &'a Arc<IndexMetadata>)| Self {
            mapping: &index.mapping,
            kinds: kinds.get(position).map(Arc::as_ref),
        };
        indexes.iter().enumerate().map(create_schema)
    }

    /// [`Self::from_indexes`] without repetitions.
    pub fn list_distinct(indexes: &'a [Arc<IndexMetadata>], kinds: &'a [Arc<FieldKinds>]) -> Vec<Self> {
        let mut identities = dunlin_core::HashSet::default();
        Self::from_indexes(indexes, kinds).filter(|schema| identities.insert(schema.get_identity())).collect()
    }

    /// Mappings and tables are interned, so their addresses identify them.
    pub fn get_identity(self) -> (usize, usize) {
        (
            std::ptr::from_ref(self.mapping).addr(),
            self.kinds.map_or(0, |kinds| std::ptr::from_ref(kinds).addr()),
        )
    }

    /// `None` for a declared field.
    pub(crate) fn find_kind(self, path: &str) -> Option<PathKind> {
        self.kinds?.find_kind(path).filter(|_| self.is_undeclared(path))
    }

    /// The undeclared paths that have a kind, ascending.
    pub(crate) fn list_kinds(self) -> impl Iterator<Item = (&'a str, PathKind)> {
        self.kinds
            .into_iter()
            .flat_map(FieldKinds::list_paths)
            .filter(move |(path, _)| self.is_undeclared(path))
    }

    fn is_undeclared(self, path: &str) -> bool {
        path != TIMESTAMP_FIELD && !self.mapping.fields.contains_key(path)
    }

    /// Whether an undeclared path without a kind has no values.
    pub(crate) fn has_all_kinds(self) -> bool {
        self.kinds.is_some_and(|kinds| !kinds.is_truncated())
    }
}

/// The paths whose types a request depends on.
#[derive(Default)]
struct PathSelection {
    names: BTreeSet<String>,
    /// Those of `names` whose JSON types matter too.
    exact_names: BTreeSet<String>,
    /// The literal start of each pattern, and whether one of its predicates [`depends_on_types`]. Otherwise the pattern
    /// depends only on the paths whose first value chooses a dynamic template.
    prefixes: BTreeMap<String, bool>,
    /// As the value of the empty prefix, for an index that names its default fields.
    depends_on_default_fields: bool,
    /// A clause without a token, or one under `minimum_should_match`, has a pattern. See [`crate::plan::tokenless`].
    has_tokenless_pattern: bool,
}

type PathKinds<'a> = Vec<(&'a str, PathKind)>;

impl PathSelection {
    fn from_request(request: &SearchRequest) -> Self {
        let mut selection = Self::default();
        request.visit_value_fields(&mut |name| selection.add_name(name));
        let mut add_input = |field: &table::InputField| {
            selection.exact_names.extend(field.depends_on_json_types().then(|| field.name.clone()))
        };
        request.query.visit_computed_fields(&mut add_input);
        for aggregation in &request.aggregations {
            if let AggregationKind::Table(table) = &aggregation.kind {
                table.scan.fields.iter().for_each(&mut add_input);
            }
        }
        request.visit_queries(&mut |query| {
            let has_clause_list = query.has_clause_list();
            query.visit_field_queries(&mut |query| {
                for query in [query].into_iter().chain(&query.create_text_query()) {
                    selection.add_query(query, request.is_deletion, has_clause_list);
                }
            })
        });
        selection
    }

    fn add_name(&mut self, name: &str) {
        // The part after the last period may be the suffix of a multi-field.
        let paths = [name].into_iter().chain(name.rsplit_once('.').map(|(parent, _)| parent));
        self.names.extend(paths.filter(|path| *path != TIMESTAMP_FIELD).map(str::to_owned));
    }

    fn add_query(&mut self, query: &FieldQuery, is_deletion: bool, has_clause_list: bool) {
        let predicate = &query.predicate;
        let depends_on_analysis =
            || has_clause_list || predicate.list_literals().any(|literal| !literal.has_tokens());
        let needs_types = |selects_all| {
            is_deletion
                || depends_on_analysis()
                || depends_on_types(predicate, &DateTokens::from_predicate(predicate), selects_all)
        };
        for field in &query.fields {
            if !field.has_wildcard() {
                self.add_name(&field.pattern);
                continue;
            }
            let prefix = field.pattern.split('*').next().unwrap_or_default();
            let prefix = prefix.rsplit_once('.').map_or(prefix, |(parent, _)| parent);
            *self.prefixes.entry(prefix.to_owned()).or_default() |= needs_types(field.selects_all_fields());
            self.has_tokenless_pattern |= depends_on_analysis();
            self.depends_on_default_fields |= field.selects_default_fields() && needs_types(false);
        }
        if *predicate == Predicate::Exists {
            self.prefixes.extend(query.fields.iter().map(|field| (format!("{}.", field.pattern), true)));
        }
    }

    fn select_named_kinds<'a>(&'a self, schema: BoundSchema) -> PathKinds<'a> {
        self.names.iter().filter_map(|name| Some((name.as_str(), schema.find_kind(name)?))).collect()
    }

    fn select_pattern_kinds<'a>(&self, schema: BoundSchema<'a>) -> Result<PathKinds<'a>> {
        let mut kinds = Vec::new();
        if self.prefixes.is_empty() {
            return Ok(kinds);
        }
        let rules = &schema.mapping.rules;
        let typing_rules: Vec<&PathRule> =
            rules.iter().filter(|rule| get_typing_template(rule).is_some()).collect();
        let selects_all = self.depends_on_default_fields && schema.mapping.get_default_fields().is_some();
        if !selects_all && typing_rules.is_empty() && self.prefixes.values().all(|needs_types| !needs_types) {
            return Ok(kinds);
        }
        for (path, kind) in schema.list_kinds() {
            check_step(self.prefixes.len() + rules.len())?;
            let prefixes = self.prefixes.iter().filter(|(prefix, _)| path.starts_with(*prefix));
            let Some(needs_types) = prefixes.map(|(_, needs_types)| *needs_types).max() else { continue };
            if selects_all || needs_types || typing_rules.iter().any(|rule| rule.selects_path(path)) {
                kinds.push((path, kind));
            }
        }
        Ok(kinds)
    }
}

/// One kind for all those that give `path` the same type as `kind` does.
fn normalize_kind(mapping: &Mapping, path: &str, kind: PathKind) -> PathKind {
    let common_kind = match kind.first {
        ValueKind::Placeholder | ValueKind::QuotedInteger | ValueKind::QuotedFloat => ValueKind::Text,
        ValueKind::Float => ValueKind::Integer,
        ValueKind::FormattedDate => ValueKind::Date,
        first => return first.into(),
    };
    let infer_field =
        |first| mapping.infer_field(path, PathKind { json_types: JsonTypes::FLOAT, ..PathKind::from(first) });
    if infer_field(common_kind) == infer_field(kind.first) { common_kind } else { kind.first }.into()
}

/// A request, and the kinds with which each index reads it.
#[derive(Clone, PartialEq)]
pub struct BoundRequest {
    pub request: Arc<SearchRequest>,
    /// Parallel to the indexes.
    pub kinds: Vec<Arc<FieldKinds>>,
}

impl BoundRequest {
    /// `stored_kinds` has the table of each of `indexes`, merged over all its shards.
    pub fn new(
        request: &Arc<SearchRequest>,
        indexes: &[Arc<IndexMetadata>],
        stored_kinds: &[Arc<FieldKinds>],
    ) -> Result<Self> {
        let selection = PathSelection::from_request(request);
        let kinds =
            bind_kinds(&selection, BoundSchema::from_indexes(indexes, stored_kinds), request.is_deletion)?;
        let schemas = BoundSchema::list_distinct(indexes, &kinds);
        let mut request = request.unify_key_types(&schemas).map_or_else(|| request.clone(), Arc::new);
        let partial_fields = list_partial_fields(&selection.names, &schemas)?;
        if !partial_fields.is_empty() {
            Arc::make_mut(&mut request).partial_fields = partial_fields;
        }
        Ok(Self { request, kinds })
    }
}

/// Indexes share a table if they have one mapping, equal kinds at the named paths, and no conflict at the others. So a
/// table may list paths that an index lacks. That changes no match, but would change which clauses are dropped or refused.
fn bind_kinds<'a>(
    selection: &'a PathSelection,
    schemas: impl Iterator<Item = BoundSchema<'a>>,
    is_deletion: bool,
) -> Result<Vec<Arc<FieldKinds>>> {
    let (mut tables, mut table_numbers) =
        (Vec::<(HashMap<&str, PathKind>, UnlistedPaths)>::new(), Vec::new());
    let (mut numbers_by_schema, mut candidates_by_names) =
        (HashMap::default(), HashMap::<_, Vec<usize>>::default());
    for schema in schemas {
        if let Some(&number) = numbers_by_schema.get(&schema.get_identity()) {
            table_numbers.push(number);
            continue;
        }
        check_step(selection.names.len() * (1 + schema.mapping.rules.len()))?;
        let (mut named, mut others) =
            (selection.select_named_kinds(schema), selection.select_pattern_kinds(schema)?);
        // A deletion is also checked against the other kinds that a field has held.
        for (path, kind) in named.iter_mut().chain(&mut others).filter(|_| !is_deletion) {
            if !selection.exact_names.contains(*path) {
                *kind = normalize_kind(schema.mapping, path, *kind);
            }
        }
        let unlisted_paths = schema.kinds.map_or(UnlistedPaths::Any, FieldKinds::get_unlisted_paths);
        if !schema.has_all_kinds() || is_deletion || selection.has_tokenless_pattern {
            named.append(&mut others);
        }
        let key = (schema.get_identity().0, unlisted_paths, named.clone());
        let candidates = candidates_by_names.entry(key).or_default();
        let is_compatible = |number: &&usize| {
            others.iter().all(|(path, kind)| tables[**number].0.get(path).is_none_or(|other| other == kind))
        };
        let number = candidates.iter().rev().take(MAX_COMPARED_TABLE_COUNT).find(is_compatible).copied();
        let number = number.unwrap_or_else(|| {
            candidates.push(tables.len());
            tables.push((HashMap::from_iter(named), unlisted_paths));
            tables.len() - 1
        });
        tables[number].0.extend(others);
        numbers_by_schema.insert(schema.get_identity(), number);
        table_numbers.push(number);
    }
    let create_table = |(kinds, unlisted_paths): (HashMap<_, _>, _)| {
        if kinds.is_empty() && unlisted_paths == UnlistedPaths::None {
            return FieldKinds::get_empty();
        }
        let mut kinds = PathKinds::from_iter(kinds);
        kinds.sort_unstable_by_key(|&(path, _)| path);
        FieldKinds::from_sorted(kinds, unlisted_paths)
    };
    let tables = Vec::from_iter(tables.into_iter().map(create_table));
    Ok(table_numbers.into_iter().map(|number: usize| tables[number].clone()).collect())
}

/// See [`SearchRequest::partial_fields`].
fn list_partial_fields(
    names: &BTreeSet<String>,
    schemas: &[BoundSchema],
) -> Result<BTreeMap<String, PartialField>> {
    let mut fields = BTreeMap::new();
    for name in names.iter().filter(|_| schemas.len() > 1) {
        let (mut index_count, mut is_scalar, mut is_string, mut is_date) = (0, false, false, false);
        for schema in schemas {
            check_step(1 + schema.mapping.rules.len())?;
            let (declared, inferred) = (schema.mapping.fields.get(name), schema.find_inferred_field(name));
            index_count += usize::from(declared.is_some() || inferred.is_some());
            let declaration =
                schema.find_declaration(name).filter(|_| declared.is_some() || inferred.is_some());
            let (field_type, inferred_type) =
                (declaration.map(|field| field.field_type), inferred.map(|field| field.inferred_type));
            is_scalar |= declared.is_some_and(|field| is_scalar_type(field.field_type))
                || inferred_type == Some(InferredType::Scalar);
            is_string |= matches!(field_type, Some(FieldType::Text | FieldType::Keyword | FieldType::Ip))
                || inferred_type == Some(InferredType::Text);
            is_date |= matches!(field_type, Some(FieldType::Date | FieldType::DateNanos))
                || inferred_type == Some(InferredType::Date);
        }
        if (1..schemas.len()).contains(&index_count) || is_date && (is_scalar || is_string) {
            fields.insert(
                name.clone(),
                PartialField { is_scalar, is_string_beside_date: is_string && is_date },
            );
        }
    }
    Ok(fields)
}
