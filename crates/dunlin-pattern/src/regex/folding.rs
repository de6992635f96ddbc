//! Which characters are equal when case is ignored.

use std::sync::LazyLock;

use regex_syntax::hir::{ClassUnicode, ClassUnicodeRange};

use super::named_classes::parse_definition;

/// A class with the first character of a pair also matches the second. Ascending.
type CasePairs = Vec<(char, char)>;

/// Java compares a character's uppercase form, and the lowercase form of that.
static JAVA_PAIRS: LazyLock<CasePairs> = LazyLock::new(|| {
    let list_pairs =
        |character| [convert_to_uppercase(character), fold_case(character)].map(|key| (key, character));
    let mut pairs = Vec::from_iter(list_cased_characters().into_iter().flat_map(list_pairs));
    pairs.sort_unstable();
    pairs
});

static UNICODE_PAIRS: LazyLock<CasePairs> = LazyLock::new(|| {
    let (mut characters, get_key) =
        (list_cased_characters(), |&character: &char| CaseFolding::Unicode.fold_character(character));
    characters.sort_by_cached_key(get_key);
    let groups = characters.chunk_by(|left, right| get_key(left) == get_key(right));
    let mut pairs = Vec::from_iter(groups.flat_map(|group| {
        group.iter().flat_map(move |&first| group.iter().map(move |&second| (first, second)))
    }));
    pairs.sort_unstable();
    pairs
});

fn list_cased_characters() -> Vec<char> {
    let set = parse_definition(r"\p{Changes_When_Casemapped}");
    set.iter().flat_map(ClassUnicode::iter).flat_map(|range| range.start()..=range.end()).collect()
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) enum CaseFolding {
    None,
    Ascii,
    /// Java's flags `iu`.
    JavaUnicode,
    /// Unicode's simple case folding, in which the Turkish `İ` and `ı` have no other case.
    Unicode,
}

fn convert_to_uppercase(character: char) -> char {
    let mut characters = character.to_uppercase();
    characters.next().filter(|_| characters.len() == 0).unwrap_or(character)
}

fn fold_case(character: char) -> char {
    convert_to_uppercase(character).to_lowercase().next().unwrap_or(character)
}

fn create_set(characters: impl IntoIterator<Item = char>) -> ClassUnicode {
    ClassUnicode::new(characters.into_iter().map(|character| ClassUnicodeRange::new(character, character)))
}

impl CaseFolding {
    /// The same for all characters that are equal.
    pub fn fold_character(self, character: char) -> char {
        match (self, character) {
            (Self::None, _) | (Self::Unicode, 'İ' | 'ı') => character,
            (Self::Ascii, _) => character.to_ascii_lowercase(),
            _ => fold_case(character),
        }
    }

    /// The characters that are equal to `character`.
    pub fn expand_character(self, character: char) -> ClassUnicode {
        self.expand_set(create_set([self.fold_character(character)]))
    }

    /// As [`Self::expand_set`], but `ſ` does not add `s`, nor the reverse.
    pub fn expand_set_apart_from_ascii(self, set: ClassUnicode) -> ClassUnicode {
        let mut result = ClassUnicode::empty();
        for range in [ClassUnicodeRange::new('\0', '\x7f'), ClassUnicodeRange::new('\u{80}', char::MAX)] {
            let (mut part, bounds) = (set.clone(), ClassUnicode::new([range]));
            part.intersect(&bounds);
            part = self.expand_set(part);
            part.intersect(&bounds);
            result.union(&part);
        }
        result
    }

    /// Adds the other cases of the members.
    pub fn expand_set(self, mut set: ClassUnicode) -> ClassUnicode {
        let pairs: &CasePairs = match self {
            Self::None => return set,
            Self::Ascii | Self::Unicode => &UNICODE_PAIRS,
            Self::JavaUnicode => &JAVA_PAIRS,
        };
        let is_allowed =
            |&&(first, second): &&(char, char)| self != Self::Ascii || first.is_ascii() && second.is_ascii();
        let added_characters = set.iter().flat_map(|range| {
            let start = pairs.partition_point(|pair| pair.0 < range.start());
            let pairs = pairs[start..].iter().take_while(|pair| pair.0 <= range.end()).filter(is_allowed);
            pairs.map(|pair| pair.1).filter(|character| !(range.start()..=range.end()).contains(character))
        });
        set.union(&create_set(added_characters));
        set
    }
}
