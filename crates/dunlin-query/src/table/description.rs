//! What a field is in one index: its type there, and where its values are stored.
//!
//! Invariant: resolving a name never fails. A field that an index cannot have is null in its rows.

use std::hash::Hash;

use dunlin_schema::{FieldMapping, FieldType, IndexSchema, JsonTypes, TypeOrigin, ValueKind};

use super::DataType;
use crate::conversion::Conversion;
use crate::plan::field::{FieldClass, FieldResolver, KEYWORD, Source, Usage};
use crate::{BoundSchema, TIMESTAMP_FIELD};

#[derive(Clone, Debug, Default, PartialEq)]
pub struct ColumnDescription {
    /// Without `is_present`, the type that a dynamic template would give the field.
    pub data_type: Option<DataType>,
    /// The index declares the field, or has a stored kind for it.
    pub is_present: bool,
    /// The index may have values, but its table of kinds has no room for the field.
    pub is_unlisted: bool,
    /// A value may not fit the inferred type. For a number, this needs the stored kinds and not the bound ones.
    pub may_have_misfits: bool,
    /// It is the time by which rows are stored, so each row has exactly one value.
    pub is_row_time: bool,
    /// The aggregations and sorts of a search fail on this field, or read other values than its column has.
    pub differs_in_search: bool,
    /// A search rounds a literal to the field's precision, and clamps a value beyond its range.
    pub has_narrow_floats: bool,
    /// An option of the declaration that changes the field's values in Elasticsearch.
    pub ignored_option: Option<String>,
}

/// A field of one index.
pub(crate) struct StoredField {
    pub description: ColumnDescription,
    /// As in [`crate::plan::field::ValueField`], but empty if no row has a value.
    pub parts: Vec<(Source, Conversion)>,
}

pub(super) fn create_resolver(schema: &IndexSchema) -> FieldResolver<'_> {
    FieldResolver::new(BoundSchema { mapping: &schema.mapping, kinds: Some(&schema.kinds) })
}

pub fn describe_column(schema: &IndexSchema, name: &str) -> ColumnDescription {
    resolve_field(&mut create_resolver(schema), name, DataType::Mixed).description
}

fn get_data_type(field_type: FieldType) -> DataType {
    match field_type {
        FieldType::Text => DataType::Text,
        FieldType::Keyword => DataType::Keyword,
        FieldType::Long => DataType::Long,
        FieldType::Double | FieldType::Float | FieldType::HalfFloat | FieldType::ScaledFloat { .. } => {
            DataType::Double
        }
        FieldType::Date => DataType::Date,
        FieldType::DateNanos => DataType::DateNanos,
        FieldType::Ip => DataType::Ip,
        FieldType::Boolean => DataType::Boolean,
    }
}

impl ColumnDescription {
    fn from_mapping(field: &FieldMapping) -> Self {
        let data_type = get_data_type(field.field_type);
        // These options change only how a search matches the field.
        let keeps_values = |option: &String| {
            ["analyzer", "search_", "similarity", "index: ", "boost"]
                .iter()
                .any(|name| option.starts_with(name))
        };
        let option = field.unsupported_option.as_ref().filter(|_| field.get_constant_value().is_none());
        Self {
            data_type: Some(data_type),
            is_present: true,
            differs_in_search: option.is_some(),
            has_narrow_floats: data_type == DataType::Double && field.field_type != FieldType::Double,
            ignored_option: option.filter(|option| !keeps_values(option)).cloned(),
            ..Self::default()
        }
    }
}

/// Describes the values that documents have at `path`, without those of a parent.
fn describe_path(schema: BoundSchema, path: &str) -> ColumnDescription {
    if path == TIMESTAMP_FIELD {
        return ColumnDescription::from_mapping(&schema.mapping.resolve_timestamp().mapping);
    }
    if let Some(field) = schema.mapping.fields.get(path) {
        return ColumnDescription::from_mapping(field);
    }
    let kind = schema.find_kind(path);
    let field = schema.mapping.infer_field(path, kind.unwrap_or(ValueKind::Text.into()));
    let description = ColumnDescription::from_mapping(&field.mapping);
    let is_unlisted = kind.is_none() && schema.kinds.is_none_or(|kinds| kinds.may_omit_path(path));
    match kind {
        _ if field.origin == TypeOrigin::Declared => ColumnDescription {
            is_present: kind.is_some(),
            is_unlisted,
            may_have_misfits: is_unlisted,
            ..description
        },
        None => ColumnDescription { is_unlisted, may_have_misfits: is_unlisted, ..Default::default() },
        Some(kind) => {
            let has_any = |types: &[JsonTypes]| types.iter().any(|types| kind.json_types.contains(*types));
            let may_have_misfits = match get_data_type(field.mapping.field_type) {
                DataType::Keyword | DataType::Text => false,
                DataType::Long | DataType::Double => has_any(&[JsonTypes::STRING, JsonTypes::BOOLEAN]),
                DataType::Boolean => has_any(&[JsonTypes::STRING, JsonTypes::INTEGER, JsonTypes::FLOAT]),
                _ => true,
            };
            ColumnDescription { may_have_misfits, ..description }
        }
    }
}

/// The path and the declaration of which `name` is an undeclared multi-field.
fn find_multi_field<'a>(schema: BoundSchema, name: &'a str) -> Option<(&'a str, FieldMapping)> {
    let (path, suffix) =
        name.split_at(name.rfind('.').filter(|_| !schema.mapping.fields.contains_key(name))?);
    let template = schema.find_template(path).filter(|_| !schema.mapping.fields.contains_key(path));
    let field = template.and_then(|template| template.multi_fields.get(suffix).cloned());
    let implicit_field =
        (suffix == dunlin_schema::KEYWORD_SUFFIX).then(|| FieldMapping::new(FieldType::Keyword));
    Some((path, field.or(implicit_field)?))
}

/// Unlike a search, this reads a field whatever options it has.
fn resolve_declared(
    resolver: &mut FieldResolver,
    path: &str,
    field: &FieldMapping,
) -> Option<(Source, Conversion)> {
    if let Some(value) = field.get_constant_value() {
        (path, field).hash(&mut resolver.hasher);
        return Some((Source::Constant(value.to_owned()), KEYWORD));
    }
    Some(match resolver.resolve_declared(path, field).ok()? {
        (Source::Timestamp, _) => (
            Source::Timestamp,
            Conversion::Timestamp { has_nanoseconds: field.field_type == FieldType::DateNanos },
        ),
        (source, FieldClass::Typed(conversion)) => (source, conversion),
        (source, _) => (source, KEYWORD),
    })
}

/// The parts for the values that documents have at `path`.
fn resolve_path(
    resolver: &mut FieldResolver,
    path: &str,
    own_type: Option<DataType>,
    column_type: DataType,
) -> Vec<(Source, Conversion)> {
    let schema = resolver.schema;
    let timestamp = (path == TIMESTAMP_FIELD).then(|| schema.mapping.resolve_timestamp().mapping);
    let add_unconverted = |(source, conversion): (Source, Conversion)| {
        let unconverted = FieldClass::Typed(conversion.clone()).create_unconverted();
        let unconverted = unconverted.map(|conversion| (source.clone(), conversion));
        Vec::from_iter([(source, conversion)].into_iter().chain(unconverted))
    };
    if let Some(field) = timestamp.as_ref().or(schema.find_declaration(path)) {
        return match resolve_declared(resolver, path, field) {
            Some(part) if schema.find_inferred_field(path).is_some() => add_unconverted(part),
            part => Vec::from_iter(part),
        };
    }
    let (source, data_type) = (Source::Columns(path.to_owned()), own_type.unwrap_or(column_type));
    match own_type {
        None if column_type.is_string() => vec![(source, KEYWORD)],
        None if column_type == DataType::Ip => add_unconverted((source, Conversion::Ip)),
        None if column_type.is_number() || column_type == DataType::Boolean => {
            vec![(source, Conversion::Mixed(Box::new(Conversion::Raw)))]
        }
        _ => {
            let has_nanoseconds = Some(data_type == DataType::DateNanos);
            let usage = if data_type.is_date() { Usage::Sort { has_nanoseconds } } else { Usage::Keys };
            let options = match schema.find_inferred_field(path) {
                Some(field) => field.options,
                None => schema.mapping.find_value_options(path),
            };
            (options, schema.find_inferred_field(path)).hash(&mut resolver.hasher);
            let conversion = resolver.resolve_undeclared_values(path, options, usage);
            Vec::from_iter(conversion.map(|conversion| (source, conversion)))
        }
    }
}

/// `column_type` is the type of the field across all searched indexes. The description does not depend on it.
pub(crate) fn resolve_field(resolver: &mut FieldResolver, name: &str, column_type: DataType) -> StoredField {
    let (schema, mut parts) = (resolver.schema, Vec::new());
    if name == "_index" {
        let parts = vec![(Source::IndexName, KEYWORD)];
        return StoredField { description: ColumnDescription::default(), parts };
    }
    let is_declared = schema.mapping.fields.contains_key(name);
    if name != TIMESTAMP_FIELD && schema.mapping.find_excluding_option(name, is_declared).is_some() {
        (name, "excluded").hash(&mut resolver.hasher);
        let description = ColumnDescription { differs_in_search: true, ..ColumnDescription::default() };
        return StoredField { description, parts };
    }
    let mut description = describe_path(schema, name);
    let has_own_values = description.is_present || description.is_unlisted;
    if let Some((path, field)) = find_multi_field(schema, name) {
        let ColumnDescription { is_present, is_unlisted, .. } = describe_path(schema, path);
        let multi_field = ColumnDescription::from_mapping(&field);
        let has_common_type = (description.data_type.zip(multi_field.data_type))
            .is_some_and(|(left, right)| left.is_string() && right.is_string());
        if description.is_present && !has_common_type {
            description.differs_in_search = true;
        } else if is_present || is_unlisted {
            parts.extend(resolve_declared(resolver, path, &field));
            description = ColumnDescription {
                is_present: is_present || description.is_present,
                is_unlisted: is_unlisted || description.is_unlisted,
                may_have_misfits: description.may_have_misfits,
                differs_in_search: description.differs_in_search || multi_field.differs_in_search,
                ..multi_field
            };
        }
    }
    if has_own_values {
        let own_type = describe_path(schema, name).data_type;
        parts.extend(resolve_path(resolver, name, own_type, column_type));
    }
    description.is_row_time = matches!(parts[..], [(Source::Timestamp, _)]);
    (name, description.data_type, has_own_values, parts.len()).hash(&mut resolver.hasher);
    StoredField { description, parts }
}
