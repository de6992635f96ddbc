//! Visits the values of a stored document, and finds the fields that each of them belongs to.

use std::cell::OnceCell;

use dunlin_core::{
    FieldMapping, FieldType, HashMap, Mapping, Result, check_job_cancellation, is_job_cancelled,
};

use crate::json::DocumentCursor;

/// A string's content, or the JSON text of a number or boolean.
#[derive(Clone, Copy)]
pub(super) struct Scalar<'a> {
    pub text: &'a str,
    pub is_string: bool,
}

/// Calls `visit` with the dotted path of every value that is not `null`, in document order.
pub(super) fn visit_scalars(source: &[u8], mut visit: impl FnMut(&str, Scalar)) -> Result<()> {
    visit_value(&mut DocumentCursor::new(source)?, &mut String::with_capacity(64), &mut visit);
    check_job_cancellation()
}

/// `path` has a leading period. The recursion is bounded by the depth limit of stored documents.
fn visit_value(cursor: &mut DocumentCursor, path: &mut String, visit: &mut impl FnMut(&str, Scalar)) {
    match cursor.peek_byte() {
        bracket @ (b'{' | b'[') => {
            let parent_length = path.len();
            cursor.enter_container();
            while cursor.has_next_entry() {
                if bracket == b'{' {
                    path.push('.');
                    path.push_str(&cursor.read_string());
                }
                visit_value(cursor, path, visit);
                path.truncate(parent_length);
            }
        }
        first if first == b'n' || is_job_cancelled() => _ = cursor.read_raw_value(),
        first => {
            let is_string = first == b'"';
            let text = if is_string { cursor.read_string() } else { cursor.read_raw_value().into() };
            visit(path.get(1..).unwrap_or_default(), Scalar { text: &text, is_string });
        }
    }
}

/// A field that reads the values at some path.
pub(super) struct PathField<'a> {
    pub name: String,
    pub declared: Option<&'a FieldMapping>,
    /// The `.keyword` subfield of an undeclared path, which only strings have.
    pub is_dynamic_keyword: bool,
}

impl PathField<'_> {
    pub fn accepts_value(&self, value: Scalar) -> bool {
        match self.declared {
            Some(FieldMapping { field_type: FieldType::Keyword, ignore_above: Some(limit), .. }) => {
                value.text.encode_utf16().nth(*limit as usize).is_none()
            }
            _ => value.is_string || !self.is_dynamic_keyword,
        }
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

    /// The path itself, then its multi-fields and aliases.
    pub fn list_fields(&self, path: &str) -> Vec<PathField<'a>> {
        let is_declared = path == dunlin_core::TIMESTAMP_FIELD || self.mapping.fields.contains_key(path);
        if self
            .mapping
            .find_excluding_option(path, is_declared)
            .is_some_and(|option| option != "type: nested")
        {
            return Vec::new();
        }
        let declared = self.mapping.find_field(path);
        let mut fields = vec![PathField { name: path.to_owned(), declared, is_dynamic_keyword: false }];
        if declared.is_none() && !self.mapping.has_keyword_strings(path) {
            fields.push(PathField { name: format!("{path}.keyword"), declared, is_dynamic_keyword: true });
        }
        for &(name, field) in
            self.readers.get_or_init(|| self.group_readers()).get(path).into_iter().flatten()
        {
            fields.push(PathField { name: name.clone(), declared: Some(field), is_dynamic_keyword: false });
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
