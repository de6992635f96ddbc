//! Reads a stored document. It was validated when it was written, by rules that admit more than a general
//! JSON parser does (lone surrogates, numbers of any length), so this reader checks nothing.
//!
//! Invariant: every read advances, so even damaged input ends a loop.

use std::borrow::Cow;

use dunlin_core::{Result, format_error};

use crate::{scan_string, unescape_string};

pub struct DocumentCursor<'a> {
    rest: &'a str,
}

impl<'a> DocumentCursor<'a> {
    pub fn new(source: &'a [u8]) -> Result<Self> {
        let text = std::str::from_utf8(source)
            .map_err(|error| format_error!(Corrupt, "a stored document is not UTF-8: {error}"))?;
        Ok(Self::from_text(text))
    }

    pub fn from_text(text: &'a str) -> Self {
        Self { rest: text }
    }

    #[inline]
    fn take_bytes(&mut self, length: usize) -> &'a str {
        let taken;
        (taken, self.rest) = self.rest.split_at_checked(length).unwrap_or((self.rest, ""));
        taken
    }

    /// The first byte of the next value, key or closing bracket. The end reads as `}`.
    #[inline]
    pub fn peek_byte(&mut self) -> u8 {
        self.take_bytes(
            self.rest.bytes().take_while(|&byte| byte <= b' ' || byte == b',' || byte == b':').count(),
        );
        self.rest.bytes().next().unwrap_or(b'}')
    }

    /// Steps into the object or array that [`Self::peek_byte`] found.
    #[inline]
    pub fn enter_container(&mut self) {
        self.take_bytes(1);
    }

    /// Whether the current object or array has another entry. If not, steps out of it.
    #[inline]
    pub fn has_next_entry(&mut self) -> bool {
        let is_end = matches!(self.peek_byte(), b'}' | b']');
        self.take_bytes(usize::from(is_end));
        !is_end
    }

    /// The string at the cursor with its quotes, and whether it has escapes.
    #[inline]
    fn take_string(&mut self) -> (&'a str, bool) {
        let (end, has_escapes) = scan_string(self.rest.as_bytes(), 1).unwrap_or((self.rest.len(), false));
        (self.take_bytes(end + 1), has_escapes)
    }

    /// The content of the string or key at the cursor.
    #[inline]
    pub fn read_string(&mut self) -> Cow<'a, str> {
        let (quoted, has_escapes) = self.take_string();
        let content = quoted.get(1..quoted.len().saturating_sub(1)).unwrap_or_default();
        if !has_escapes {
            return content.into();
        }
        let mut decoded = Vec::with_capacity(content.len());
        unescape_string(content.as_bytes(), &mut decoded);
        String::from_utf8(decoded).unwrap_or_default().into()
    }

    /// The JSON text of the next value.
    pub fn read_raw_value(&mut self) -> &'a str {
        self.peek_byte();
        let (start, mut depth) = (self.rest, 0);
        loop {
            match self.peek_byte() {
                b'"' => _ = self.take_string(),
                bracket @ (b'{' | b'[' | b'}' | b']') => {
                    depth += if matches!(bracket, b'{' | b'[') { 1 } else { -1 };
                    self.take_bytes(1);
                }
                _ => {
                    _ = self.take_bytes(
                        self.rest.bytes().take_while(|byte| *byte > b' ' && !b",]}".contains(byte)).count(),
                    )
                }
            }
            if depth <= 0 {
                return &start[..start.len() - self.rest.len()];
            }
        }
    }
}
