//! Checks a new document against the fields for which `ignore_malformed` is false.
//!
//! A value at an undeclared path is checked as Elasticsearch checks that path's first value: against the first dynamic
//! template that selects the path and the value's JSON type.

use std::cell::RefCell;
use std::sync::Arc;

use dunlin_core::{HashMap, Result, format_error};
use dunlin_json::{Scalar, parse_large_integer_part, visit_values};
use dunlin_query::ValueCheck;
use dunlin_schema::write_options::{
    JSON_TYPES_OPTION_PREFIX, LENIENT_OPTION, NO_SUBOBJECTS_OPTION, STRICT_OPTION, TYPE_OPTION_PREFIX,
    format_template_key, list_implied_types,
};
use dunlin_schema::{
    FieldMapping, FieldType, MAX_DECLARED_PATH_BYTES, Mapping, PathRule, RuleEffect, TIMESTAMP_FIELD,
    ValueKind,
};
use dunlin_segment::classify_string;

/// The least magnitude that a `half_float` rounds to infinity.
const HALF_FLOAT_OVERFLOW: f32 = 65_520.0;

/// The write options of a declared field, a dynamic template or its multi-field.
#[derive(Clone, Default)]
struct FieldOptions {
    is_strict: Option<bool>,
    type_name: Option<Arc<str>>,
    json_types: Option<Arc<str>>,
    has_no_subobjects: bool,
}

struct FieldCheck {
    conversion: ValueCheck,
    field_type: FieldType,
    /// The inclusive bounds of an integer type.
    integer_bounds: (i128, i128),
}

/// `None` unless `type_name` is an integer type.
fn find_integer_bounds(type_name: &str) -> Option<(i128, i128)> {
    Some(match type_name {
        "byte" => (i8::MIN.into(), i8::MAX.into()),
        "short" => (i16::MIN.into(), i16::MAX.into()),
        "integer" => (i32::MIN.into(), i32::MAX.into()),
        "long" => (i64::MIN.into(), i64::MAX.into()),
        "unsigned_long" => (0, u64::MAX.into()),
        _ => return None,
    })
}

impl FieldCheck {
    fn accepts_value(&self, text: &str) -> bool {
        let (min, max) = self.integer_bounds;
        let parse_magnitude = || text.trim().parse().map(f32::abs);
        let overflows = match self.field_type {
            // Elasticsearch trims the text of every other numeric type.
            FieldType::Long if max > i32::MAX.into() && text != text.trim() => return false,
            FieldType::Long => {
                let text = text.trim();
                let truncate_float = |float| {
                    parse_large_integer_part(text, float).map_or(float as i128, |(integer, _)| integer)
                };
                let integer = text.parse().or_else(|_| text.parse().map(truncate_float));
                integer.is_ok_and(|integer| !(min..=max).contains(&integer))
            }
            FieldType::Float => parse_magnitude().is_ok_and(f32::is_infinite),
            FieldType::HalfFloat => parse_magnitude().is_ok_and(|magnitude| magnitude >= HALF_FLOAT_OVERFLOW),
            _ => false,
        };
        !overflows && self.conversion.accepts_value(text)
    }
}

struct TemplateChecks {
    rule_index: usize,
    json_types: Vec<String>,
    /// Those of the strict fields among the template's field and its multi-fields.
    checks: Vec<FieldCheck>,
}

pub struct StrictFields {
    mapping: Arc<Mapping>,
    is_strict_by_default: bool,
    /// By declared path.
    field_options: HashMap<String, FieldOptions>,
    /// By declared path. It is filled on demand, since documents have few of a large mapping's fields.
    declared_checks: RefCell<HashMap<String, Vec<FieldCheck>>>,
    /// The dynamic templates up to the last strict one.
    templates: Vec<TemplateChecks>,
    /// The indexes in `mapping.rules` of the dynamic templates for objects with `subobjects: false`.
    flat_rule_indexes: Vec<usize>,
}

/// The write options of `mapping`, by each entry of the list that `get_keys` selects.
fn group_options(mapping: &Mapping, get_keys: fn(&PathRule) -> &[String]) -> HashMap<String, FieldOptions> {
    let mut groups = HashMap::<_, FieldOptions>::default();
    for rule in mapping.list_write_options() {
        let [type_name, json_types] = [TYPE_OPTION_PREFIX, JSON_TYPES_OPTION_PREFIX]
            .map(|prefix| rule.name.strip_prefix(prefix).map(Arc::from));
        for key in get_keys(rule) {
            let options = groups.entry(key.clone()).or_default();
            match &*rule.name {
                STRICT_OPTION | LENIENT_OPTION => options.is_strict = Some(rule.name == STRICT_OPTION),
                NO_SUBOBJECTS_OPTION => options.has_no_subobjects = true,
                _ if type_name.is_some() => options.type_name.clone_from(&type_name),
                _ => options.json_types.clone_from(&json_types),
            }
        }
    }
    groups
}

impl StrictFields {
    /// `None` if `mapping` has no strict field.
    pub fn new(mapping: &Arc<Mapping>) -> Option<Self> {
        let mut fields = mapping.has_strict_fields().then(|| Self {
            mapping: mapping.clone(),
            is_strict_by_default: mapping.is_strict_by_default(),
            field_options: group_options(mapping, |rule| &rule.paths),
            declared_checks: RefCell::default(),
            templates: Vec::new(),
            flat_rule_indexes: Vec::new(),
        })?;
        let template_options = group_options(mapping, |rule| &rule.names);
        for (rule_index, rule) in
            mapping.rules.iter().enumerate().filter(|(_, rule)| rule.is_dynamic_template())
        {
            let create_check = |suffix: &str, field: &FieldMapping| {
                fields.create_check(field, template_options.get(&format_template_key(&rule.name, suffix)))
            };
            let checks = match &rule.effect {
                RuleEffect::Template(template) => {
                    let checks =
                        template.multi_fields.iter().map(|(suffix, field)| create_check(suffix, field));
                    checks.chain([create_check("", &template.field)]).flatten().collect()
                }
                RuleEffect::Numbers { field_type, .. } if rule.effect != RuleEffect::INERT_TEMPLATE => {
                    Vec::from_iter(create_check("", &FieldMapping::new(*field_type)))
                }
                RuleEffect::Dates(field) => Vec::from_iter(create_check("", field)),
                _ => Vec::new(),
            };
            let json_types =
                match template_options.get(&rule.name).and_then(|options| options.json_types.as_ref()) {
                    Some(list) => list.split(',').map(str::to_owned).collect(),
                    None => list_implied_types(&rule.effect).iter().map(|&name| name.to_owned()).collect(),
                };
            if template_options.get(&rule.name).is_some_and(|options| options.has_no_subobjects) {
                fields.flat_rule_indexes.push(rule_index);
            }
            fields.templates.push(TemplateChecks { rule_index, json_types, checks });
        }
        while fields.templates.pop_if(|template| template.checks.is_empty()).is_some() {}
        Some(fields)
    }

    /// `None` unless `field` is strict. As in Elasticsearch, the index setting applies to no text or keyword field.
    fn create_check(&self, field: &FieldMapping, options: Option<&FieldOptions>) -> Option<FieldCheck> {
        let FieldOptions { is_strict, type_name, .. } = options.cloned().unwrap_or_default();
        if matches!(field.field_type, FieldType::Text | FieldType::Keyword)
            || !is_strict.unwrap_or(self.is_strict_by_default)
        {
            return None;
        }
        Some(FieldCheck {
            // An alias has no bounds, and no check.
            integer_bounds: find_integer_bounds(type_name.as_deref().unwrap_or("long"))?,
            conversion: ValueCheck::new(field).ok()?,
            field_type: field.field_type,
        })
    }

    /// If so, the cost of a check grows with the mapping's patterns.
    pub fn has_templates(&self) -> bool {
        !self.templates.is_empty() || !self.flat_rule_indexes.is_empty()
    }

    /// `value` is `None` for an object, here and in the next methods.
    fn get_json_type(&self, path: &str, value: Option<Scalar>) -> &'static str {
        let kind = match value {
            None => return "object",
            Some(Scalar { text, is_string: true }) => classify_string(text, None),
            Some(Scalar { text: "true" | "false", .. }) => ValueKind::Boolean,
            Some(Scalar { text, .. }) if text.contains(['.', 'e', 'E']) => ValueKind::Float,
            Some(_) => ValueKind::Integer,
        };
        self.mapping.detect_type(path, kind)
    }

    /// Whether the undeclared `path` is a declared object, or belongs to a field such as a `geo_point` or a `flattened`.
    fn is_in_declared_value(&self, path: &str) -> bool {
        let find_type = |path: &str| self.field_options.get(path)?.type_name.as_deref();
        let mut ends =
            path.match_indices('.').map(|(end, _)| end).take_while(|&end| end <= MAX_DECLARED_PATH_BYTES);
        find_type(path).is_some()
            || self.list_subfields(path).next().is_some()
            || ends.any(|end| find_type(&path[..end]).is_some_and(|name| name != "object"))
    }

    /// Whether an enclosing object has `subobjects: false`, so that an object at `path` is only a prefix of names.
    fn is_name_prefix(&self, path: &str) -> bool {
        let mut ends = path.match_indices('.').map(|(offset, _)| offset + 1).chain([0]);
        ends.any(|end| self.field_options.get(&path[..end]).is_some_and(|options| options.has_no_subobjects))
    }

    fn list_subfields(&self, path: &str) -> impl Iterator<Item = (&String, &FieldMapping)> {
        self.mapping.fields.range(format!("{path}.")..format!("{path}/"))
    }

    fn accepts_value(&self, path: &str, value: Option<Scalar>) -> bool {
        let passes_checks = |checks: &[FieldCheck]| {
            checks.iter().all(|check| value.is_some_and(|value| check.accepts_value(value.text)))
        };
        let Some(declared) = self.mapping.fields.get_key_value(path) else {
            let json_type = std::cell::LazyCell::new(|| self.get_json_type(path, value));
            let template = self.templates.iter().find(|template| {
                template.json_types.iter().any(|name| name == *json_type)
                    && self.mapping.rules[template.rule_index].selects_path(path)
            });
            return template.is_none_or(|template| passes_checks(&template.checks))
                || self.is_in_declared_value(path)
                || self.mapping.find_excluding_option(path, false).is_some();
        };
        let list_checks = || {
            let multi_fields =
                self.list_subfields(path).filter(|(_, field)| field.source_path.as_deref() == Some(path));
            let fields = multi_fields.chain(declared.1.source_path.is_none().then_some(declared));
            fields
                .filter_map(|(name, field)| self.create_check(field, self.field_options.get(name)))
                .collect()
        };
        let mut declared_checks = self.declared_checks.borrow_mut();
        let checks = match declared_checks.get(path) {
            Some(checks) => checks,
            None => declared_checks.entry(path.to_owned()).or_insert_with(list_checks),
        };
        // A path with both a type and `properties` also holds objects.
        passes_checks(checks)
            || value.is_none() && self.list_subfields(path).any(|(_, field)| field.source_path.is_none())
            || self.mapping.find_excluding_option(path, true) == Some("enabled: false")
    }

    /// `source` is a valid document.
    pub fn check_document(&self, source: &[u8]) -> Result<()> {
        // `flat_prefix` is the path, with a period, of the last object that one of `flat_rule_indexes` selected.
        let (mut result, mut flat_prefix) = (Ok(()), None::<String>);
        visit_values(source, |path, value, is_implied| {
            // A dotted key implies an object for each period, so the limit keeps the cost linear in the key's length.
            let is_checked = value.is_some() || (1..=MAX_DECLARED_PATH_BYTES).contains(&path.len());
            if is_checked && value.is_none() {
                if flat_prefix.as_ref().is_some_and(|prefix| path.starts_with(prefix)) {
                    // A declared object is flat if a document preceded its declaration, which is not recorded. So only
                    // an explicit object in a declared field is checked.
                    if is_implied || !self.mapping.fields.contains_key(path) {
                        return;
                    }
                } else if self
                    .flat_rule_indexes
                    .iter()
                    .any(|&index| self.mapping.rules[index].selects_path(path))
                {
                    flat_prefix = Some(format!("{path}."));
                }
            }
            if result.is_ok()
                && is_checked
                && path != TIMESTAMP_FIELD
                && !self.accepts_value(path, value)
                && (value.is_some() || !self.is_name_prefix(path))
            {
                let description =
                    value.map_or("an object".to_owned(), |value| format!("[{:.100}]", value.text));
                result = Err(format_error!(
                    InvalidDocument,
                    "failed to parse field [{path}]: {description} does not fit its type, and [ignore_malformed] is false"
                ));
            }
        })?;
        result
    }
}
