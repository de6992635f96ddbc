//! Matches a part of a token that is delimited by punctuation, such as `ioexception` in `java.io.ioexception`.

use super::PartSketch;
use crate::analyzer::convert_to_str;

#[derive(Clone, Debug)]
pub struct TokenFragment {
    pub(super) text: String,
    pub(crate) sketch: PartSketch,
    /// A matching token may have more characters before `text`, if punctuation separates them from it.
    pub is_start_open: bool,
    /// The same for the characters after `text`.
    pub is_end_open: bool,
}

impl TokenFragment {
    /// `text` is a token, as the analyzer emits it.
    pub fn new(text: String, is_start_open: bool, is_end_open: bool) -> Self {
        Self { sketch: PartSketch::from_fragment(text.as_bytes()), text, is_start_open, is_end_open }
    }

    pub fn get_text(&self) -> &str {
        &self.text
    }

    /// `token` is lowercased.
    pub fn matches_token(&self, token: &[u8]) -> bool {
        let text = self.text.as_bytes();
        let Some(last_start) = token.len().checked_sub(text.len()) else { return false };
        let is_boundary = |offset: usize| {
            offset == 0
                || offset == token.len()
                || convert_to_str(token).split_at_checked(offset).is_some_and(|(before, after)| {
                    !before.ends_with(char::is_alphanumeric) || !after.starts_with(char::is_alphanumeric)
                })
        };
        let min_start = if self.is_end_open { 0 } else { last_start };
        let max_start = if self.is_start_open { last_start } else { 0 };
        (min_start..max_start + 1).any(|start| {
            token.get(start) == text.first()
                && token[start..].starts_with(text)
                && is_boundary(start)
                && is_boundary(start + text.len())
        })
    }
}
