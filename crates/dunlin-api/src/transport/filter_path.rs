//! `filter_path`. What is kept of a response is copied byte for byte.
//!
//! The patterns form one nondeterministic automaton over object keys, whose state set is a bit mask, so
//! filtering is linear in the response and allocates nothing per value.

use std::borrow::Cow;

use dunlin_core::{Result, format_error, matches_wildcard};

const MAX_STEP_COUNT: usize = u128::BITS as usize;
/// Above a document's limit plus the depth at which a response holds documents.
const MAX_DEPTH: usize = 1_024;

#[derive(Clone, Debug)]
enum Step {
    Key(String),
    Wildcard(String),
    /// `**`: any number of keys.
    AnyPath,
    End,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct PathFilter {
    steps: Vec<Step>,
    root: State,
    /// The steps of the patterns that start with `-`.
    exclusion_mask: u128,
    end_mask: u128,
}

#[derive(Clone, Copy, Debug, Default)]
struct State {
    active_steps: u128,
    /// An inclusion has matched this path or a parent, or there is no inclusion.
    is_included: bool,
}

impl PathFilter {
    pub fn parse(text: &str) -> Result<Self> {
        let mut filter = Self::default();
        for pattern in dunlin_dsl::split_list(text) {
            let first_step = filter.steps.len();
            let path = pattern.strip_prefix('-').unwrap_or(pattern).replace("\\.", "\0");
            filter.steps.extend(path.split('.').map(|key| match key.replace('\0', ".") {
                key if key == "**" => Step::AnyPath,
                key if key.contains('*') => Step::Wildcard(key),
                key => Step::Key(key),
            }));
            filter.steps.push(Step::End);
            if filter.steps.len() > MAX_STEP_COUNT {
                return Err(format_error!(
                    LimitExceeded,
                    "[filter_path] exceeds the limit of {MAX_STEP_COUNT} keys and patterns"
                ));
            }
            filter.root.active_steps |= filter.activate_step(first_step);
            filter.end_mask |= 1 << (filter.steps.len() - 1);
            if pattern.starts_with('-') {
                (first_step..filter.steps.len()).for_each(|step| filter.exclusion_mask |= 1 << step);
            }
        }
        filter.root.is_included = filter.root.active_steps & !filter.exclusion_mask == 0;
        Ok(filter)
    }

    /// The step, and those that follow it if it can match no key.
    fn activate_step(&self, step: usize) -> u128 {
        1 << step | if matches!(self.steps[step], Step::AnyPath) { self.activate_step(step + 1) } else { 0 }
    }

    /// `None` if nothing at or below `key` can be kept.
    fn advance_state(&self, state: State, key: &[u8]) -> Option<State> {
        let (mut remaining, mut active_steps) = (state.active_steps, 0);
        while remaining != 0 {
            let step = remaining.trailing_zeros() as usize;
            remaining &= remaining - 1;
            active_steps |= match &self.steps[step] {
                Step::Key(expected) if expected.as_bytes() == key => self.activate_step(step + 1),
                Step::Wildcard(pattern)
                    if pattern == "*" || matches_wildcard(pattern, &String::from_utf8_lossy(key)) =>
                {
                    self.activate_step(step + 1)
                }
                Step::AnyPath => self.activate_step(step),
                _ => 0,
            };
        }
        let matched_ends = active_steps & self.end_mask;
        let is_included = state.is_included || matched_ends != 0;
        let can_be_included = is_included || active_steps & !self.exclusion_mask != 0;
        (matched_ends & self.exclusion_mask == 0 && can_be_included)
            .then_some(State { active_steps, is_included })
    }

    /// False only if the filter removes everything at `path`.
    pub fn may_keep(&self, path: &[&str]) -> bool {
        path.iter().try_fold(self.root, |state, key| self.advance_state(state, key.as_bytes())).is_some()
    }

    /// `json` is valid, since Dunlin wrote it and has validated the documents in it.
    pub fn filter_json(self, json: &[u8]) -> Vec<u8> {
        FilterStream::new(self).filter_part(json)
    }
}

/// An open object or array.
struct Container {
    state: State,
    is_object: bool,
    has_input: bool,
    has_output: bool,
    /// The length of `FilterStream::pending` before this container's key and opening bracket.
    pending_length: usize,
}

/// Filters one JSON value that arrives in parts. A part ends before a bracket that follows no key.
pub(crate) struct FilterStream {
    filter: PathFilter,
    containers: Vec<Container>,
    /// The keys and opening brackets that are written once something inside them is kept.
    pending: Vec<u8>,
    /// The depth within a value that the previous part left unfinished, and whether all of that value is kept.
    unfinished_value: (isize, bool),
}

impl FilterStream {
    pub fn new(filter: PathFilter) -> Self {
        Self { filter, containers: Vec::new(), pending: Vec::new(), unfinished_value: (0, false) }
    }

    pub fn filter_part(&mut self, json: &[u8]) -> Vec<u8> {
        let (mut output, (depth, mut is_kept)) = (Vec::with_capacity(json.len()), self.unfinished_value);
        let mut scanner = Scanner { json, position: 0, depth };
        if depth > 0 {
            let rest = scanner.read_value();
            output.extend_from_slice(if is_kept { rest } else { &[] });
        }
        while let token = scanner.peek_token()
            && scanner.position < json.len()
        {
            if matches!(token, b'}' | b']') {
                scanner.position += 1;
                self.close_container(token, &mut output);
            } else {
                is_kept = self.start_member(&mut scanner, &mut output);
            }
        }
        self.unfinished_value = (scanner.depth, is_kept);
        output
    }

    /// Opens the next value, or reads it whole if the filter does not divide it. Returns whether it was copied.
    fn start_member(&mut self, scanner: &mut Scanner, output: &mut Vec<u8>) -> bool {
        let (mut state, pending_length) = (Some(self.filter.root), self.pending.len());
        if let Some(parent) = self.containers.last_mut() {
            parent.has_input = true;
            let key = parent.is_object.then(|| scanner.read_value());
            state = key
                .map_or(Some(parent.state), |key| self.filter.advance_state(parent.state, &decode_key(key)));
            if state.is_some() {
                self.pending.extend(parent.has_output.then_some(b','));
                self.pending.extend_from_slice(key.unwrap_or_default());
                self.pending.extend(key.map(|_| b':'));
            }
        }
        let opening = scanner.peek_token();
        if let Some(state) = state
            && (!state.is_included || state.active_steps & self.filter.exclusion_mask != 0)
            && self.containers.len() <= MAX_DEPTH
            && matches!(opening, b'{' | b'[')
        {
            scanner.position += 1;
            self.pending.push(opening);
            let is_object = opening == b'{';
            self.containers.push(Container {
                state,
                is_object,
                has_input: false,
                has_output: false,
                pending_length,
            });
            return false;
        }
        let is_kept = state.is_some_and(|state| state.is_included);
        self.finish_member(Some(scanner.read_value()).filter(|_| is_kept), pending_length, output);
        is_kept
    }

    fn close_container(&mut self, bracket: u8, output: &mut Vec<u8>) {
        let Some(container) = self.containers.pop() else { return };
        let is_kept = container.has_output
            || !container.has_input && container.state.is_included
            || self.containers.is_empty();
        self.finish_member(is_kept.then_some(&[bracket]), container.pending_length, output);
    }

    /// `kept_bytes` is `None` if the member is removed.
    fn finish_member(&mut self, kept_bytes: Option<&[u8]>, pending_length: usize, output: &mut Vec<u8>) {
        let Some(bytes) = kept_bytes else { return self.pending.truncate(pending_length) };
        output.append(&mut self.pending);
        output.extend_from_slice(bytes);
        if let Some(parent) = self.containers.last_mut() {
            parent.has_output = true;
        }
    }
}

/// It only finds the ends of values. A validating parser would refuse the lone surrogate escapes that documents
/// may hold.
struct Scanner<'a> {
    json: &'a [u8],
    position: usize,
    /// Above 0 if the input ended within the last value that was read.
    depth: isize,
}

impl<'a> Scanner<'a> {
    /// Moves past whitespace and separators. The end of the input reads as a closing brace.
    fn peek_token(&mut self) -> u8 {
        loop {
            match self.json.get(self.position) {
                Some(b',' | b':' | ..=b' ') => self.position += 1,
                byte => return byte.copied().unwrap_or(b'}'),
            }
        }
    }

    fn read_value(&mut self) -> &'a [u8] {
        self.peek_token();
        let start = self.position;
        loop {
            let token = self.peek_token();
            if self.position >= self.json.len() {
                return self.json.get(start..).unwrap_or_default();
            }
            self.position += 1;
            match token {
                b'"' => self.skip_rest_of_string(),
                b'{' | b'[' => self.depth += 1,
                b'}' | b']' => self.depth -= 1,
                _ => {
                    while !matches!(self.json.get(self.position), None | Some(b',' | b'}' | b']' | ..=b' ')) {
                        self.position += 1;
                    }
                }
            }
            if self.depth <= 0 {
                return self.json.get(start..self.position).unwrap_or_default();
            }
        }
    }

    fn skip_rest_of_string(&mut self) {
        while let Some(offset) =
            self.json.get(self.position..).and_then(|rest| memchr::memchr2(b'"', b'\\', rest))
        {
            self.position += offset + 1;
            if self.json[self.position - 1] == b'"' {
                return;
            }
            self.position += 1;
        }
    }
}

/// A key that is not valid Unicode keeps its escapes.
fn decode_key(quoted: &[u8]) -> Cow<'_, [u8]> {
    let content = quoted.get(1..quoted.len().saturating_sub(1)).unwrap_or_default();
    let decoded = content.contains(&b'\\').then(|| serde_json::from_slice::<String>(quoted).ok()).flatten();
    decoded.map_or(content.into(), |text| text.into_bytes().into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keeps_inclusions_without_exclusions() {
        let json = r#"{"a":{"b":[{"c":1.50,"d":2},{"d":3},7],"e":{}},"x.y":"\u00e9","\u0066":[]}"#;
        for (patterns, expected) in [
            ("a.b.c", r#"{"a":{"b":[{"c":1.50}]}}"#),
            ("**.d,f", r#"{"a":{"b":[{"d":2},{"d":3}]},"\u0066":[]}"#),
            ("a,-**.d", r#"{"a":{"b":[{"c":1.50},7],"e":{}}}"#),
            ("-a,-f", r#"{"x.y":"\u00e9"}"#),
            ("x\\.y", r#"{"x.y":"\u00e9"}"#),
            ("*.e", r#"{"a":{"e":{}}}"#),
            ("missing", "{}"),
            ("-*", "{}"),
            ("", json),
        ] {
            let filtered = PathFilter::parse(patterns).unwrap().filter_json(json.as_bytes());
            assert_eq!(String::from_utf8(filtered).unwrap(), expected, "{patterns}");
            for (offset, _) in json.match_indices(['}', ']']) {
                let mut stream = FilterStream::new(PathFilter::parse(patterns).unwrap());
                let parts =
                    [&json[..offset], &json[offset..]].map(|part| stream.filter_part(part.as_bytes()));
                assert_eq!(parts.concat(), expected.as_bytes(), "{patterns} with a part of {offset} bytes");
            }
        }
        let spaced = br#"{ "k\ud800" : [ "]\\\"\ud800" , -1e3 ] , "z" : { "y" : null } }"#;
        let filtered = PathFilter::parse("-z.y").unwrap().filter_json(spaced);
        assert_eq!(filtered, br#"{"k\ud800":[ "]\\\"\ud800" , -1e3 ]}"#);
        assert!(PathFilter::parse(&"a,".repeat(65)).is_err());
    }
}
