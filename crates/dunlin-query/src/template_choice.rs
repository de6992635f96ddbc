//! Chooses between the dynamic templates that select one path for different JSON types.
//!
//! Elasticsearch takes the first template that selects a field's first value. Here it is the first that selects any of its
//! live values in the index. If that one gives its type to every value, the root declares the field in a copy of the
//! mapping, which the search and its response then use.
//!
//! Invariant: the type of a stored value depends neither on the search's time range nor on its other indexes.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dunlin_core::{HashMap, Result, check_job_cancellation, format_error};
use dunlin_protocol::IndexMetadata;
use dunlin_schema::write_options::{JSON_TYPES_OPTION_PREFIX, list_implied_types};
use dunlin_schema::{FieldMapping, FieldTemplate, FieldType, Mapping, PathRule, RuleEffect};

use crate::plan::pattern::{have_equal_literals, may_overlap};
use crate::*;

/// The template of `rule`, if it is dynamic and supported, and gives its type to every value.
fn get_typing_template(rule: &PathRule) -> Option<&FieldTemplate> {
    let template = rule.get_template().filter(|_| rule.is_dynamic_template())?;
    (!template.is_for_strings_only && template.field.unsupported_option.is_none()).then_some(template)
}

/// The type that `rule` names, if it is a template for numbers.
fn get_number_type(rule: &PathRule) -> Option<FieldType> {
    rule.get_number_type(true).or(rule.get_number_type(false))
}

/// Whether `rule` selects only strings or only numbers, and leaves a field undeclared.
fn is_partial_template(rule: &PathRule) -> bool {
    match &rule.effect {
        RuleEffect::Template(template) => template.is_for_strings_only,
        RuleEffect::Numbers { .. } => rule.effect != RuleEffect::INERT_TEMPLATE,
        effect => matches!(effect, RuleEffect::TextStrings | RuleEffect::KeywordStrings),
    }
}

/// False only if no text matches a pattern of each list. An empty list matches every text.
fn may_patterns_overlap(left: &[String], right: &[String]) -> bool {
    let overlaps = |left: &String| {
        right.iter().any(|right| {
            have_equal_literals(left.bytes(), right.bytes())
                && have_equal_literals(left.bytes().rev(), right.bytes().rev())
        })
    };
    left.is_empty() || right.is_empty() || left.iter().any(overlaps)
}

/// Past this many pairs of patterns, [`has_template_choices`] assumes an overlap.
const MAX_COMPARISON_COUNT: usize = 1 << 16;

/// False only if [`choose_template`] returns nothing for any path of `mapping`.
pub fn has_template_choices(mapping: &Mapping) -> bool {
    let mut comparison_count = 0;
    let mut may_rules_overlap = |left: &PathRule, right: &PathRule| {
        comparison_count += 1 + left.paths.len() * right.paths.len() + left.names.len() * right.names.len();
        comparison_count > MAX_COMPARISON_COUNT
            || may_patterns_overlap(&left.paths, &right.paths)
                && may_patterns_overlap(&left.names, &right.names)
    };
    let mut partial_rules = Vec::new();
    mapping.rules.iter().any(|rule| {
        partial_rules.extend(is_partial_template(rule).then_some(rule));
        get_typing_template(rule).is_some()
            && partial_rules.iter().any(|earlier| may_rules_overlap(earlier, rule))
    })
}

/// Whether the values at `path` decide its template.
pub(crate) fn has_template_choice(mapping: &Mapping, path: &str) -> bool {
    mapping.rules.iter().any(|rule| get_typing_template(rule).is_some() && rule.selects_path(path))
        && path != TIMESTAMP_FIELD
        && mapping.find_field(path).is_none()
        && mapping.find_excluding_option(path, false).is_none()
}

/// If a template types the undeclared `path` only because its values have `kinds`, that template's index in `mapping.rules`.
pub fn choose_template(mapping: &Mapping, path: &str, kinds: ValueKinds) -> Option<usize> {
    if !has_template_choice(mapping, path) {
        return None;
    }
    // A string may be a date in the format of a template.
    let has_date_format =
        mapping.find_date_template(path).is_some_and(|(_, field)| field.get_custom_date_format().is_some());
    let find_index = |kinds: ValueKinds| {
        let is_held = |json_type: &str| match json_type {
            "string" => kinds.has_strings || kinds.has_dates && mapping.has_text_dates(),
            "date" => kinds.has_dates && !mapping.has_text_dates() || kinds.has_strings && has_date_format,
            "long" => kinds.has_integers,
            "double" => kinds.has_floats,
            "boolean" => kinds.has_booleans,
            _ => false,
        };
        let selects_value = |rule: &PathRule| {
            let mut options = mapping.list_write_options().filter(|option| option.names.contains(&rule.name));
            match options.find_map(|option| option.name.strip_prefix(JSON_TYPES_OPTION_PREFIX)) {
                Some(json_types) => json_types.split(',').any(is_held),
                None => list_implied_types(&rule.effect).iter().any(|json_type| is_held(json_type)),
            }
        };
        mapping
            .rules
            .iter()
            .position(|rule| rule.is_dynamic_template() && rule.selects_path(path) && selects_value(rule))
    };
    let get_field_type = |index: &usize| Some(get_typing_template(&mapping.rules[*index])?.field.field_type);
    // An undeclared field of numbers would get the multi-fields of a later template.
    let hides_multi_fields = |index: &usize| {
        let fits_values = |field_type| field_type != FieldType::Long || !kinds.has_floats;
        get_number_type(&mapping.rules[*index]).is_some_and(fits_values)
            && !(kinds.has_strings || kinds.has_dates || kinds.has_booleans)
            && mapping.find_template(path).is_some_and(|template| !template.multi_fields.is_empty())
    };
    // A string that is a date must not turn a field's epoch seconds into milliseconds.
    find_index(ValueKinds { has_dates: false, has_booleans: false, ..kinds })
        .filter(|index| matches!(get_field_type(index), Some(FieldType::Date | FieldType::DateNanos)))
        .or_else(|| {
            find_index(kinds).filter(|index| get_field_type(index).is_some() || hides_multi_fields(index))
        })
}

/// The `format` of the template that makes dates of plain numbers at the undeclared `path`.
pub(crate) fn find_epoch_template_format<'a>(mapping: &'a Mapping, path: &str) -> Option<&'a str> {
    let kinds = ValueKinds { has_integers: true, ..ValueKinds::default() };
    mapping.rules[choose_template(mapping, path, kinds)?].get_template()?.field.date_format.as_deref()
}

/// Whether the numbers at `path` would be dates if it had no strings. Only a word then prevents that.
fn has_epoch_conflict(mapping: &Mapping, path: &str, kinds: ValueKinds) -> bool {
    let chooses_date = |kinds| {
        let template =
            choose_template(mapping, path, kinds).and_then(|index| mapping.rules[index].get_template());
        template.is_some_and(|template| {
            matches!(template.field.field_type, FieldType::Date | FieldType::DateNanos)
        })
    };
    kinds.has_strings
        && (kinds.has_integers || kinds.has_floats)
        && chooses_date(ValueKinds { has_strings: false, ..kinds })
        && !chooses_date(kinds)
}

/// Whether a value of another kind could change the template of `path`.
fn is_choice_provisional(mapping: &Mapping, path: &str, kinds: ValueKinds) -> bool {
    let choice = choose_template(mapping, path, kinds);
    [
        ValueKinds { has_strings: true, ..kinds },
        ValueKinds { has_dates: true, ..kinds },
        ValueKinds { has_integers: true, ..kinds },
        ValueKinds { has_floats: true, ..kinds },
        ValueKinds { has_booleans: true, ..kinds },
    ]
    .into_iter()
    .any(|kinds| choose_template(mapping, path, kinds) != choice || has_epoch_conflict(mapping, path, kinds))
}

/// `mapping`, in which each path of `choices` is declared as the template at its rule index declares it. If that is a
/// template for numbers, the other templates exclude the path instead.
fn declare_fields<'a>(
    mapping: &Mapping,
    choices: impl Iterator<Item = (&'a String, usize)>,
) -> Result<Option<Mapping>> {
    let (mut declarations, mut exclusions) = (BTreeMap::new(), Vec::new());
    for (path, rule_index) in choices {
        check_job_cancellation()?;
        let rule = &mapping.rules[rule_index];
        let Some(template) = rule.get_template() else {
            // A declaration would also round the numbers that `rule` does not select. A `*` would exclude other paths.
            let is_excluded = |other: &PathRule| {
                other.get_template().is_some() && other.selects_path(path) && !path.contains('*')
            };
            let indexes = (0..mapping.rules.len()).filter(|&index| is_excluded(&mapping.rules[index]));
            exclusions.extend(indexes.map(|index| (index, path)));
            continue;
        };
        declarations.insert(path.clone(), template.field.clone());
        for (suffix, field) in &template.multi_fields {
            let field = FieldMapping { source_path: Some(path.clone()), ..field.clone() };
            declarations.insert(format!("{path}{suffix}"), field);
        }
    }
    Ok((!declarations.is_empty() || !exclusions.is_empty()).then(|| {
        let mut rules = mapping.rules.clone();
        exclusions.into_iter().for_each(|(index, path)| rules[index].excluded_paths.push(path.clone()));
        declarations.extend(mapping.fields.clone());
        Mapping { fields: declarations, rules }
    }))
}

/// Each segment looks up every listed path, so a longer list is replaced by patterns.
const MAX_LISTED_PATH_COUNT: usize = 256;
/// The fields and rules of the further copies of a mapping, which indexes need if they choose different templates for a path.
const MAX_COPIED_ENTRY_COUNT: usize = 1 << 19;

/// The kinds of values that the passes of one search have found.
pub struct TemplateChoices {
    indexes: Vec<Arc<IndexMetadata>>,
    /// By index name and path.
    kinds: BTreeMap<String, BTreeMap<String, ValueKinds>>,
}

impl TemplateChoices {
    pub fn new(indexes: Vec<Arc<IndexMetadata>>) -> Self {
        Self { indexes, kinds: BTreeMap::new() }
    }

    /// `result` is that of [`RequestKind::InspectTemplates`].
    pub fn add_kinds(&mut self, result: SearchResult) {
        for (index_name, fields) in result.into_index_fields() {
            self.kinds.entry(index_name).or_default().extend(fields);
        }
    }

    fn list_fields(&self, index: &IndexMetadata) -> impl Iterator<Item = (&String, ValueKinds)> {
        self.kinds.get(&index.name).into_iter().flatten().map(|(path, kinds)| (path, *kinds))
    }

    fn select_paths(&self, is_selected: fn(&Mapping, &str, ValueKinds) -> bool) -> Result<BTreeSet<&String>> {
        let mut paths = BTreeSet::new();
        for index in &self.indexes {
            for (path, kinds) in self.list_fields(index) {
                check_job_cancellation()?;
                if !paths.contains(path) && is_selected(&index.mapping, path, kinds) {
                    paths.insert(path);
                }
            }
        }
        Ok(paths)
    }

    /// After a pass for `patterns` in a time range: the paths or patterns for which the other rows must be inspected.
    pub fn list_provisional_paths(&self, patterns: Vec<String>) -> Result<Vec<String>> {
        let (mut paths, found_paths) =
            (self.select_paths(is_choice_provisional)?, self.select_paths(|_, _, _| true)?);
        // The type of a named field also decides how the request's literals are read.
        paths.extend(patterns.iter().filter(|name| !name.contains('*') && !found_paths.contains(name)));
        Ok(if paths.len() > MAX_LISTED_PATH_COUNT { patterns } else { paths.into_iter().cloned().collect() })
    }

    /// The `candidate_paths` of the [`RequestKind::ListFields`] pass for [`Self::retain_words`].
    pub fn list_epoch_conflicts(&self) -> Result<Vec<String>> {
        Ok(self.select_paths(has_epoch_conflict)?.into_iter().cloned().collect())
    }

    /// Ignores placeholders and quoted numbers beside epoch numbers. With `refuses_words`, fails for a word beside them.
    pub fn retain_words(&mut self, result: SearchResult, refuses_words: bool) -> Result<()> {
        let spelled_kinds = result.into_index_fields();
        for index in &self.indexes {
            for (path, kinds) in self.kinds.get_mut(&index.name).into_iter().flatten() {
                check_job_cancellation()?;
                if !has_epoch_conflict(&index.mapping, path, *kinds) {
                    continue;
                }
                let spelled = spelled_kinds.get(&index.name).and_then(|fields| fields.get(path));
                kinds.has_strings = spelled.is_some_and(|spelled| spelled.has_strings);
                if kinds.has_strings && refuses_words {
                    return Err(format_error!(
                        InvalidArgument,
                        "field [{path}] of index [{}] has words and epoch numbers, which select different dynamic templates; declare its type before this deletion",
                        index.name
                    ));
                }
            }
        }
        Ok(())
    }

    /// The indexes, with a declaration for each field for which [`choose_template`] has a template. Indexes of one mapping
    /// share its copy unless they choose different templates for a path.
    pub fn declare_chosen_fields(&self) -> Result<Vec<Arc<IndexMetadata>>> {
        let get_address = |index: &IndexMetadata| Arc::as_ptr(&index.mapping).addr();
        let mut choice_sets = HashMap::<_, BTreeMap<_, BTreeSet<_>>>::default();
        for index in &self.indexes {
            let sets = choice_sets.entry(get_address(index)).or_default();
            for (path, kinds) in self.list_fields(index) {
                check_job_cancellation()?;
                sets.entry(path).or_default().insert(choose_template(&index.mapping, path, kinds));
            }
        }
        let (mut copies, mut copied_entry_count) = (HashMap::default(), 0);
        let declare_index_fields = |index: &Arc<IndexMetadata>| {
            check_job_cancellation()?;
            let (mapping, sets) = (&index.mapping, &choice_sets[&get_address(index)]);
            let own_choices = Vec::from_iter(self.list_fields(index).filter_map(|(path, kinds)| {
                let (&path, _) = sets.get_key_value(path).filter(|(_, set)| set.len() > 1)?;
                Some((path, choose_template(mapping, path, kinds)?))
            }));
            let copy = match copies.entry((get_address(index), own_choices)) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let own_choices = &entry.key().1;
                    if !own_choices.is_empty() {
                        copied_entry_count += mapping.fields.len() + mapping.rules.len() + sets.len();
                    }
                    if copied_entry_count > MAX_COPIED_ENTRY_COUNT {
                        return Err(format_error!(
                            LimitExceeded,
                            "the indexes choose different dynamic templates for the same fields, which needs mappings with over {MAX_COPIED_ENTRY_COUNT} fields; search fewer indexes or fields"
                        ));
                    }
                    let shared_sets = sets.iter().filter(|(_, set)| set.len() == 1);
                    let shared_choices =
                        shared_sets.filter_map(|(&path, set)| Some((path, (*set.first()?)?)));
                    let copy = declare_fields(mapping, shared_choices.chain(own_choices.iter().copied()))?;
                    entry.insert(copy.map(Arc::new))
                }
            };
            Ok(match copy {
                Some(copy) => {
                    Arc::new(IndexMetadata { mapping: copy.clone(), ..IndexMetadata::clone(index) })
                }
                None => index.clone(),
            })
        };
        self.indexes.iter().map(declare_index_fields).collect()
    }
}

impl SearchRequest {
    /// Paths and patterns that cover each field whose values may choose its template in one of `mappings`, and that this
    /// request or one of `hit_field_patterns` reads.
    pub fn list_template_patterns(
        &self,
        hit_field_patterns: &[String],
        mappings: &[&Mapping],
    ) -> Vec<String> {
        let mut names = BTreeSet::new();
        let mut add_name = |name: &str| {
            // The part after the last period may be the suffix of a multi-field.
            let prefix = name.split('*').next().unwrap_or_default();
            names.extend(prefix.rsplit_once('.').map(|(parent, _)| parent.to_owned()));
            names.insert(if prefix == name { name.to_owned() } else { format!("{prefix}*") });
        };
        hit_field_patterns.iter().for_each(|pattern| add_name(pattern));
        self.visit_field_names(&mut add_name);
        let rule_count: usize = mappings.iter().map(|mapping| mapping.rules.len()).sum();
        if names.contains("*")
            || names.len() > MAX_LISTED_PATH_COUNT
            || names.len() * rule_count > MAX_COMPARISON_COUNT
        {
            return vec!["*".to_owned()];
        }
        let mut patterns = BTreeSet::new();
        for (name, mapping) in
            names.iter().flat_map(|name| mappings.iter().map(move |mapping| (name, mapping)))
        {
            let prefix = name.strip_suffix('*');
            let is_inspected = match prefix {
                Some(_) => mapping
                    .rules
                    .iter()
                    .any(|rule| get_typing_template(rule).is_some() && may_overlap(name, rule)),
                None => has_template_choice(mapping, name),
            };
            patterns.extend(is_inspected.then_some(name));
            let declared_fields = mapping
                .fields
                .range(prefix.unwrap_or(name).to_owned()..)
                .take_while(|(other, _)| prefix.map_or(*other == name, |prefix| other.starts_with(prefix)));
            let alias_targets = declared_fields.filter_map(|(_, field)| field.source_path.as_ref());
            patterns.extend(alias_targets.filter(|path| has_template_choice(mapping, path)));
        }
        patterns.into_iter().cloned().collect()
    }
}
