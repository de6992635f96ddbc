//! A JSON tree that borrows from the request.
//!
//! Invariants: the depth and the number of values are bounded, so recursion over a tree is safe. A number
//! keeps its text. An object has no repeated key, since dropping one would silently change a query.

use std::borrow::Cow;

use dunlin_core::limits::MAX_QUERY_DEPTH;
use dunlin_core::{Error, Result, format_error};
use jiter::{Jiter, JiterError, Peek};

/// A nested `bool` query takes three levels.
const MAX_JSON_DEPTH: usize = 4 * MAX_QUERY_DEPTH;
const MAX_JSON_VALUES: usize = 1 << 20;

#[derive(Clone, Debug)]
pub enum Json<'a> {
    Null,
    Boolean(bool),
    Number(&'a str),
    String(Cow<'a, str>),
    Array(Vec<Json<'a>>),
    Object(Vec<(Cow<'a, str>, Json<'a>)>),
}

/// Removes a byte order mark and the surrounding whitespace.
pub fn trim_body(body: &[u8]) -> &[u8] {
    body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body).trim_ascii()
}

impl<'a> Json<'a> {
    /// An empty body is an empty object.
    pub fn parse(body: &'a [u8]) -> Result<Self> {
        let body = trim_body(body);
        if body.is_empty() {
            return Ok(Self::Object(Vec::new()));
        }
        let text = std::str::from_utf8(body)
            .map_err(|error| format_error!(Parsing, "the request body is not UTF-8: {error}"))?;
        let mut builder = TreeBuilder { text, parser: Jiter::new(body), value_count: 0 };
        builder.read_root().map_err(|failure| match failure {
            Failure::Syntax(error) => {
                format_error!(
                    Parsing,
                    "the request body is not valid JSON: {}",
                    error.description(&builder.parser)
                )
            }
            Failure::Refused(error) => error,
        })
    }

    pub fn from_text(text: &'a str) -> Self {
        Self::String(text.into())
    }
}

enum Failure {
    Syntax(JiterError),
    Refused(Error),
}

impl From<JiterError> for Failure {
    fn from(error: JiterError) -> Self {
        Self::Syntax(error)
    }
}

struct TreeBuilder<'a> {
    text: &'a str,
    parser: Jiter<'a>,
    value_count: usize,
}

/// `decoded` as a slice of `text` if it lies there, which it does unless it had escapes.
pub fn borrow_string<'a>(text: &'a str, decoded: &str) -> Cow<'a, str> {
    let start = decoded.as_ptr().addr().wrapping_sub(text.as_ptr().addr());
    text.get(start..start.wrapping_add(decoded.len()))
        .map_or_else(|| decoded.to_owned().into(), Cow::Borrowed)
}

impl<'a> TreeBuilder<'a> {
    fn read_root(&mut self) -> Result<Json<'a>, Failure> {
        let root = self.read_value(0)?;
        self.parser.finish()?;
        Ok(root)
    }

    fn read_value(&mut self, depth: usize) -> Result<Json<'a>, Failure> {
        self.value_count += 1;
        if depth > MAX_JSON_DEPTH || self.value_count > MAX_JSON_VALUES {
            return Err(Failure::Refused(format_error!(
                LimitExceeded,
                "the request body exceeds the limit of {MAX_JSON_DEPTH} nesting levels or {MAX_JSON_VALUES} JSON values"
            )));
        }
        let text = self.text;
        Ok(match self.parser.peek()? {
            Peek::Null => self.parser.known_null().map(|()| Json::Null)?,
            peek @ (Peek::True | Peek::False) => Json::Boolean(self.parser.known_bool(peek)?),
            Peek::String => Json::String(borrow_string(text, self.parser.known_str()?)),
            Peek::Array => {
                let mut elements = Vec::new();
                let mut next = self.parser.known_array()?;
                while next.is_some() {
                    elements.push(self.read_value(depth + 1)?);
                    next = self.parser.array_step()?;
                }
                Json::Array(elements)
            }
            Peek::Object => {
                let mut members = Vec::new();
                let mut next = self.parser.known_object()?.map(|key| borrow_string(text, key));
                while let Some(key) = next {
                    members.push((key, self.read_value(depth + 1)?));
                    next = self.parser.next_key()?.map(|key| borrow_string(text, key));
                }
                check_unique_keys(&members).map_err(Failure::Refused)?;
                Json::Object(members)
            }
            peek => {
                let start = self.parser.current_index();
                self.parser.known_number_bytes(peek)?;
                Json::Number(&text[start..self.parser.current_index()])
            }
        })
    }
}

fn check_unique_keys(members: &[(Cow<str>, Json)]) -> Result<()> {
    if members.len() < 2 {
        return Ok(());
    }
    let mut keys: Vec<&str> = members.iter().map(|(key, _)| key.as_ref()).collect();
    keys.sort_unstable();
    match keys.windows(2).find(|pair| pair[0] == pair[1]) {
        Some(pair) => Err(format_error!(Parsing, "the key [{}] is repeated in a JSON object", pair[0])),
        None => Ok(()),
    }
}
