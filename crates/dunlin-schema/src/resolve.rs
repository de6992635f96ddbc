//! Turns a mapping, its dynamic templates and a path's stored kind into the type of a field.
//!
//! Invariant: every endpoint gets a field's type here, so it depends on neither a time range nor segments.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::write_options::{JSON_TYPES_OPTION_PREFIX, list_implied_types};
use crate::{
    FieldKinds, FieldMapping, FieldType, Mapping, PathKind, PathRule, RuleEffect, TIMESTAMP_FIELD, ValueKind,
};

/// Every field has this multi-field, unless its mapping defines another one of that name.
pub const KEYWORD_SUFFIX: &str = ".keyword";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum TypeOrigin {
    /// The mapping gives the field this type, whatever its values. A value that does not fit is absent.
    Declared,
    /// The first value chose the type. A value that does not fit still exists and has its text, and no deletion may
    /// remove a row only because of that.
    Inferred,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TypedField {
    /// For a multi-field or an alias, `source_path` is set.
    pub mapping: FieldMapping,
    pub origin: TypeOrigin,
    /// The position in `Mapping::rules` of the dynamic template, or of the rule of a `flattened` field, that applies.
    pub template_index: Option<usize>,
    /// The type is `Long` or `Double`, and each number is read as it is: no fraction is truncated, and no integer is
    /// rounded. Such a `Long` becomes a `Double` with the field's first fraction, which therefore changes no reading.
    pub has_exact_numbers: bool,
}

impl TypedField {
    fn from_declaration(mapping: FieldMapping, template_index: Option<usize>) -> Self {
        Self { mapping, origin: TypeOrigin::Declared, template_index, has_exact_numbers: false }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum FieldResolution {
    Typed(TypedField),
    /// The field is only in `_source`, because an enclosing object has this option.
    Excluded(&'static str),
    /// The field is not declared, and no row has a value in it.
    Absent,
    /// The field is not declared and has no stored kind, but rows may have values in it: see [`FieldKinds::may_omit_path`].
    /// Each value is read as [`Mapping::infer_field`] types its own kind.
    Untyped,
}

impl FieldResolution {
    pub fn into_typed(self) -> Option<TypedField> {
        if let Self::Typed(field) = self { Some(field) } else { None }
    }
}

/// Everything that decides how the values of one index are read.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSchema {
    #[serde(with = "crate::shared_mapping")]
    pub mapping: Arc<Mapping>,
    #[serde(with = "crate::shared_kinds")]
    pub kinds: Arc<FieldKinds>,
}

impl IndexSchema {
    /// The declared field `path`, or else the values that documents have at `path`.
    pub fn resolve_path(&self, path: &str) -> FieldResolution {
        let mapping = &self.mapping;
        let declaration = mapping.fields.get(path).cloned();
        if path == TIMESTAMP_FIELD {
            return FieldResolution::Typed(mapping.resolve_timestamp());
        }
        if let Some(option) = mapping.find_excluding_option(path, declaration.is_some()) {
            return FieldResolution::Excluded(option);
        }
        let field = match (declaration, self.kinds.find_kind(path)) {
            (Some(declaration), _) => Some(TypedField::from_declaration(declaration, None)),
            (None, Some(kind)) => Some(mapping.infer_field(path, kind)),
            (None, None) => mapping.find_unconditional_field(path),
        };
        match field {
            Some(field) => FieldResolution::Typed(field),
            None if self.kinds.may_omit_path(path) => FieldResolution::Untyped,
            None => FieldResolution::Absent,
        }
    }
}

impl Mapping {
    /// Of a dynamic template for dates, only the precision applies to `@timestamp`.
    pub fn resolve_timestamp(&self) -> TypedField {
        let field_type =
            if self.has_nanosecond_dates(TIMESTAMP_FIELD) { FieldType::DateNanos } else { FieldType::Date };
        TypedField::from_declaration(
            self.fields.get(TIMESTAMP_FIELD).cloned().unwrap_or(FieldMapping::new(field_type)),
            None,
        )
    }

    /// The type of the undeclared `path`, whose values have `kind`. As in Elasticsearch, the first dynamic template that
    /// selects the path and its first value decides, and without one that value does.
    pub fn infer_field(&self, path: &str, kind: PathKind) -> TypedField {
        if let Some(field) = self.find_unconditional_field(path) {
            return field;
        }
        let detected_type = self.detect_type(path, kind.first);
        let template_index = self.rules.iter().position(|rule| {
            rule.is_dynamic_template() && rule.selects_path(path) && self.selects_type(rule, detected_type)
        });
        let default_type = match detected_type {
            "long" | "double" if kind.json_types.has_fractions() => FieldType::Double,
            "long" => FieldType::Long,
            "double" => FieldType::Double,
            "boolean" => FieldType::Boolean,
            "date" => FieldType::Date,
            _ => FieldType::Text,
        };
        let template_mapping =
            template_index.map(|index| &self.rules[index]).and_then(|rule| match &rule.effect {
                RuleEffect::Template(template)
                    if !template.is_for_strings_only || detected_type == "string" =>
                {
                    Some(template.field.clone())
                }
                RuleEffect::KeywordStrings => Some(FieldMapping::new(FieldType::Keyword)),
                RuleEffect::Dates(field) if detected_type == "date" => {
                    // A template without a `type` is parsed as text.
                    let is_date = matches!(field.field_type, FieldType::Date | FieldType::DateNanos);
                    Some(FieldMapping {
                        field_type: if is_date { field.field_type } else { default_type },
                        ..*field.clone()
                    })
                }
                _ => (rule.get_number_type(detected_type == "long"))
                    .filter(|field_type| *field_type != FieldType::Long)
                    .map(FieldMapping::new),
            });
        let has_exact_numbers = template_mapping.is_none() && matches!(detected_type, "long" | "double");
        let mapping = template_mapping.unwrap_or(FieldMapping::new(default_type));
        TypedField { mapping, origin: TypeOrigin::Inferred, template_index, has_exact_numbers }
    }

    /// The type of the undeclared `path`, if a `flattened` field or a dynamic template gives it whatever its values.
    fn find_unconditional_field(&self, path: &str) -> Option<TypedField> {
        let find_index = |has_kind: fn(&PathRule) -> bool| {
            self.rules.iter().position(|rule| has_kind(rule) && rule.selects_path(path))
        };
        let selects_every_value = |index: &usize| {
            let scalar_types = ["string", "long", "double", "boolean", "date"];
            scalar_types.into_iter().all(|name| self.selects_type(&self.rules[*index], name))
        };
        let index = find_index(PathRule::is_flattened_field)
            .or_else(|| find_index(PathRule::is_dynamic_template).filter(selects_every_value))?;
        let template = self.rules[index].get_template().filter(|template| !template.is_for_strings_only)?;
        Some(TypedField::from_declaration(template.field.clone(), Some(index)))
    }

    /// The `match_mapping_type` of a value of `kind` at `path`.
    pub fn detect_type(&self, path: &str, kind: ValueKind) -> &'static str {
        match kind {
            ValueKind::Integer => "long",
            ValueKind::Float => "double",
            ValueKind::Boolean => "boolean",
            ValueKind::QuotedInteger if self.has_numeric_detection() => "long",
            ValueKind::QuotedFloat if self.has_numeric_detection() => "double",
            ValueKind::Date if !self.has_text_dates() => "date",
            ValueKind::FormattedDate if self.find_detection_format(path).is_some() => "date",
            _ => "string",
        }
    }

    /// Whether the `match_mapping_type` of the dynamic template `rule` includes `detected_type`.
    pub fn selects_type(&self, rule: &PathRule, detected_type: &str) -> bool {
        let mut options = self.list_write_options().filter(|option| option.names.contains(&rule.name));
        match options.find_map(|option| option.name.strip_prefix(JSON_TYPES_OPTION_PREFIX)) {
            Some(names) => names.split(',').any(|name| name == detected_type),
            None => list_implied_types(&rule.effect).contains(&detected_type),
        }
    }

    /// The `format` of the dynamic template for the dates at `path`. Its strings are [`ValueKind::FormattedDate`].
    pub fn find_detection_format(&self, path: &str) -> Option<&str> {
        let (_, field) =
            self.list_date_templates().find(|(index, _)| self.rules[*index].selects_path(path))?;
        field.get_custom_date_format().filter(|_| !self.has_text_dates())
    }
}
