//! Finds the fields that each value of a stored document belongs to.

use std::cell::OnceCell;
use std::sync::Arc;

use dunlin_core::HashMap;
use dunlin_json::Scalar;
use dunlin_protocol::IndexMetadata;
use dunlin_schema::{
    FieldKinds, FieldMapping, FieldResolution, FieldType, IndexSchema, KEYWORD_SUFFIX, Mapping,
    TIMESTAMP_FIELD, TypeOrigin, TypedField, ValueKind,
};

/// A field that reads the values at some path.
#[derive(Default)]
pub(super) struct PathField {
    pub name: String,
    /// The type to which values are converted. With `None`, each keeps its own.
    pub conversion: Option<FieldMapping>,
    /// Otherwise a value that does not fit `conversion` keeps its own type.
    pub is_declared: bool,
    /// The `.keyword` subfield of an undeclared path.
    pub is_dynamic_keyword: bool,
    has_only_strings: bool,
    /// The first value was a number or a boolean, so a string that spells one is that value.
    pub has_scalars: bool,
    /// For dates that keep their own type.
    pub date_template: Option<FieldMapping>,
}

impl PathField {
    fn from_declaration(name: String, field: &FieldMapping) -> Self {
        Self { name, conversion: Some(field.clone()), is_declared: true, ..Self::default() }
    }

    pub fn accepts_value(&self, value: Scalar) -> bool {
        let keyword = self.conversion.as_ref().filter(|field| field.field_type == FieldType::Keyword);
        let ignore_above = keyword.and_then(|field| field.ignore_above);
        (value.is_string || !self.has_only_strings)
            && ignore_above.is_none_or(|limit| value.text.encode_utf16().nth(limit as usize).is_none())
    }
}

type Readers<'a> = HashMap<&'a str, Vec<(&'a String, &'a FieldMapping)>>;

pub(super) struct FieldLister<'a> {
    pub mapping: &'a Mapping,
    schema: IndexSchema,
    /// The multi-fields and aliases, by the path that they read. A mapping can have thousands of fields.
    readers: OnceCell<Readers<'a>>,
}

impl<'a> FieldLister<'a> {
    pub fn new(index: &'a IndexMetadata, kinds: Option<&Arc<FieldKinds>>) -> Self {
        let kinds = kinds.cloned().unwrap_or_else(FieldKinds::get_empty);
        let schema = IndexSchema { mapping: index.mapping.clone(), kinds };
        Self { mapping: &index.mapping, schema, readers: OnceCell::new() }
    }

    /// The undeclared `path`, then its multi-fields. `field` is `None` if the path has no stored kind.
    fn list_dynamic_fields(&self, path: &str, field: Option<TypedField>) -> Vec<PathField> {
        let string_field = || self.mapping.infer_field(path, ValueKind::Text.into());
        let is_typed = field.is_some();
        let TypedField { mapping, origin, template_index, has_exact_numbers } =
            field.unwrap_or_else(string_field);
        let template = template_index.and_then(|index| self.mapping.rules[index].get_template());
        let has_typing_template = template.is_some_and(|template| !template.is_for_strings_only);
        let mut main_field = PathField {
            name: path.to_owned(),
            is_declared: origin == TypeOrigin::Declared,
            ..PathField::default()
        };
        match mapping.field_type {
            _ if !is_typed => {}
            _ if has_typing_template => main_field.conversion = Some(mapping),
            FieldType::Date | FieldType::DateNanos => {
                main_field.date_template = template_index.map(|_| mapping)
            }
            field_type if has_exact_numbers || field_type == FieldType::Boolean => {
                main_field.has_scalars = true
            }
            _ => main_field.conversion = Some(mapping),
        }
        let has_only_strings = main_field.conversion.is_none();
        let mut fields = vec![main_field];
        for (suffix, field) in template.into_iter().flat_map(|template| &template.multi_fields) {
            fields.push(PathField {
                has_only_strings,
                ..PathField::from_declaration(format!("{path}{suffix}"), field)
            });
        }
        if !(is_typed && has_typing_template)
            && string_field().mapping.field_type != FieldType::Keyword
            && template.is_none_or(|template| !template.multi_fields.contains_key(KEYWORD_SUFFIX))
        {
            fields.push(PathField {
                name: format!("{path}{KEYWORD_SUFFIX}"),
                conversion: (!has_only_strings).then(|| FieldMapping::new(FieldType::Keyword)),
                is_dynamic_keyword: true,
                has_only_strings,
                ..PathField::default()
            });
        }
        fields
    }

    /// The path itself, then its multi-fields and aliases.
    pub fn list_fields(&self, path: &str) -> Vec<PathField> {
        let untyped_field = PathField { name: path.to_owned(), ..PathField::default() };
        let mut fields = match (self.schema.resolve_path(path), self.mapping.fields.get(path)) {
            (FieldResolution::Excluded(option), _) if option != "type: nested" => return Vec::new(),
            // An alias has its target's values, and not those at its own path.
            (_, Some(field)) if field.source_path.is_some() => Vec::new(),
            (_, Some(field)) => vec![PathField::from_declaration(path.to_owned(), field)],
            _ if matches!(path, "_id" | "_index" | "_version") => vec![untyped_field],
            (resolution, None) if path == TIMESTAMP_FIELD => {
                let field = resolution.into_typed().map(|field| field.mapping);
                vec![PathField {
                    date_template: field.filter(|field| field.field_type == FieldType::DateNanos),
                    ..untyped_field
                }]
            }
            (resolution, None) => self.list_dynamic_fields(path, resolution.into_typed()),
        };
        for &(name, field) in
            self.readers.get_or_init(|| self.group_readers()).get(path).into_iter().flatten()
        {
            fields.push(PathField::from_declaration(name.clone(), field));
        }
        fields
    }

    fn group_readers(&self) -> Readers<'a> {
        let mut readers = Readers::default();
        for (name, field) in &self.mapping.fields {
            if let Some(path) = &field.source_path {
                readers.entry(path).or_default().push((name, field));
            }
        }
        readers
    }
}

/// Remembers what was decided for each path, since the hits of an index mostly have the same paths.
pub(super) struct PathCache<T> {
    entries: HashMap<String, Vec<T>>,
}

impl<T> PathCache<T> {
    pub fn new() -> Self {
        Self { entries: HashMap::default() }
    }

    pub fn visit_entries(&mut self, path: &str, create: impl FnOnce() -> Vec<T>, visit: impl FnMut(&T)) {
        match self.entries.get(path) {
            Some(entries) => entries.iter().for_each(visit),
            None => self.entries.entry(path.to_owned()).or_insert(create()).iter().for_each(visit),
        }
    }
}
