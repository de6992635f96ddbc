//! Visits the values of a stored document, and finds the fields that each of them belongs to.

use std::cell::OnceCell;

use dunlin_core::{HashMap, Result, check_job_cancellation, is_job_cancelled};
use dunlin_schema::{FieldMapping, FieldType, Mapping, TIMESTAMP_FIELD, ValueOptions};

use crate::json::DocumentCursor;

/// A string's content, or the JSON text of a number or boolean.
#[derive(Clone, Copy)]
pub(crate) struct Scalar<'a> {
    pub text: &'a str,
    pub is_string: bool,
}

/// Calls `visit` with the dotted path of every value that is not `null`, in document order.
pub(crate) fn visit_scalars(source: &[u8], mut visit: impl FnMut(&str, Scalar)) -> Result<()> {
    visit_values(source, |path, value, _| value.into_iter().for_each(|value| visit(path, value)))
}

/// As [`visit_scalars`], and also passes `None` for each object. The flag is set for one that a dotted key implies.
pub(crate) fn visit_values(source: &[u8], mut visit: impl FnMut(&str, Option<Scalar>, bool)) -> Result<()> {
    visit_value(&mut DocumentCursor::new(source)?, &mut String::with_capacity(64), &mut visit);
    check_job_cancellation()
}

/// `path` has a leading period. The recursion is bounded by the depth limit of stored documents.
fn visit_value(
    cursor: &mut DocumentCursor,
    path: &mut String,
    visit: &mut impl FnMut(&str, Option<Scalar>, bool),
) {
    match cursor.peek_byte() {
        bracket @ (b'{' | b'[') => {
            let parent_length = path.len();
            if bracket == b'{' {
                visit(path.get(1..).unwrap_or_default(), None, false);
            }
            cursor.enter_container();
            while cursor.has_next_entry() {
                if bracket == b'{' {
                    path.push('.');
                    path.push_str(&cursor.read_string());
                    for end in (parent_length + 1..path.len()).filter(|&end| path.as_bytes()[end] == b'.') {
                        visit(&path[1..end], None, true);
                    }
                }
                visit_value(cursor, path, visit);
                path.truncate(parent_length);
            }
        }
        first if first == b'n' || is_job_cancelled() => _ = cursor.read_raw_value(),
        first => {
            let is_string = first == b'"';
            let text = if is_string { cursor.read_string() } else { cursor.read_raw_value().into() };
            visit(path.get(1..).unwrap_or_default(), Some(Scalar { text: &text, is_string }), false);
        }
    }
}

/// A field that reads the values at some path.
pub(super) struct PathField<'a> {
    pub name: String,
    pub declared: Option<&'a FieldMapping>,
    /// The `.keyword` subfield of an undeclared path, which only strings have.
    pub is_dynamic_keyword: bool,
    /// The field is a multi-field of a dynamic template for strings, or `is_dynamic_keyword`.
    has_only_strings: bool,
    /// The options of an undeclared path.
    pub options: ValueOptions,
}

impl<'a> PathField<'a> {
    fn new(name: String, declared: Option<&'a FieldMapping>) -> Self {
        Self {
            name,
            declared,
            is_dynamic_keyword: false,
            has_only_strings: false,
            options: ValueOptions::default(),
        }
    }

    pub fn accepts_value(&self, value: Scalar) -> bool {
        let ignore_above = match self.declared {
            Some(field) => field.ignore_above.filter(|_| field.field_type == FieldType::Keyword),
            None => self.options.ignore_above.filter(|_| value.is_string),
        };
        (value.is_string || !self.has_only_strings)
            && ignore_above.is_none_or(|limit| value.text.encode_utf16().nth(limit as usize).is_none())
    }
}

type Readers<'a> = HashMap<&'a str, Vec<(&'a String, &'a FieldMapping)>>;

pub(super) struct FieldLister<'a> {
    mapping: &'a Mapping,
    /// The multi-fields and aliases, by the path that they read. A mapping can have thousands of fields.
    readers: OnceCell<Readers<'a>>,
}

impl<'a> FieldLister<'a> {
    pub fn new(mapping: &'a Mapping) -> Self {
        Self { mapping, readers: OnceCell::new() }
    }

    /// The `mapping` of the dynamic template for the dates of `field`.
    pub fn find_date_template(&self, field: &PathField) -> Option<&'a FieldMapping> {
        let position = field.options.date_template.filter(|_| !field.is_dynamic_keyword)?;
        Some(self.mapping.list_date_templates().nth(position)?.1)
    }

    /// The path itself, then its multi-fields and aliases.
    pub fn list_fields(&self, path: &str) -> Vec<PathField<'a>> {
        let is_declared = path == TIMESTAMP_FIELD || self.mapping.fields.contains_key(path);
        if self
            .mapping
            .find_excluding_option(path, is_declared)
            .is_some_and(|option| option != "type: nested")
        {
            return Vec::new();
        }
        let declared = self.mapping.find_field(path);
        // An alias has its target's values, and not those at its own path.
        let is_alias = declared.is_some_and(|field| field.source_path.is_some());
        let is_dynamic = !is_declared && !matches!(path, "_id" | "_index" | "_version");
        let options =
            if is_dynamic { self.mapping.find_value_options(path) } else { ValueOptions::default() };
        let mut fields = Vec::from_iter(
            (!is_alias).then(|| PathField { options, ..PathField::new(path.to_owned(), declared) }),
        );
        let template = self.mapping.find_template(path).filter(|_| is_dynamic);
        for (suffix, field) in template.into_iter().flat_map(|template| &template.multi_fields) {
            fields.push(PathField {
                has_only_strings: declared.is_none(),
                ..PathField::new(format!("{path}{suffix}"), Some(field))
            });
        }
        if declared.is_none()
            && !self.mapping.has_keyword_strings(path)
            && template.is_none_or(|template| !template.multi_fields.contains_key(".keyword"))
        {
            let field = PathField::new(format!("{path}.keyword"), None);
            fields.push(PathField { is_dynamic_keyword: true, has_only_strings: true, options, ..field });
        }
        for &(name, field) in
            self.readers.get_or_init(|| self.group_readers()).get(path).into_iter().flatten()
        {
            fields.push(PathField::new(name.clone(), Some(field)));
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
