//! A JSON value whose texts borrow from the source, the pipeline or an arena.

use std::fmt;

use bumpalo::Bump;
use dunlin_core::limits::MAX_DOCUMENT_DEPTH;
use dunlin_core::{Error, HashMap, Result, check_step, format_error};
use dunlin_json::{DocumentCursor, JsonWriter};

/// A wider object gets a hash table while it is parsed.
const MAX_SCANNED_MEMBER_COUNT: usize = 32;

pub(crate) type Members<'a> = Vec<(&'a str, Value<'a>)>;

/// With a one-byte tag, each move copies unaligned parts, which stalls store forwarding.
#[derive(Clone, Debug, Default, PartialEq)]
#[repr(u64)]
pub(crate) enum Value<'a> {
    #[default]
    Null,
    Boolean(bool),
    /// Its JSON text, so that no digit is lost.
    Number(&'a str),
    String(&'a str),
    Array(Vec<Value<'a>>),
    /// No key repeats.
    Object(Members<'a>),
}

pub(crate) fn create_depth_error() -> Error {
    format_error!(LimitExceeded, "the document exceeds the limit of {MAX_DOCUMENT_DEPTH} levels of nesting")
}

impl<'a> Value<'a> {
    /// With `keeps_last_value`, a repeated key has only that. Otherwise it has all its values.
    pub fn parse(json: &'a [u8], arena: &'a Bump, keeps_last_value: bool) -> Result<Self> {
        serde_json::from_slice::<serde::de::IgnoredAny>(json)
            .map_err(|error| format_error!(InvalidDocument, "invalid JSON: {error}"))?;
        let cursor = DocumentCursor::new(json).map_err(|_| format_error!(InvalidDocument, "invalid UTF-8"));
        Self::read_from(&mut cursor?, arena, keeps_last_value, 0)
    }

    fn read_from(
        cursor: &mut DocumentCursor<'a>,
        arena: &'a Bump,
        keeps_last_value: bool,
        depth: usize,
    ) -> Result<Self> {
        let read_string = |cursor: &mut DocumentCursor<'a>| store_text(arena, cursor.read_string());
        check_step(1)?;
        Ok(match cursor.peek_byte() {
            b'"' => Self::String(read_string(cursor)),
            b'{' | b'[' if depth == MAX_DOCUMENT_DEPTH => return Err(create_depth_error()),
            b'{' => {
                let (mut members, mut member_indexes) = (Members::new(), HashMap::default());
                cursor.enter_container();
                while cursor.has_next_entry() {
                    let (key, value) =
                        (read_string(cursor), Self::read_from(cursor, arena, keeps_last_value, depth + 1)?);
                    let scanned_index =
                        members.iter().take(MAX_SCANNED_MEMBER_COUNT).position(|member| member.0 == key);
                    let index = scanned_index.unwrap_or_else(|| match members.len() {
                        length @ ..MAX_SCANNED_MEMBER_COUNT => length,
                        length => *member_indexes.entry(key).or_insert(length),
                    });
                    match members.get_mut(index) {
                        Some((_, earlier)) if keeps_last_value => *earlier = value,
                        // Only the last one is the line's time.
                        Some(("@timestamp", earlier)) if depth == 0 => *earlier = value,
                        // A processor must see every value of a repeated key.
                        Some((_, earlier)) => earlier.merge_with(value, &Self::append_values)?,
                        None => members.push((key, value)),
                    }
                }
                Self::Object(members)
            }
            b'[' => {
                let mut elements = Vec::new();
                cursor.enter_container();
                while cursor.has_next_entry() {
                    elements.push(Self::read_from(cursor, arena, keeps_last_value, depth + 1)?);
                }
                Self::Array(elements)
            }
            _ => match cursor.read_raw_value() {
                "null" => Self::Null,
                "true" => Self::Boolean(true),
                "false" => Self::Boolean(false),
                number => Self::Number(number),
            },
        })
    }

    /// Merges objects at every level, and calls `combine` for any other pair of values.
    pub fn merge_with(&mut self, other: Self, combine: &impl Fn(&mut Self, Self)) -> Result<()> {
        /// Merging compares every pair of keys.
        const MAX_MERGED_MEMBER_COUNT: usize = 1_024;
        match (self, other) {
            (Self::Object(members), Self::Object(additions)) => {
                let member_count = members.len();
                if member_count > MAX_MERGED_MEMBER_COUNT {
                    return Err(format_error!(
                        LimitExceeded,
                        "cannot merge into an object with over {MAX_MERGED_MEMBER_COUNT} keys"
                    ));
                }
                for (key, value) in additions {
                    match members[..member_count].iter_mut().find(|member| member.0 == key) {
                        Some((_, earlier)) => earlier.merge_with(value, combine)?,
                        None => members.push((key, value)),
                    }
                }
            }
            (earlier, other) => combine(earlier, other),
        }
        Ok(())
    }

    /// A copy of this stored source, with `partial` merged into it.
    pub fn merge_update(&self, partial: &Self) -> Result<Self> {
        let mut merged = self.clone();
        if merged.merge_with(partial.clone(), &|stored, new| *stored = new).is_err() {
            // `merge_with` limits only the keys of its receiver.
            merged = partial.clone();
            merged.merge_with(self.clone(), &|_, _| {})?;
        }
        Ok(merged)
    }

    /// Makes this an array that ends with `other`, or with its elements.
    pub fn append_values(&mut self, other: Self) {
        let mut elements = std::mem::take(self).into_elements();
        elements.extend(other.into_elements());
        *self = Self::Array(elements);
    }

    /// Any value but an array is its own only element.
    pub fn into_elements(self) -> Vec<Self> {
        if let Self::Array(elements) = self { elements } else { vec![self] }
    }

    pub fn list_elements(&self) -> &[Self] {
        if let Self::Array(elements) = self { elements } else { std::slice::from_ref(self) }
    }

    /// `indexes` has that of a member or an element at each level.
    #[inline]
    pub fn get_descendant(&mut self, indexes: &[usize]) -> Option<&mut Self> {
        indexes.iter().try_fold(self, |parent, &index| match parent {
            Self::Object(members) => Some(&mut members.get_mut(index)?.1),
            Self::Array(elements) => elements.get_mut(index),
            _ => None,
        })
    }

    pub fn remove_descendant(&mut self, indexes: &[usize]) -> Option<Self> {
        let (&index, parent_indexes) = indexes.split_last()?;
        match self.get_descendant(parent_indexes).filter(|parent| index < parent.count_children())? {
            Self::Object(members) => Some(members.remove(index).1),
            Self::Array(elements) => Some(elements.remove(index)),
            _ => None,
        }
    }

    /// The members or elements.
    pub fn count_children(&self) -> usize {
        match self {
            Self::Array(elements) => elements.len(),
            Self::Object(members) => members.len(),
            _ => 0,
        }
    }

    /// The bytes that a copy takes once its texts are copied too, and the levels of nesting.
    pub fn measure_size(&self) -> (usize, usize) {
        let add_child = |(byte_count, depth): (usize, usize), (key, child): (&str, &Self)| {
            let (child_bytes, child_depth) = child.measure_size();
            (byte_count + size_of::<(&str, Self)>() + key.len() + child_bytes, depth.max(child_depth + 1))
        };
        match self {
            Self::Null | Self::Boolean(_) => (0, 0),
            Self::Number(text) | Self::String(text) => (text.len(), 0),
            Self::Array(elements) => elements.iter().map(|element| ("", element)).fold((0, 1), add_child),
            Self::Object(members) => members.iter().map(|(key, value)| (*key, value)).fold((0, 1), add_child),
        }
    }

    pub fn write_json(&self, json: &mut JsonWriter) {
        match self {
            Self::Null => json.write_raw("null"),
            Self::Boolean(value) => json.write_boolean(*value),
            Self::Number(text) => json.write_raw(text),
            Self::String(text) => json.write_string(text),
            Self::Array(elements) => {
                json.write_raw("[");
                elements.iter().for_each(|element| element.write_json(json.write_separator()));
                json.write_raw("]")
            }
            Self::Object(members) => {
                json.write_raw("{");
                members.iter().for_each(|(key, value)| value.write_json(json.write_key(key)));
                json.write_raw("}")
            }
        };
    }
}

/// As Java's `toString`.
impl fmt::Display for Value<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => formatter.write_str("null"),
            Self::Boolean(value) => value.fmt(formatter),
            Self::Number(text) | Self::String(text) => formatter.write_str(text),
            Self::Array(elements) => {
                write!(formatter, "[{}]", Vec::from_iter(elements.iter().map(Self::to_string)).join(", "))
            }
            Self::Object(members) => {
                let entries = Vec::from_iter(members.iter().map(|(key, value)| format!("{key}={value}")));
                write!(formatter, "{{{}}}", entries.join(", "))
            }
        }
    }
}

pub(crate) fn store_text<'a>(arena: &'a Bump, text: impl Into<std::borrow::Cow<'a, str>>) -> &'a str {
    match text.into() {
        std::borrow::Cow::Borrowed(text) => text,
        std::borrow::Cow::Owned(text) => arena.alloc_str(&text),
    }
}

/// As Java's `String.trim`.
pub(crate) fn trim_text(text: &str) -> &str {
    text.trim_matches(|character| character <= ' ')
}
