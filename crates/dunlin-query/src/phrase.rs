//! Phrases of token tests, and matching them against tokenized text.

use std::collections::BTreeSet;
use std::ops::Range;

use dunlin_core::{HashMap, is_step_interrupted};
use dunlin_segment::{
    FilterProbe, MAX_TOKEN_CHARACTERS, TokenFragment, TokenMatcher, tokenize, tokenize_unsplit,
};

use crate::matcher::TermMatcher;

#[derive(Clone, Debug)]
pub(crate) enum TokenTest {
    Exact(String),
    Fragment(TokenFragment),
    Pattern(TermMatcher),
}

impl TokenTest {
    pub fn get_exact_token(&self) -> Option<&str> {
        if let Self::Exact(token) = self { Some(token) } else { None }
    }

    fn matches_token(&self, token: &str) -> bool {
        match self {
            Self::Exact(expected) => expected == token,
            Self::Fragment(fragment) => fragment.matches_token(token.as_bytes()),
            Self::Pattern(matcher) => matcher.matches_term(token),
        }
    }
}

/// The position and the byte range of each token that passes a test, kept at the first of equal tests.
type TokenLists = Vec<Vec<(i64, Range<usize>)>>;

/// Elasticsearch's default `position_increment_gap` between the values of an array.
const POSITION_GAP: i64 = 100;

pub(crate) fn may_span_values(slop: u32, token_count: usize) -> bool {
    slop > 0 && i64::from(slop) + token_count as i64 > POSITION_GAP
}

/// The tokens of one row that pass the tests of a phrase.
pub(crate) struct PhrasePositions {
    lists: TokenLists,
    next_position: i64,
    pub token_count: u32,
}

impl PhrasePositions {
    pub fn new(phrase: &Phrase) -> Self {
        Self { lists: vec![Vec::new(); phrase.tests.len()], next_position: 0, token_count: 0 }
    }

    /// Leaves the positions of `text`, a number or a boolean between the strings of a row.
    pub fn skip_value(&mut self, text: &str) {
        tokenize(text, |_, _| self.next_position += 1);
        self.next_position += POSITION_GAP;
    }
}

/// A single token is a phrase too.
#[derive(Clone, Debug)]
pub(crate) struct Phrase {
    /// Never empty. Only the last may be a pattern. The first and the last may be fragments if `slop` is 0.
    pub tests: Vec<TokenTest>,
    /// For each test, the index of the first that equals it.
    first_equal_tests: Vec<usize>,
    pub slop: u32,
    pub probe: FilterProbe,
    /// For a fragment: the same phrase on words that are not split at 255 characters.
    pub unsplit: Option<Box<Phrase>>,
    is_unsplit: bool,
}

impl Phrase {
    pub fn new(tests: Vec<TokenTest>, slop: u32) -> Self {
        let probe = FilterProbe::from_tokens(tests.iter().filter_map(|test| match test {
            TokenTest::Exact(token) => Some((token.as_str(), false)),
            TokenTest::Fragment(fragment) => Some((fragment.get_text(), true)),
            TokenTest::Pattern(_) => None,
        }));
        let mut indexes = HashMap::default();
        let find_first = |(index, test): (usize, _)| {
            TokenTest::get_exact_token(test).map_or(index, |token| *indexes.entry(token).or_insert(index))
        };
        let first_equal_tests =
            if tests.len() > 1 { tests.iter().enumerate().map(find_first).collect() } else { Vec::new() };
        Self {
            first_equal_tests,
            slop: if tests.len() > 1 { slop } else { 0 },
            tests,
            probe,
            unsplit: None,
            is_unsplit: false,
        }
    }

    /// `tokens` is not empty. With `is_prefix`, the last is a prefix.
    pub fn from_tokens(tokens: &[String], is_prefix: bool, slop: u32) -> Self {
        let create_test = |(index, token): (usize, &String)| match is_prefix && index + 1 == tokens.len() {
            true => TokenTest::Pattern(TermMatcher::from_prefix(token)),
            false => TokenTest::Exact(token.clone()),
        };
        Self::new(tokens.iter().enumerate().map(create_test).collect(), slop)
    }

    /// `unsplit_tests` are from [`tokenize_unsplit`].
    pub fn from_fragment(tests: Vec<TokenTest>, unsplit_tests: Vec<TokenTest>) -> Self {
        let unsplit = Self { is_unsplit: true, ..Self::new(unsplit_tests, 0) };
        Self { unsplit: Some(Box::new(unsplit)), ..Self::new(tests, 0) }
    }

    fn visit_tokens(&self, text: &str, visit: impl FnMut(&str, Range<usize>)) {
        match self.is_unsplit {
            false => tokenize(text, visit),
            true if text.len() > MAX_TOKEN_CHARACTERS => tokenize_unsplit(text, visit),
            // No word is split, so the other phrase finds every occurrence.
            true => {}
        }
    }

    /// Whether an occurrence can have tokens of several values of an array.
    pub fn may_span_values(&self) -> bool {
        may_span_values(self.slop, self.tests.len())
    }

    pub fn has_occurrence(&self, text: &str) -> bool {
        let mut is_found = false;
        self.visit_occurrences(text, |_, _| is_found = true);
        is_found
    }

    /// Calls `action` with the tests in the form that a segment takes.
    pub fn call_with_matchers<Output>(&self, action: impl FnOnce(&[TokenMatcher]) -> Output) -> Output {
        match &self.tests[..] {
            [TokenTest::Exact(token)] => return action(&[TokenMatcher::Exact(token)]),
            [TokenTest::Fragment(fragment)] => return action(&[TokenMatcher::Fragment(fragment)]),
            _ => {}
        }
        let predicates: Vec<_> =
            self.tests.iter().map(|test| |token: &str| test.matches_token(token)).collect();
        let matchers = self.tests.iter().zip(&predicates).map(|(test, predicate)| match test {
            TokenTest::Exact(token) => TokenMatcher::Exact(token),
            TokenTest::Fragment(fragment) => TokenMatcher::Fragment(fragment),
            TokenTest::Pattern(matcher) => TokenMatcher::Pattern {
                prefix: matcher.get_prefix(),
                substrings: matcher.get_substrings(),
                predicate,
            },
        });
        action(&matchers.collect::<Vec<_>>())
    }

    /// Also returns the number of tokens of `text`.
    fn list_matching_tokens(&self, text: &str) -> (TokenLists, u32) {
        let mut token_count = 0_u32;
        let mut lists: TokenLists = vec![Vec::new(); self.tests.len()];
        self.visit_tokens(text, |token, range| {
            if is_step_interrupted(self.tests.len()) {
                return;
            }
            for (index, test) in self.tests.iter().enumerate() {
                if self.first_equal_tests[index] == index && test.matches_token(token) {
                    lists[index].push((token_count.into(), range.clone()));
                }
            }
            token_count += 1;
        });
        (lists, token_count)
    }

    /// The number of tokens of `text`, and the phrase's frequency in it, which is 0 exactly if it has no occurrence.
    pub fn measure_frequency(&self, text: &str) -> (u32, f32) {
        if self.slop > 0 {
            let (lists, token_count) = self.list_matching_tokens(text);
            return (token_count, self.sum_window_weights(&lists));
        }
        let mut frequency = 0.0;
        let token_count =
            self.visit_occurrences(text, |_, distance| frequency += 1.0 / (1.0 + distance as f32));
        (token_count, frequency)
    }

    /// Appends `text`, the next value of a row, to `positions`.
    pub fn append_positions(&self, text: &str, positions: &mut PhrasePositions) {
        let (lists, token_count) = self.list_matching_tokens(text);
        for (output, list) in positions.lists.iter_mut().zip(lists) {
            output.extend(
                list.into_iter().map(|(position, range)| (positions.next_position + position, range)),
            );
        }
        positions.next_position += i64::from(token_count) + POSITION_GAP;
        positions.token_count += token_count;
    }

    /// The frequency in a row with several values. Requires a `slop` above 0.
    pub fn measure_row_frequency(&self, positions: &PhrasePositions) -> f32 {
        self.sum_window_weights(&positions.lists)
    }

    /// Lucene's `SloppyPhraseMatcher`. It advances the leftmost word until it passes the next one, and counts only the
    /// narrowest of those windows. A word that reaches the token of its next repetition advances that too. A final
    /// prefix likewise skips each token at which another word is.
    fn sum_window_weights(&self, lists: &TokenLists) -> f32 {
        // `position - index in phrase` of the token at `offset` in the list of the test at `index`.
        let get_start = |index: usize, offset: usize| {
            Some(lists[self.first_equal_tests[index]].get(offset)?.0 - index as i64)
        };
        let (mut offsets, mut next_repetitions) = (vec![0; lists.len()], vec![None; lists.len()]);
        let (mut last_repetitions, mut cursors) = (vec![None; lists.len()], BTreeSet::new());
        for (index, &first_index) in self.first_equal_tests.iter().enumerate() {
            if let Some(previous) = last_repetitions[first_index].replace(index) {
                (next_repetitions[previous], offsets[index]) = (Some(index), offsets[previous] + 1);
            }
            let Some(start) = get_start(index, offsets[index]) else { return 0.0 };
            cursors.insert((start, index));
        }
        let prefix_index = self.tests.len() - 1;
        let matches_prefix = |&index: &usize| {
            matches!(&self.tests[prefix_index], TokenTest::Pattern(matcher)
                if self.tests[index].get_exact_token().is_some_and(|token| matcher.matches_term(token)))
        };
        let prefixed_indexes = Vec::from_iter((0..prefix_index).filter(matches_prefix));
        let find_colliding_prefix = |offsets: &[usize]| {
            let get_position = |index: usize| Some(get_start(index, offsets[index])? + index as i64);
            let collides = |&index: &usize| get_position(index) == get_position(prefix_index);
            prefixed_indexes.iter().any(collides).then_some(prefix_index)
        };
        let initial_collision = find_colliding_prefix(&offsets);
        // Returns the new start of the test at `first_index`, or `None` if a list is exhausted.
        let mut advance_cursor = |cursors: &mut BTreeSet<(i64, usize)>, first_index: usize| {
            let mut pending_index = Some(first_index);
            while let Some(index) = pending_index {
                cursors.remove(&(get_start(index, offsets[index])?, index));
                offsets[index] += 1;
                let start = get_start(index, offsets[index]);
                cursors.insert((start.filter(|_| !is_step_interrupted(1 + prefixed_indexes.len()))?, index));
                pending_index = next_repetitions[index]
                    .filter(|&next| offsets[next] == offsets[index])
                    .or_else(|| find_colliding_prefix(&offsets));
            }
            get_start(first_index, offsets[first_index])
        };
        if initial_collision.is_some_and(|index| advance_cursor(&mut cursors, index).is_none()) {
            return 0.0;
        }
        let (mut frequency, mut is_exhausted) = (0.0, false);
        while !is_exhausted
            && let (Some(&(mut start, index)), Some(&(second_start, _))) =
                (cursors.first(), cursors.iter().nth(1))
        {
            let mut distance = i64::MAX;
            while start <= second_start && !is_exhausted {
                distance = distance.min(cursors.last().map_or(0, |last| last.0 - start));
                match advance_cursor(&mut cursors, index) {
                    Some(next_start) => start = next_start,
                    None => is_exhausted = true,
                }
            }
            if distance <= self.slop.into() {
                frequency += 1.0 / (1 + distance) as f32;
            }
        }
        frequency
    }

    /// Calls `visit(byte ranges of the tokens, distance)` for each occurrence in `text`, and returns the
    /// number of tokens of `text`. As in Lucene, the distance is the spread of `position - index in phrase`
    /// over the tokens, so swapping two neighbours costs 2, and no position serves two tests.
    pub fn visit_occurrences(&self, text: &str, mut visit: impl FnMut(&[Range<usize>], u32)) -> u32 {
        let mut token_count = 0;
        if let [test] = &self.tests[..] {
            self.visit_tokens(text, |token, range| {
                token_count += 1;
                if test.matches_token(token) {
                    visit(&[range], 0);
                }
            });
            return token_count;
        }
        let (lists, token_count) = self.list_matching_tokens(text);
        // `start` is the least `position - index` of an occurrence.
        let (slop, mut next_start) = (i64::from(self.slop), -(self.tests.len() as i64));
        let starts = lists[0]
            .iter()
            .flat_map(|entry| std::mem::replace(&mut next_start, entry.0 + 1).max(entry.0 - slop)..=entry.0);
        let (mut ranges, mut next_positions) = (Vec::new(), vec![0; self.tests.len()]);
        for start in starts.take_while(|_| !is_step_interrupted(self.tests.len())) {
            ranges.clear();
            let (mut least, mut greatest) = (i64::MAX, start);
            for (index, &list_index) in self.first_equal_tests.iter().enumerate() {
                let least_position = (start + index as i64).max(if list_index == index {
                    0
                } else {
                    next_positions[list_index]
                });
                let list = &lists[list_index];
                let mut later = list[list.partition_point(|entry| entry.0 < least_position)..].iter();
                let is_exact = self.tests[index].get_exact_token().is_some();
                let found = later.find(|entry| is_exact || !ranges.contains(&entry.1));
                let Some((position, range)) = found.filter(|entry| entry.0 - index as i64 <= start + slop)
                else {
                    break;
                };
                (least, greatest) =
                    (least.min(position - index as i64), greatest.max(position - index as i64));
                next_positions[list_index] = position + 1;
                ranges.push(range.clone());
            }
            if ranges.len() == self.tests.len() && least == start {
                visit(&ranges, (greatest - start) as u32);
            }
        }
        token_count
    }
}
