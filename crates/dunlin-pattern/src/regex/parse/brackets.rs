//! Classes in brackets, such as `[a-z&&[^x]]`.

use dunlin_core::Result;
use regex_syntax::hir::ClassUnicode;

use super::escapes::Escape;
use super::{Parser, WHITESPACE, create_range};
use crate::regex::Dialect;
use crate::regex::folding::CaseFolding;
use crate::regex::named_classes::{find_posix_class, parse_definition};

impl<'a> Parser<'a> {
    /// Follows the opening bracket.
    pub(super) fn parse_brackets(&mut self) -> Result<ClassUnicode> {
        self.unicode_members.clear();
        self.parse_nested_brackets(true)
    }

    fn parse_nested_brackets(&mut self, is_outermost: bool) -> Result<ClassUnicode> {
        let is_negated = self.take_prefix("^");
        let mut set = self.parse_union(true)?;
        while self.take_prefix("&&") {
            set.intersect(&self.parse_union(false)?);
        }
        self.take_character()?;
        // Java ignores case in each member, and grok in the whole class.
        if is_outermost && self.dialect == Dialect::Grok {
            let mut members = ClassUnicode::new(std::mem::take(&mut self.unicode_members));
            members.intersect(&set);
            set = self.get_folding().expand_set_apart_from_ascii(set);
            set.union(&self.get_folding().expand_set(members));
        }
        if is_negated {
            set.negate();
        }
        self.charge_set(set)
    }

    /// Stops before `&&` or the closing bracket.
    fn parse_union(&mut self, is_first_operand: bool) -> Result<ClassUnicode> {
        let (mut ranges, mut member_count) = (Vec::new(), 0);
        while !self.rest.starts_with("&&")
            && (!self.rest.starts_with(']') || is_first_operand && member_count == 0)
        {
            if !is_first_operand && self.rest.starts_with('&') {
                return Err(self.create_unsupported_error("an unescaped [&] after [&&]"));
            }
            let (start, member) = (self.rest, self.parse_member()?);
            let is_unicode = match start[..start.len() - self.rest.len()].to_ascii_lowercase().as_str() {
                r"\d" | r"\h" | r"\s" | r"\w" | r"\p{ascii}" | "[:ascii:]" | "[:^ascii:]" => false,
                text => !text.starts_with('[') || text.starts_with("[:"),
            };
            self.unicode_members.extend(member.iter().filter(|_| is_unicode));
            ranges.extend(self.charge_set(member)?.iter());
            member_count += 1;
        }
        if member_count == 0 {
            return Err(self.create_unsupported_error("[&&] without two operands"));
        }
        Ok(ClassUnicode::new(ranges))
    }

    /// The name in `[:name:]`, whose opening bracket has been taken.
    fn take_posix_name(&mut self) -> Option<&'a str> {
        let inner = self.rest.strip_prefix(':')?;
        let (name, rest) =
            inner.split_at(inner.find(|letter: char| !letter.is_ascii_alphabetic() && letter != '^')?);
        self.rest = rest.strip_prefix(":]")?;
        Some(name)
    }

    /// Follows its opening bracket.
    fn parse_posix_class(&mut self) -> Result<Option<ClassUnicode>> {
        let Some(name) = self.take_posix_name() else { return Ok(None) };
        let class_name = name.strip_prefix('^').unwrap_or(name);
        let set = match self.dialect {
            Dialect::Grok => find_posix_class(class_name),
            Dialect::Java if self.is_stored && find_posix_class(class_name).is_some() => {
                parse_definition(&format!("[[:{class_name}:]]")).map(|set| self.get_folding().expand_set(set))
            }
            // Java would match the letters of the name.
            Dialect::Java => None,
        };
        let mut set =
            set.ok_or_else(|| self.create_unsupported_error(format_args!("the class [:{name:.100}:]")))?;
        if name.starts_with('^') {
            set.negate();
        }
        Ok(Some(set))
    }

    fn parse_member(&mut self) -> Result<ClassUnicode> {
        let is_java = self.dialect == Dialect::Java;
        let choose_folding = |parser: &Self, character| {
            if is_java { parser.choose_folding(character) } else { Ok(CaseFolding::None) }
        };
        let start = match self.take_prefix("[") {
            true if let Some(set) = self.parse_posix_class()? => Escape::Set(set),
            true => Escape::Set(self.run_nested(|parser| parser.parse_nested_brackets(false))?),
            false => self.parse_range_end()?,
        };
        let is_range = self.rest.strip_prefix('-').is_some_and(|rest| match rest.as_bytes() {
            [b']', ..] => false,
            [b'[', ..] => !is_java,
            [b'&', b'&', ..] => is_java,
            _ => true,
        });
        let first = match start {
            Escape::Character(first) if is_range => first,
            Escape::Character(character) => {
                return Ok(choose_folding(self, character)?.expand_character(character));
            }
            Escape::Set(_) if is_range && !is_java && !self.is_stored => {
                return Err(self.create_error("a range starts with a class"));
            }
            Escape::Set(set) => return Ok(set),
        };
        self.take_character()?;
        if self.rest.starts_with('[') {
            return Err(self.create_unsupported_error("a range that ends with an unescaped bracket"));
        }
        match self.parse_range_end()? {
            Escape::Character(last) if first <= last => {
                Ok(choose_folding(self, first)?.expand_set(create_range(first, last)))
            }
            _ => Err(self.create_error("the range is invalid")),
        }
    }

    fn parse_range_end(&mut self) -> Result<Escape> {
        let is_java = self.dialect == Dialect::Java;
        match self.take_character()? {
            '\\' if !is_java && self.take_prefix("b") => Ok(Escape::Character('\x08')),
            '\\' if self.rest.starts_with("v-") && self.take_prefix("v") => Ok(Escape::Character('\x0b')),
            '\\' => self.parse_escape(true),
            // Java would ignore it, unlike most other engines.
            character
                if is_java
                    && !self.is_stored
                    && self.flags.has_comments
                    && (WHITESPACE.contains(&character) || character == '#') =>
            {
                Err(self
                    .create_unsupported_error("unescaped whitespace or [#] in a class under the flag [x]"))
            }
            character => Ok(Escape::Character(character)),
        }
    }
}
