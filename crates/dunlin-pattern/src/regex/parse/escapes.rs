//! What follows a backslash.

use std::fmt::Write;

use dunlin_core::Result;
use regex_syntax::hir::ClassUnicode;

use super::Parser;
use crate::regex::Dialect;
use crate::regex::assertion::Assertion;
use crate::regex::named_classes::{find_escape_class, find_property_class};

pub(super) enum Escape {
    Character(char),
    Set(ClassUnicode),
}

/// Replaces each `\Q...\E` by escapes of its characters, as Java does before it parses.
pub(super) fn expand_quotations(mut pattern: &str) -> String {
    let mut output = String::new();
    while let Some((before, escaped)) = pattern.split_once('\\') {
        output += before;
        pattern = match escaped.strip_prefix('Q') {
            Some(quotation) => {
                let (text, rest) = quotation.split_once(r"\E").unwrap_or((quotation, ""));
                text.chars().for_each(|character| _ = write!(output, r"\x{{{:x}}}", u32::from(character)));
                rest
            }
            None => {
                let (character, rest) = escaped.split_at(escaped.ceil_char_boundary(1));
                output.extend(["\\", character]);
                rest
            }
        };
    }
    output + pattern
}

impl Parser<'_> {
    pub(super) fn take_assertion(&mut self) -> Result<Option<Assertion>> {
        let is_unicode = self.flags.has_unicode_classes || self.dialect == Dialect::Grok;
        let assertion = match self.rest.as_bytes() {
            [b'b', b'{', b'g', ..] => return Err(self.create_unsupported_error(r"[\b{g}]")),
            [letter @ (b'b' | b'B'), ..] => {
                Assertion::WordBoundary { is_unicode, is_negated: *letter == b'B' }
            }
            [b'A', ..] => Assertion::TextStart,
            [b'z', ..] => Assertion::TextEnd,
            [b'Z', ..] => Assertion::LastLineEnd(self.get_line_ends()),
            _ => return Ok(None),
        };
        self.take_character().map(|_| Some(assertion))
    }

    /// Returns the number of its group.
    pub(super) fn take_backreference(&mut self) -> Result<Option<usize>> {
        let group = if self.take_prefix("k<") {
            let name = self.take_until('>')?;
            self.group_numbers.get(name).copied()
        } else if self.rest.starts_with(|digit| matches!(digit, '1'..='9')) {
            // Java takes as many digits as name a group. In grok, more digits are an octal escape.
            let digit_count = self.rest.bytes().take(6).take_while(u8::is_ascii_digit).count();
            let min_length = if self.dialect == Dialect::Java { 1 } else { digit_count };
            let parse_group = |length| Some((self.rest[..length].parse().ok()?, length));
            let mut groups = (min_length..=digit_count).rev().filter_map(parse_group);
            groups.find(|(group, _)| *group <= self.are_groups_closed.len()).map(|(group, length)| {
                self.rest = &self.rest[length..];
                group
            })
        } else {
            return Ok(None);
        };
        let group = group.filter(|group| self.are_groups_closed[group - 1]);
        group
            .map(Some)
            .ok_or_else(|| self.create_unsupported_error("a reference to a group that has not ended"))
    }

    /// Takes from `min_count` to `max_count` digits.
    fn take_number(&mut self, radix: u32, min_count: usize, max_count: usize) -> Option<u32> {
        let count = self.rest.chars().take(max_count).take_while(|digit| digit.is_digit(radix)).count();
        let digits;
        (digits, self.rest) = self.rest.split_at(count);
        (count >= min_count).then(|| u32::from_str_radix(digits, radix).unwrap_or(0))
    }

    /// Follows `\u`. Two of them may be a surrogate pair.
    fn take_code_unit(&mut self) -> Option<u32> {
        let first = self.take_number(16, 4, 4)?;
        if char::from_u32(first).is_some() || !self.take_prefix(r"\u") {
            return Some(first);
        }
        let units = [first as u16, self.take_number(16, 4, 4)? as u16];
        char::decode_utf16(units).next()?.ok().map(u32::from)
    }

    pub(super) fn parse_escape(&mut self, is_in_brackets: bool) -> Result<Escape> {
        let (letter, is_java) = (self.take_character()?, self.dialect == Dialect::Java);
        let code = match letter {
            'p' | 'P' => return self.parse_property(letter == 'P', is_in_brackets),
            'V' if !is_java => None,
            _ if let Some(mut set) =
                find_escape_class(letter.to_ascii_lowercase(), self.dialect, self.flags) =>
            {
                if letter.is_ascii_uppercase() {
                    set.negate();
                }
                return self.charge_set(set).map(Escape::Set);
            }
            'a' => Some(0x07),
            't' => Some(0x09),
            'n' => Some(0x0a),
            'v' => Some(0x0b),
            'f' => Some(0x0c),
            'r' => Some(0x0d),
            'e' => Some(0x1b),
            'c' => Some(self.take_character()?)
                .filter(char::is_ascii_uppercase)
                .map(|letter| u32::from(letter) ^ 64),
            'u' if is_java || self.is_stored => self.take_code_unit(),
            'x' if self.take_prefix("{") => self.take_number(16, 1, 8).filter(|_| self.take_prefix("}")),
            'x' if is_java => self.take_number(16, 2, 2),
            // In grok, it is a byte.
            'x' => self.take_number(16, 1, 2).filter(|&byte| byte < 0x80 || self.is_stored),
            '0' if is_java => {
                self.take_number(8, 1, if self.rest.starts_with(['0', '1', '2', '3']) { 3 } else { 2 })
            }
            '0' => self.take_number(8, 0, 2),
            _ => Some(u32::from(letter)).filter(|_| !letter.is_ascii_alphanumeric()),
        };
        let character = code.and_then(char::from_u32).map(Escape::Character);
        character.ok_or_else(|| {
            self.create_unsupported_error(format_args!(r"this form of the escape [\{letter}]"))
        })
    }

    fn parse_property(&mut self, mut is_negated: bool, is_in_brackets: bool) -> Result<Escape> {
        let name = if self.take_prefix("{") {
            is_negated ^= self.dialect == Dialect::Grok && self.take_prefix("^");
            self.take_until('}')?.to_owned()
        } else if self.dialect == Dialect::Java || self.is_stored {
            self.take_character()?.to_string()
        } else {
            String::new()
        };
        let find_other_class =
            || find_property_class(&name, Dialect::Grok, self.flags).filter(|_| self.is_stored);
        let set = find_property_class(&name, self.dialect, self.flags).or_else(find_other_class);
        let mut set =
            set.ok_or_else(|| self.create_unsupported_error(format_args!(r"the class [\p{{{name:.100}}}]")))?;
        // In brackets, grok ignores case in the whole class.
        if self.dialect == Dialect::Grok && !is_in_brackets && !name.eq_ignore_ascii_case("ascii") {
            set = self.get_folding().expand_set(set);
        }
        if is_negated {
            set.negate();
        }
        self.charge_set(set).map(Escape::Set)
    }
}
