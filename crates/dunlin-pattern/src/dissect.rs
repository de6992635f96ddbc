//! Dissect: splits a text at fixed delimiters, as in `%{client} [%{time}] %{message}`.

use std::borrow::Cow;

use dunlin_core::{HashMap, Result, format_error};
use memchr::memmem::Finder;

use crate::WorkBudget;

const MAX_KEY_COUNT: usize = 1_024;

#[derive(Debug)]
pub struct Dissect {
    prefix: Box<Finder<'static>>,
    delimiters: Vec<Delimiter>,
    fields: Vec<Field>,
    append_separator: String,
}

/// The text after a key.
#[derive(Debug)]
struct Delimiter {
    finder: Finder<'static>,
    /// The key ends with `->`.
    is_repeatable: bool,
}

#[derive(Debug, Default)]
struct Field {
    name: String,
    /// The key `*name`, whose value replaces `name`.
    name_key: Option<usize>,
    /// It has a key `&name`.
    is_reference: bool,
    /// It has a key `+name`. Otherwise only its last key counts.
    is_appended: bool,
    /// The order that follows a slash, and the key's index.
    keys: Vec<(u32, usize)>,
}

impl Dissect {
    pub fn compile(pattern: &str, append_separator: &str) -> Result<Self> {
        let create_error =
            |cause: &str| format_error!(InvalidArgument, "the dissect pattern [{pattern:.200}] {cause}");
        let mut parts = pattern.split("%{");
        let prefix = Box::new(Finder::new(parts.next().unwrap_or_default()).into_owned());
        let (mut delimiters, mut fields, mut field_indexes) = (Vec::new(), Vec::new(), HashMap::default());
        for (key_index, part) in parts.enumerate() {
            if key_index == MAX_KEY_COUNT {
                return Err(create_error(&format!("exceeds the limit of {MAX_KEY_COUNT} keys")));
            }
            let (key, delimiter) = part.split_once('}').ok_or_else(|| create_error("has an unclosed key"))?;
            let (key, is_repeatable) = key.strip_suffix("->").map_or((key, false), |key| (key, true));
            delimiters.push(Delimiter { finder: Finder::new(delimiter).into_owned(), is_repeatable });
            if key.is_empty() || key.starts_with('?') {
                continue;
            }
            let name = key.strip_prefix(['+', '*', '&']).unwrap_or(key);
            let ordered_name = name.rsplit_once('/').filter(|_| key.starts_with('+'));
            let (name, order) =
                ordered_name.and_then(|(name, order)| Some((name, order.parse().ok()?))).unwrap_or((name, 0));
            if name.is_empty() {
                return Err(create_error("has a modifier without a name"));
            }
            let field_index = *field_indexes.entry(name).or_insert_with(|| {
                fields.push(Field { name: name.to_owned(), ..Field::default() });
                fields.len() - 1
            });
            let field: &mut Field = &mut fields[field_index];
            field.is_appended |= key.starts_with('+');
            field.is_reference |= key.starts_with('&');
            match key.starts_with('*') {
                true => field.name_key = Some(key_index),
                false => field.keys.push((order, key_index)),
            }
        }
        if fields.is_empty() {
            return Err(create_error("has no named key"));
        }
        for field in &mut fields {
            if field.is_reference != field.name_key.is_some() {
                return Err(create_error("needs both a * and a & key for each reference"));
            }
            field.keys.sort_unstable();
            if !field.is_appended {
                field.keys.drain(..field.keys.len() - 1);
            }
        }
        Ok(Self { prefix, delimiters, fields, append_separator: append_separator.to_owned() })
    }

    /// In the order of [`Self::extract_fields`]. `None` stands for a name that the text supplies.
    pub fn list_field_names(&self) -> impl Iterator<Item = Option<&str>> {
        self.fields.iter().map(|field| field.name_key.is_none().then_some(field.name.as_str()))
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        size_of_val(&self.delimiters[..]) + size_of_val(&self.fields[..])
    }

    /// The prefix and the delimiters, unless they are empty. A matching text has all of them, and nothing else decides
    /// where it is split.
    pub fn list_required_literals(&self) -> impl Iterator<Item = &Finder<'static>> {
        let delimiters = self.delimiters.iter().map(|delimiter| &delimiter.finder);
        [&*self.prefix].into_iter().chain(delimiters).filter(|finder| !finder.needle().is_empty())
    }

    /// If `text` matches, returns each field's name and value.
    pub fn extract_fields<'a>(
        &'a self,
        text: &'a str,
        budget: &mut WorkBudget,
    ) -> Result<Option<impl Iterator<Item = (&'a str, Cow<'a, str>)> + use<'a>>> {
        budget.charge_steps(text.len() + self.delimiters.len() * (1 + self.append_separator.len()))?;
        Ok(self.split_text(text).map(|values| {
            self.fields.iter().map(move |field| {
                let value = match field.keys[..] {
                    [(_, key)] => values[key].into(),
                    _ => Vec::from_iter(field.keys.iter().map(|&(_, key)| values[key]))
                        .join(&self.append_separator)
                        .into(),
                };
                (field.name_key.map_or(field.name.as_str(), |key| values[key]), value)
            })
        }))
    }

    /// The value of each key. Any text after a final delimiter is ignored.
    fn split_text<'a>(&self, text: &'a str) -> Option<Vec<&'a str>> {
        let mut rest = text.get(self.prefix.needle().len()..).filter(|rest| !rest.is_empty())?;
        if !self.prefix.needle().is_empty() && !text.as_bytes().starts_with(self.prefix.needle()) {
            return None;
        }
        let mut values = Vec::with_capacity(self.delimiters.len());
        for Delimiter { finder, is_repeatable } in &self.delimiters {
            let delimiter = finder.needle();
            let is_last = values.len() + 1 == self.delimiters.len();
            let length = if delimiter.is_empty() {
                is_last.then_some(rest.len())?
            } else {
                finder.find(rest.as_bytes())?
            };
            values.push(&rest[..length]);
            rest = &rest[length + delimiter.len()..];
            while *is_repeatable && !delimiter.is_empty() && rest.as_bytes().starts_with(delimiter) {
                rest = &rest[delimiter.len()..];
            }
        }
        Some(values)
    }
}
