//! The characters of `\w`, `\p{Alpha}`, `[:alpha:]` and the like in each dialect.

use regex_syntax::hir::{Class, ClassUnicode, ClassUnicodeRange, HirKind};

use super::Dialect;
use super::parse::Flags;

/// Java's name of each POSIX class, and its definition for Unicode.
const POSIX_CLASSES: [(&str, &str); 14] = [
    ("Alnum", r"[\p{Alphabetic}\d]"),
    ("Alpha", r"\p{Alphabetic}"),
    ("ASCII", r"[[:ascii:]]"),
    ("Blank", r"[\p{Zs}\t]"),
    ("Cntrl", r"\p{Cc}"),
    ("Digit", r"\d"),
    ("Graph", r"[^\s\p{Cc}\p{Cn}]"),
    ("Lower", r"\p{Lowercase}"),
    ("Print", r"[[^\s\p{Cc}\p{Cn}]\p{Zs}]"),
    ("Punct", r"\p{P}"),
    ("Space", r"\s"),
    ("Upper", r"\p{Uppercase}"),
    ("Word", r"\w"),
    ("XDigit", r"[\d\p{Hex_Digit}]"),
];
const CASED_CHARACTERS: &str = r"[\p{Lowercase}\p{Uppercase}\p{Lt}]";

/// `definition` is one class in the syntax of `regex-syntax`.
pub(super) fn parse_definition(definition: &str) -> Option<ClassUnicode> {
    match regex_syntax::parse(definition).ok()?.into_kind() {
        HirKind::Class(Class::Unicode(set)) => Some(set),
        HirKind::Literal(literal) => {
            let character = str::from_utf8(&literal.0).ok()?.parse().ok()?;
            Some(ClassUnicode::new([ClassUnicodeRange::new(character, character)]))
        }
        _ => None,
    }
}

/// For the lowercase `letter` of an escape such as `\d`.
pub(super) fn find_escape_class(letter: char, dialect: Dialect, flags: Flags) -> Option<ClassUnicode> {
    parse_definition(match (letter, dialect) {
        ('d', _) if flags.has_unicode_classes => r"\d",
        ('s', _) if flags.has_unicode_classes => r"\s",
        ('w', _) if flags.has_unicode_classes => r"\w",
        ('d', _) => "[[:digit:]]",
        ('s', _) => "[[:space:]]",
        ('w', _) => "[[:word:]]",
        ('h', Dialect::Grok) => "[[:xdigit:]]",
        ('h', Dialect::Java) => r"[\p{Zs}\t\x{180E}]",
        ('v', Dialect::Java) => r"[\n-\r\x{85}\x{2028}\x{2029}]",
        _ => return None,
    })
}

/// For `[:name:]` in a grok pattern.
pub(super) fn find_posix_class(name: &str) -> Option<ClassUnicode> {
    parse_definition(match name {
        "xdigit" => "[[:xdigit:]]",
        "punct" => r"[\p{P}[:punct:]]",
        _ => POSIX_CLASSES.iter().find(|class| class.0.to_lowercase() == name)?.1,
    })
}

/// For `\p{name}`. Blocks and Java's `java...` classes are not supported.
pub(super) fn find_property_class(name: &str, dialect: Dialect, flags: Flags) -> Option<ClassUnicode> {
    if !name.chars().all(|character| character.is_ascii_alphanumeric() || "_=".contains(character)) {
        return None;
    }
    let find_values = |properties: &[&str], value: &str| {
        let is_value = !value.contains('=') && !value.to_lowercase().starts_with("is");
        properties
            .iter()
            .filter(|_| is_value)
            .find_map(|prefix| parse_definition(&format!(r"\p{{{prefix}{value}}}")))
    };
    if dialect == Dialect::Grok {
        return match name.to_lowercase() {
            name if name == "punct" => parse_definition(r"\p{P}"),
            name => find_posix_class(&name).or_else(|| find_values(&[""], &name)),
        };
    }
    let find_category = |name: &str| match name {
        "Lu" | "Ll" | "Lt" if flags.ignores_case => find_values(&["gc="], "LC"),
        "LC" => find_values(&["gc="], name),
        _ if matches!(name.as_bytes(), [b'A'..=b'Z'] | [b'A'..=b'Z', b'a'..=b'z']) => {
            find_values(&["gc="], name)
        }
        _ => None,
    };
    let find_unicode_class = |name: &str| match name.to_lowercase().as_str() {
        "lower" | "upper" | "lowercase" | "uppercase" | "titlecase" if flags.ignores_case => {
            parse_definition(CASED_CHARACTERS)
        }
        "titlecase" => parse_definition(r"\p{Lt}"),
        "hex_digit" | "hexdigit" => parse_definition(r"[\d\p{Hex_Digit}]"),
        name @ ("alphabetic" | "assigned" | "control" | "ideographic" | "letter" | "lowercase"
        | "punctuation" | "uppercase" | "white_space" | "whitespace" | "emoji") => find_values(&[""], name),
        name => parse_definition(POSIX_CLASSES.iter().find(|class| class.0.eq_ignore_ascii_case(name))?.1),
    };
    match name.split_once('=') {
        Some(("sc" | "script", script)) => find_values(&["sc="], script),
        Some(("gc" | "general_category", category)) => find_category(category),
        Some(_) => None,
        None if let Some(name) = name.strip_prefix("Is") => {
            find_unicode_class(name).or_else(|| find_category(name)).or_else(|| find_values(&["sc="], name))
        }
        None if name == "Word" || !POSIX_CLASSES.iter().any(|class| class.0 == name) => find_category(name),
        None if flags.has_unicode_classes => find_unicode_class(name),
        None if flags.ignores_case && matches!(name, "Lower" | "Upper") => parse_definition("[[:alpha:]]"),
        None => parse_definition(&format!("[[:{}:]]", name.to_lowercase())),
    }
}
