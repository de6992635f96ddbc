//! Anchors and word boundaries.

use std::sync::LazyLock;

use super::class::CharacterClass;
use super::named_classes::parse_definition;

pub(super) const JAVA_LINE_TERMINATORS: [char; 5] = ['\n', '\r', '\u{85}', '\u{2028}', '\u{2029}'];

static NONSPACING_MARKS: LazyLock<CharacterClass> = LazyLock::new(|| create_class(r"\p{Mn}"));
static LETTERS_AND_DIGITS: LazyLock<CharacterClass> = LazyLock::new(|| create_class(r"[\p{L}\p{Nd}]"));

fn create_class(definition: &str) -> CharacterClass {
    let set = parse_definition(definition);
    CharacterClass::new(
        set.iter().flat_map(|set| set.iter()).map(|range| (range.start(), range.end())).collect(),
    )
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum LineEnds {
    LineFeed,
    /// `JAVA_LINE_TERMINATORS`, and CRLF as one.
    Java,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Assertion {
    TextStart,
    TextEnd,
    /// At the end of the text, or before a line terminator that ends it.
    LastLineEnd(LineEnds),
    /// Never at the end of the text, except of an empty one if `matches_empty_text`.
    LineStart {
        line_ends: LineEnds,
        matches_empty_text: bool,
    },
    LineEnd(LineEnds),
    WordBoundary {
        is_unicode: bool,
        is_negated: bool,
    },
}

impl LineEnds {
    /// The length of the terminator that starts `after`.
    fn measure_terminator(self, before: &str, after: &str) -> Option<usize> {
        match (self, after.chars().next()?) {
            (Self::LineFeed, character) => (character == '\n').then_some(1),
            (Self::Java, '\n') if before.ends_with('\r') => None,
            (Self::Java, '\r') if after.starts_with("\r\n") => Some(2),
            (Self::Java, character) => {
                JAVA_LINE_TERMINATORS.contains(&character).then(|| character.len_utf8())
            }
        }
    }

    fn follows_terminator(self, before: &str, after: &str) -> bool {
        match self {
            Self::LineFeed => before.ends_with('\n'),
            Self::Java => {
                before.ends_with(JAVA_LINE_TERMINATORS)
                    && !(before.ends_with('\r') && after.starts_with('\n'))
            }
        }
    }
}

/// Whether the last character of `text` is part of a word. A nonspacing mark is if it modifies a letter or a digit.
fn ends_in_word(text: &str, is_unicode: bool, step_count: &mut usize) -> bool {
    match text.chars().next_back() {
        None => false,
        Some(character) if character.is_ascii() => character.is_ascii_alphanumeric() || character == '_',
        Some(character) if is_unicode => regex_syntax::is_word_character(character),
        Some(_) => {
            let base = text.trim_end_matches(|character| NONSPACING_MARKS.contains(character));
            *step_count += text.len() - base.len();
            base.len() < text.len() && base.ends_with(|character| LETTERS_AND_DIGITS.contains(character))
        }
    }
}

impl Assertion {
    pub fn is_satisfied(self, text: &str, position: usize, step_count: &mut usize) -> bool {
        let (before, after) = text.split_at(position);
        match self {
            Self::TextStart => before.is_empty(),
            Self::TextEnd => after.is_empty(),
            Self::LastLineEnd(line_ends) => {
                after.is_empty() || line_ends.measure_terminator(before, after) == Some(after.len())
            }
            Self::LineEnd(line_ends) => {
                after.is_empty() || line_ends.measure_terminator(before, after).is_some()
            }
            Self::LineStart { matches_empty_text, .. } if after.is_empty() => {
                matches_empty_text && before.is_empty()
            }
            Self::LineStart { line_ends, .. } => {
                before.is_empty() || line_ends.follows_terminator(before, after)
            }
            Self::WordBoundary { is_unicode, is_negated } => {
                let is_word_after = !after.is_empty()
                    && ends_in_word(&text[..text.ceil_char_boundary(position + 1)], is_unicode, step_count);
                (ends_in_word(before, is_unicode, step_count) != is_word_after) != is_negated
            }
        }
    }
}
