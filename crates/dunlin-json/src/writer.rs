//! Compact JSON, appended to a byte buffer. Numbers are written as Java writes them.

use super::Json;

/// Inserts commas by looking at the last byte, so it keeps no state.
pub struct JsonWriter<'a> {
    pub output: &'a mut Vec<u8>,
}

impl JsonWriter<'_> {
    #[inline]
    pub fn write_raw(&mut self, text: impl AsRef<[u8]>) -> &mut Self {
        self.output.extend_from_slice(text.as_ref());
        self
    }

    /// Starts an array element.
    #[inline]
    pub fn write_separator(&mut self) -> &mut Self {
        if !matches!(self.output.last(), Some(b'{' | b'[')) {
            self.output.push(b',');
        }
        self
    }

    /// Starts an object member.
    pub fn write_key(&mut self, key: &str) -> &mut Self {
        self.write_separator().write_string(key).write_raw(":")
    }

    pub fn write_string(&mut self, text: &str) -> &mut Self {
        crate::string_text::escape_text(text, 0, self.write_raw("\"").output);
        self.write_raw("\"")
    }

    pub fn write_strings<T: AsRef<str>>(&mut self, texts: impl IntoIterator<Item = T>) -> &mut Self {
        self.write_raw("[");
        for text in texts {
            self.write_separator().write_string(text.as_ref());
        }
        self.write_raw("]")
    }

    #[inline]
    pub fn write_integer(&mut self, value: impl itoa::Integer) -> &mut Self {
        self.write_raw(itoa::Buffer::new().format(value))
    }

    pub fn write_boolean(&mut self, value: bool) -> &mut Self {
        self.write_raw(if value { "true" } else { "false" })
    }

    /// `None` is `null`; NaN and the infinities are strings.
    pub fn write_double(&mut self, value: impl Into<Option<f64>>) -> &mut Self {
        match value.into() {
            Some(value) if value.is_finite() => self.write_raw(format_double(value)),
            Some(value) => self.write_string(&format_double(value)),
            None => self.write_raw("null"),
        }
    }

    pub fn write_score(&mut self, score: Option<f32>) -> &mut Self {
        match score.filter(|score| score.is_finite()) {
            Some(score) => self.write_raw(format_float(score)),
            None => self.write_raw("null"),
        }
    }

    pub fn write_tree(&mut self, value: &Json) -> &mut Self {
        match value {
            Json::Null => self.write_raw("null"),
            Json::Boolean(value) => self.write_boolean(*value),
            Json::Number(text) => self.write_raw(text),
            Json::String(text) => self.write_string(text),
            Json::Array(elements) => {
                self.write_raw("[");
                for element in elements {
                    self.write_separator().write_tree(element);
                }
                self.write_raw("]")
            }
            Json::Object(members) => {
                self.write_raw("{");
                for (key, member) in members {
                    self.write_key(key).write_tree(member);
                }
                self.write_raw("}")
            }
        }
    }
}

/// Java's `Double.toString`, which also names the buckets of a `range` aggregation.
pub fn format_double(value: f64) -> String {
    format_shortest(value, value)
}

/// Java's `Float.toString`.
pub fn format_float(value: f32) -> String {
    format_shortest(value, value.into())
}

fn format_shortest(digits: impl std::fmt::Debug + std::fmt::UpperExp, value: f64) -> String {
    if value.is_infinite() {
        return if value > 0.0 { "Infinity" } else { "-Infinity" }.to_owned();
    }
    if value == 0.0 || value.is_nan() || (1e-3..1e7).contains(&value.abs()) {
        return format!("{digits:?}");
    }
    let text = format!("{digits:E}");
    if text.contains('.') { text } else { text.replace('E', ".0E") }
}
