//! Mixed fields: undeclared fields that hold strings beside plain numbers or booleans. In them, a string that spells
//! a number or a boolean is that value. In a field of strings only, `"1.10"` and `"1.1"` stay different.
//!
//! Invariant: no segment decides by itself whether a field is mixed. Each reports the kinds of its values at the paths
//! for which that matters. If [`crate::FieldInspection`] finds a path mixed, the search runs again with it in `mixed_paths`.

use std::collections::hash_map::Entry;
use std::ops::Bound;
use std::sync::Arc;

use dunlin_core::{HashMap, Result, matches_wildcard};
use dunlin_schema::ValueOptions;

use super::Compiler;
use super::field::{FieldClass, KEYWORD, Source, Usage, ValueField};
use super::node::{BoolNode, Leaf, Node, PatternFields};
use super::predicate::{
    analyze_text, check_template_literals, compares_numbers_as_text, compile_mixed_range,
    count_required_tokens, create_phrase_values_node, create_values_node, list_equal_dates,
    list_equal_values,
};
use crate::conversion::{Conversion, round_number};
use crate::{
    DEFAULT_FIELDS_PATTERN, FragmentScope, InspectedPath, Literal, MatchOptions, Operator, Predicate, Value,
};

fn create_mixed_conversion() -> Conversion {
    Conversion::Mixed(Box::new(Conversion::Raw))
}

/// Equality with those of `texts` that spell a number or a boolean.
fn create_equality_node(texts: impl Iterator<Item = String>, class: &FieldClass) -> Node {
    let options = match class {
        FieldClass::Undeclared { options, .. } => {
            ValueOptions { has_text_dates: false, ignore_above: None, ..*options }
        }
        _ => ValueOptions::default(),
    };
    let values = texts.filter_map(|text| Some(round_number(Value::parse_scalar(&text)?, &options, false)));
    let ranges = values.map(|value| (Bound::Included(value.clone()), Bound::Included(value)));
    create_values_node(&create_mixed_conversion().apply_options(options), ranges.collect())
}

/// `node` matches the tokens of `literals`. The result treats a value that spells a number or a boolean as that value.
fn adapt_equality_node(node: Node, literals: &[Literal], class: &FieldClass, matches_scalars: bool) -> Node {
    let texts = literals.iter().map(|literal| literal.text.clone());
    // A sign is not part of a token, so `node` matches both "5" and "-5".
    let negate_text = |text: String| text.strip_prefix('-').map_or(format!("-{text}"), str::to_owned);
    let either_sign = create_equality_node(texts.clone().chain(texts.clone().map(negate_text)), class);
    let excluded = either_sign.subtract_node(create_phrase_values_node(&node, &create_mixed_conversion()));
    let text = node.subtract_node(excluded);
    if matches_scalars { Node::create_union(vec![text, create_equality_node(texts, class)]) } else { text }
}

/// The options and tokens of a text such as `GET 404`, of which one word spells a number or a boolean.
fn find_scalar_words(predicate: &Predicate) -> Result<Option<(&MatchOptions, Vec<String>)>> {
    let Predicate::Match(
        options @ MatchOptions { value, fuzziness: None, is_prefix: false, comparison: None, .. },
    ) = predicate
    else {
        return Ok(None);
    };
    if options.operator == Operator::AndAcrossFields
        || value.time_range.is_some()
        || Value::parse_scalar(&value.text).is_some()
    {
        return Ok(None);
    }
    let tokens = analyze_text(&value.text)?;
    Ok(tokens.iter().any(|token| Value::parse_scalar(token).is_some()).then_some((options, tokens)))
}

/// What a predicate matches in a mixed field and not in another.
enum MixedReading<'a> {
    /// See [`find_scalar_words`].
    Words(&'a MatchOptions, Vec<String>),
    /// A phrase such as `"(404)"`, whose only token spells a number or a boolean.
    PunctuatedScalar,
    /// A pattern also matches the text of plain numbers.
    NumberText,
    /// See [`compile_mixed_range`].
    Range,
    /// An empty string is no value.
    Exists,
    /// See [`adapt_equality_node`].
    Equality(&'a [Literal]),
}

impl<'a> MixedReading<'a> {
    /// `None` if `predicate` means the same whether or not a field of `class` is mixed.
    fn from_predicate(predicate: &'a Predicate, class: &FieldClass) -> Result<Option<Self>> {
        let FieldClass::Undeclared {
            has_keyword_strings,
            options: ValueOptions { has_text_scalars: false, .. },
            ..
        } = class
        else {
            return Ok(None);
        };
        if !has_keyword_strings && let Some((options, tokens)) = find_scalar_words(predicate)? {
            return Ok(Some(Self::Words(options, tokens)));
        }
        let has_digit = |pattern: &str| pattern.contains(|character: char| character.is_ascii_digit());
        let is_scalar = |literal: &Literal| Value::parse_scalar(&literal.text).is_some();
        Ok(match predicate {
            _ if compares_numbers_as_text(predicate, class) => Some(Self::Range),
            Predicate::Exists | Predicate::Range { lower: None, upper: None } => Some(Self::Exists),
            Predicate::Prefix { prefix: pattern, .. } | Predicate::Wildcard { pattern, .. } => {
                let may_match = pattern.chars().all(|character| "0123456789+-.eE*?\\".contains(character));
                (may_match && has_digit(pattern)).then_some(Self::NumberText)
            }
            Predicate::Phrase { value, is_prefix: false, fragment: None, .. }
                if !has_keyword_strings && !is_scalar(value) =>
            {
                matches!(&analyze_text(&value.text)?[..], [token] if Value::parse_scalar(token).is_some())
                    .then_some(Self::PunctuatedScalar)
            }
            Predicate::Regexp { pattern, .. } => has_digit(pattern).then_some(Self::NumberText),
            _ => list_equal_values(predicate)
                .filter(|literals| literals.iter().any(is_scalar))
                .map(Self::Equality),
        })
    }
}

impl Compiler<'_> {
    /// Makes segments report the kinds of values at `path`.
    pub(super) fn inspect_path(&mut self, path: &str) -> &mut InspectedPath {
        self.inspected_paths.entry(path.to_owned()).or_default()
    }

    /// Records that the request reads the strings at `path` differently if it is mixed. Returns whether it is known to be.
    fn inspect_strings(&mut self, path: &String) -> bool {
        self.inspect_path(path).affects_strings = true;
        self.mixed_paths.contains(path)
    }

    pub(super) fn is_undeclared(&mut self, path: &str) -> bool {
        self.find_undeclared_class(path).is_some()
    }

    pub(super) fn may_be_mixed(&mut self, path: &str) -> bool {
        matches!(self.find_undeclared_class(path), Some(FieldClass::Undeclared { options, .. }) if !options.has_text_scalars)
    }

    fn find_undeclared_class(&mut self, path: &str) -> Option<FieldClass> {
        let (_, class) = self.resolver.resolve_name(path).ok()?.pop()?;
        matches!(class, FieldClass::Undeclared { .. }).then_some(class)
    }

    /// If `path` is an undeclared field that `pattern` selects, whether its strings are keywords, and its options.
    fn find_selected_options(&mut self, pattern: &str, path: &str) -> Option<(bool, ValueOptions)> {
        match matches_wildcard(pattern, path).then(|| self.find_undeclared_class(path))?? {
            FieldClass::Undeclared { has_keyword_strings, options, .. } => {
                Some((has_keyword_strings, options))
            }
            _ => None,
        }
    }

    /// Replaces the inspected paths and patterns with those of `candidate_paths` that they select.
    pub(super) fn retain_candidate_paths(&mut self, candidate_paths: &[String]) {
        let inspected_paths = std::mem::take(&mut self.inspected_paths);
        let patterns: Vec<_> = inspected_paths.iter().filter(|(_, usage)| usage.is_pattern).collect();
        for path in candidate_paths {
            if let Some(usage) = inspected_paths.get(path) {
                *self.inspect_path(path) = *usage;
            }
            if self.subfield_patterns.iter().any(|pattern| matches_wildcard(pattern, path))
                && self.may_be_mixed(path)
            {
                self.inspect_path(path).affects_scalars = true;
            }
            for (pattern, usage) in &patterns {
                match self.find_selected_options(pattern, path) {
                    Some((false, _)) if usage.affects_scalars || usage.affects_dates => {
                        let entry = self.inspect_path(path);
                        entry.affects_scalars |= usage.affects_scalars;
                        entry.affects_dates |= usage.affects_dates;
                    }
                    Some((true, _)) if usage.affects_strings || usage.affects_dates => {
                        let entry = self.inspect_path(path);
                        entry.affects_strings |= usage.affects_strings;
                        entry.affects_dates |= usage.affects_dates;
                    }
                    _ => {}
                }
            }
        }
    }

    /// Matches each of `tokens` as a word, or as the number or boolean that it spells.
    fn compile_scalar_words(
        &mut self,
        predicate: &Predicate,
        options: &MatchOptions,
        tokens: &[String],
        class: &FieldClass,
    ) -> Result<Node> {
        let compile_token = |compiler: &mut Self, token: &String| {
            let literal = Literal::from_text(token);
            let predicate = Predicate::Match(MatchOptions::new(literal.clone(), Operator::Or));
            let node = compiler.compile_counted(&predicate, class, false)?;
            Ok(match Value::parse_scalar(token) {
                Some(_) => {
                    let mut node = adapt_equality_node(node, &[literal], class, true);
                    compiler.resolver.apply_overflow_mode(&mut node);
                    node
                }
                None => node,
            })
        };
        let should = self.compile_tokens(predicate, tokens, compile_token)?;
        let min_should_count = count_required_tokens(options, tokens.len());
        Ok(BoolNode { should, min_should_count, ..BoolNode::default() }.simplify())
    }

    /// Gives each mixed path of `fields` the node that it has in a query that names it. A search of all fields for one
    /// value already finds it quoted and plain, and is not adapted, so that a lookup of an identifier stays one pass.
    pub(super) fn adapt_to_mixed_paths(
        &mut self,
        fields: &mut PatternFields,
        predicate: &Predicate,
    ) -> Result<()> {
        let selects_all = matches!(fields.pattern.as_str(), "*" | DEFAULT_FIELDS_PATTERN);
        let create_class = |has_keyword_strings, options| FieldClass::Undeclared {
            has_keyword_strings,
            is_named: false,
            options,
        };
        let is_affected = |has_keyword_strings| {
            Result::<_>::Ok(
                match MixedReading::from_predicate(
                    predicate,
                    &create_class(has_keyword_strings, ValueOptions::default()),
                )? {
                    Some(MixedReading::Exists | MixedReading::Equality(_)) => !selects_all,
                    reading => reading.is_some(),
                },
            )
        };
        let affects_text = is_affected(false)?;
        let has_keywords = fields.rules.rules.iter().any(|rule| rule.has_keyword_strings());
        let affects_keywords = has_keywords && is_affected(true)?;
        let positions = (0..fields.rules.list_date_templates().count()).map(Some).chain([None]);
        let mut affects_dates = false;
        for (has_keyword_strings, date_template) in
            positions.map(|position| (false, position)).chain(has_keywords.then_some((true, None)))
        {
            let has_text_dates = fields.rules.has_text_dates();
            let options = ValueOptions { date_template, has_text_dates, ..ValueOptions::default() };
            affects_dates |=
                self.find_text_date_class(predicate, &create_class(has_keyword_strings, options))?.is_some();
        }
        if !affects_text && !affects_keywords && !affects_dates {
            return Ok(());
        }
        let usage = self.inspect_path(&fields.pattern);
        usage.is_pattern = true;
        usage.affects_scalars |= affects_text;
        usage.affects_strings |= affects_keywords;
        usage.affects_dates |= affects_dates;
        let mut nodes = HashMap::<_, Arc<Node>>::default();
        let keyword_paths = self.keyword_paths.iter().filter(|_| affects_dates).map(|path| (path, false));
        for (path, is_mixed) in keyword_paths.chain(self.mixed_paths.iter().map(|path| (path, true))) {
            let key = self.find_selected_options(&fields.pattern, path);
            let Some(key) =
                key.filter(|key| !is_mixed || if key.0 { affects_keywords } else { affects_text })
            else {
                continue;
            };
            let memberships =
                [self.scalar_paths, self.keyword_paths].map(|paths| paths.binary_search(path).is_ok());
            // A pattern of digits matches only the field's strings, as it does if the field is not mixed.
            if selects_all
                && !key.0
                && memberships[0]
                && matches!(
                    MixedReading::from_predicate(predicate, &create_class(key.0, key.1))?,
                    Some(MixedReading::NumberText)
                )
            {
                continue;
            }
            let node = match nodes.entry((key, is_mixed, memberships)) {
                Entry::Occupied(entry) => entry.into_mut(),
                Entry::Vacant(entry) => {
                    let class = create_class(key.0, key.1);
                    let class = self.find_word_field_class(path, predicate, &class)?.unwrap_or(class);
                    let mut node = self.compile_counted(predicate, &class, true)?;
                    if is_mixed && let Some(reading) = MixedReading::from_predicate(predicate, &class)? {
                        node = self.compile_mixed_reading(reading, path, predicate, &class, node, true)?;
                    }
                    let node = Arc::new(node);
                    fields.declared_nodes.push(node.clone());
                    entry.insert(node)
                }
            };
            fields.mixed_nodes.insert(path.clone(), node.clone());
        }
        Ok(())
    }

    /// `literal` stands for a value of `field`, as `missing` and `search_after` do. A quoted number there makes a field
    /// of plain numbers mixed.
    pub fn inspect_literal(&mut self, field: &ValueField, literal: Option<&Literal>) {
        if let (Source::Columns(path), Some(literal)) = (&field.parts[0].0, literal)
            && let Some(usage) = self.inspected_paths.get_mut(path)
            && matches!(field.get_conversion(), Conversion::Raw | Conversion::RawWithDates { .. })
        {
            usage.has_quoted_literal |= literal.is_string && Value::parse_scalar(&literal.text).is_some();
        }
    }

    /// The date that the quoted number `literal` is in the format of the template of `field`, if that is in `date_paths`.
    pub fn read_numeric_date(&mut self, field: &ValueField, literal: &Literal) -> Option<Value> {
        let (Source::Columns(path), Conversion::Formatted(inner, format)) = &field.parts[0] else {
            return None;
        };
        Value::parse_number(&literal.text).filter(|_| literal.is_string)?;
        let time = format.parse_date(
            &literal.text,
            &literal.default_format_zone.as_ref()?.load_zone().ok()?,
            false,
        )?;
        self.inspect_path(path).has_numeric_date_literal = true;
        self.date_paths.contains(path).then(|| Value::from_timestamp(time, inner.has_nanoseconds()))
    }

    /// `literal` is the `missing` of bucket keys. If it is quoted and `field` is a declared number or boolean, its values
    /// make the field mixed in the indexes that do not declare it, so that all give `literal` the same key.
    pub fn inspect_missing_key(&mut self, field: &ValueField, literal: &Literal) {
        use Conversion::{Boolean, Double, Float, Long, Rounded};
        if let [(Source::Columns(path), Long | Double | Float | Rounded(_) | Boolean)] = &field.parts[..]
            && literal.is_string
        {
            self.inspect_path(path).is_declared_scalar = true;
        }
    }

    /// The values that an aggregation or a sort reads from the field `name`.
    pub fn resolve_values(&mut self, name: &str, usage: Usage) -> Result<ValueField> {
        let mut field = self.resolver.resolve_values(name, usage)?;
        if let [(Source::Columns(path), conversion @ (Conversion::Raw | Conversion::RawWithDates { .. }))] =
            &mut field.parts[..]
            && !self.resolver.get_mapping().find_value_options(path).has_text_scalars
            && self.inspect_strings(path)
        {
            *conversion = Conversion::Mixed(Box::new(conversion.clone()));
        }
        let mapping = self.resolver.get_mapping();
        if let [(Source::Columns(path), conversion)] = &mut field.parts[..]
            && usage != Usage::Dates
            && mapping.find_field(name).is_none()
        {
            // The resolver has already applied `has_text_dates`.
            let mut options = mapping.find_value_options(path);
            options.has_text_dates = false;
            options.has_text_scalars &= usage != Usage::Numbers;
            options.ignore_above.take_if(|_| usage == Usage::Numbers);
            *conversion = conversion.clone().apply_options(options);
        }
        if let [(Source::Columns(path), conversion)] = &mut field.parts[..]
            && usage != Usage::Keys
            && mapping.find_field(name).is_none()
            && let Some(format) = self.resolver.resolve_template_format(path)?
        {
            *conversion = Conversion::Formatted(Box::new(conversion.clone()), format);
        }
        Ok(field)
    }

    /// If `predicate` reads the dates of a field of `class` as text once that field has a word, the class that does so.
    fn find_text_date_class(
        &mut self,
        predicate: &Predicate,
        class: &FieldClass,
    ) -> Result<Option<FieldClass>> {
        let FieldClass::Undeclared { has_keyword_strings, is_named, options } = *class else {
            return Ok(None);
        };
        let is_affected = if has_keyword_strings {
            list_equal_dates(predicate, is_named).next().is_some()
        } else {
            let template = self.resolver.resolve_class_template(class)?;
            self.find_date_tokens(predicate).may_have_date_among_words(template.as_ref())
        };
        Ok((is_affected && !options.has_text_dates).then_some(FieldClass::Undeclared {
            has_keyword_strings,
            is_named,
            options: ValueOptions { has_text_dates: true, ..options },
        }))
    }

    /// The result of [`Self::find_text_date_class`], if `path` is known to have a word.
    fn find_word_field_class(
        &mut self,
        path: &String,
        predicate: &Predicate,
        class: &FieldClass,
    ) -> Result<Option<FieldClass>> {
        match self.keyword_paths.binary_search(path) {
            Ok(_) => self.find_text_date_class(predicate, class),
            Err(_) => Ok(None),
        }
    }

    /// Fails if `predicate` has an invalid date, and the undeclared field at `path` has dates but no word or number.
    fn check_date_literals(
        &mut self,
        path: &String,
        predicate: &Predicate,
        class: &FieldClass,
    ) -> Result<()> {
        let template = self.resolver.resolve_class_template(class)?;
        let Err(error) = check_template_literals(predicate, template.as_ref()) else { return Ok(()) };
        let usage = self.inspect_path(path);
        (usage.has_invalid_date_literal, usage.affects_dates) = (true, true);
        // The error would fail the whole search, so a word in any of its indexes prevents it.
        let has_words = self.keyword_paths.contains(path)
            || self.wordless_paths.values().any(|paths| paths.contains(path));
        if self.date_paths.contains(path) && !has_words { Err(error) } else { Ok(()) }
    }

    /// Adapts `node`, which is `predicate` compiled for the undeclared field at `path`, to the kinds of that field's values.
    pub fn adapt_to_mixed_field(
        &mut self,
        path: &String,
        predicate: &Predicate,
        class: &FieldClass,
        node: Node,
        is_lenient: bool,
    ) -> Result<Node> {
        if !is_lenient {
            self.check_date_literals(path, predicate, class)?;
        }
        if self.find_text_date_class(predicate, class)?.is_some() {
            self.inspect_path(path).affects_dates = true;
        }
        let word_field_class = self.find_word_field_class(path, predicate, class)?;
        let (class, node) = match &word_field_class {
            Some(class) => (class, self.compile_counted(predicate, class, true)?),
            None => (class, node),
        };
        if let Predicate::Phrase { fragment: Some(FragmentScope::TextOrClause(_)), .. } = predicate {
            self.inspect_path(path).is_ambiguous = true;
        }
        let Some(reading) = MixedReading::from_predicate(predicate, class)? else { return Ok(node) };
        self.inspect_path(path).affects_scalars |= matches!(
            reading,
            MixedReading::Words(..) | MixedReading::PunctuatedScalar | MixedReading::NumberText
        );
        if self.inspect_strings(path) {
            self.compile_mixed_reading(reading, path, predicate, class, node, is_lenient)
        } else {
            Ok(node)
        }
    }

    /// Adapts `node`, which is `predicate` compiled for `class`, to the mixed field at `path`.
    fn compile_mixed_reading(
        &mut self,
        reading: MixedReading,
        path: &String,
        predicate: &Predicate,
        class: &FieldClass,
        node: Node,
        is_lenient: bool,
    ) -> Result<Node> {
        let mut node = match reading {
            MixedReading::Words(..) | MixedReading::PunctuatedScalar
                if is_lenient && self.scalar_paths.binary_search(path).is_ok() =>
            {
                let other_strings = create_phrase_values_node(&node, &create_mixed_conversion());
                node.subtract_node(Node::All(1.0).subtract_node(other_strings))
            }
            MixedReading::PunctuatedScalar => node,
            MixedReading::Words(options, tokens) => {
                self.compile_scalar_words(predicate, options, &tokens, class)?
            }
            MixedReading::Range => compile_mixed_range(predicate, class)?,
            MixedReading::Exists => {
                let options = self.resolver.get_mapping().find_value_options(path);
                Leaf::Exists(create_mixed_conversion().apply_options(options)).into()
            }
            MixedReading::NumberText => {
                let must = vec![self.compile_counted(predicate, &FieldClass::Typed(KEYWORD), true)?];
                let filter = vec![Leaf::Exists(Conversion::Numbers).into()];
                Node::create_union(vec![node, BoolNode { must, filter, ..BoolNode::default() }.simplify()])
            }
            MixedReading::Equality(literals) => {
                // One token of a longer text equals no number.
                let is_token = matches!(predicate, Predicate::Match(options) if options.operator == Operator::AndAcrossFields);
                adapt_equality_node(node, literals, class, !is_token)
            }
        };
        self.resolver.apply_overflow_mode(&mut node);
        Ok(node)
    }
}
