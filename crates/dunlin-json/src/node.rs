//! Typed, lenient access to a JSON tree. A value's path is only computed when an error needs it.

use std::fmt::Display;

use dunlin_core::{Error, ErrorKind, Result};

use crate::{Json, parse_large_integer_part};

/// Parses a decimal number without a fraction. The result is exact within the range of `i64`.
fn parse_exact_integer(text: &str) -> Option<i128> {
    if let Ok(integer) = text.parse() {
        return Some(integer);
    }
    let float = text.parse().ok().filter(|float: &f64| float.fract() == 0.0)?;
    // `parse_large_integer_part` needs every digit of the integer part, which `1.2e18` omits.
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    match parse_large_integer_part(&format!("{whole}.{fraction}{:020}e{exponent}", 0), float) {
        Some((integer, has_fraction)) => (!has_fraction).then_some(integer),
        None => Some(float as i128),
    }
}

#[derive(Clone, Copy)]
pub struct Node<'a> {
    pub value: &'a Json<'a>,
    root: &'a Json<'a>,
}

impl<'a> Node<'a> {
    pub fn from_root(root: &'a Json<'a>) -> Self {
        Self { value: root, root }
    }

    fn wrap_child(self, value: &'a Json<'a>) -> Self {
        Self { value, root: self.root }
    }

    /// An error whose message ends with this value's path.
    #[cold]
    pub fn create_error(self, kind: ErrorKind, message: impl Display) -> Error {
        let path = find_path(self.root, self.value).unwrap_or_default();
        match path.strip_prefix('.').unwrap_or(&path) {
            "" => Error::new(kind, message.to_string()),
            path => Error::new(kind, format!("{message} (at [{path}])")),
        }
    }

    pub fn create_invalid_error(self, message: impl Display) -> Error {
        self.create_error(ErrorKind::InvalidArgument, message)
    }

    pub fn create_unsupported_error(self, feature: impl Display) -> Error {
        self.create_error(ErrorKind::Unsupported, format_args!("{feature} is not supported"))
    }

    /// Adds this value's path to the error of `result`.
    pub fn locate_error<T>(self, result: Result<T>) -> Result<T> {
        result.map_err(|error| self.create_error(error.kind, error.message))
    }

    #[cold]
    pub fn create_type_error(self, expected: impl Display) -> Error {
        let found = match self.value {
            Json::Array(_) => "an array".to_owned(),
            Json::Object(_) => "an object".to_owned(),
            _ => format!("[{:.100}]", self.find_text().unwrap_or("null")),
        };
        self.create_error(ErrorKind::Parsing, format_args!("expected {expected} but found {found}"))
    }

    pub fn is_null(self) -> bool {
        matches!(self.value, Json::Null)
    }

    pub fn is_string(self) -> bool {
        matches!(self.value, Json::String(_))
    }

    pub fn is_object(self) -> bool {
        matches!(self.value, Json::Object(_))
    }

    pub fn is_array(self) -> bool {
        matches!(self.value, Json::Array(_))
    }

    /// Whether the value switches its feature off: `false`, `0`, `{}` or `[]`.
    pub fn is_disabled(self) -> bool {
        match self.value {
            Json::Array(elements) => elements.is_empty(),
            Json::Object(members) => members.is_empty(),
            _ => matches!(self.find_text(), Some("false" | "0")),
        }
    }

    /// A string's content, or the JSON text of a number or boolean. Use it to test a value's type, since creating an
    /// error searches the whole tree.
    pub fn find_text(self) -> Option<&'a str> {
        match self.value {
            Json::String(text) => Some(text),
            Json::Number(text) => Some(text),
            Json::Boolean(value) => Some(if *value { "true" } else { "false" }),
            _ => None,
        }
    }

    /// As [`Self::find_text`], and fails for any other value.
    pub fn read_text(self) -> Result<&'a str> {
        self.find_text().ok_or_else(|| match self.value {
            Json::Null => self.create_error(ErrorKind::Parsing, "expected a value but found [null]"),
            _ => self.create_type_error("a string, number or boolean"),
        })
    }

    pub fn read_string(self) -> Result<String> {
        self.read_text().map(str::to_owned)
    }

    pub fn read_boolean(self) -> Result<bool> {
        self.read_choice(&[("true", true), ("false", false)])
    }

    pub fn read_float(self) -> Result<f64> {
        let number = self.find_text().and_then(|text| text.trim().parse::<f64>().ok());
        number.filter(|number| number.is_finite()).ok_or_else(|| self.create_type_error("a number"))
    }

    /// Accepts `10`, `"10"` and `10.0`.
    pub fn read_integer<T: TryFrom<i64>>(self) -> Result<T> {
        let text = self.find_text().unwrap_or_default().trim();
        let integer = parse_exact_integer(text).ok_or_else(|| self.create_type_error("an integer"))?;
        i64::try_from(integer).ok().and_then(|integer| T::try_from(integer).ok()).ok_or_else(|| {
            let cause = if integer < 0 && T::try_from(-1).is_err() {
                "cannot be negative"
            } else {
                "is out of range"
            };
            self.create_invalid_error(format_args!("the value [{text}] {cause}"))
        })
    }

    pub fn read_positive_integer(self) -> Result<u32> {
        match self.read_integer()? {
            0 => Err(self.create_invalid_error("the value must be greater than 0")),
            value => Ok(value),
        }
    }

    /// The choice whose name is the value, ignoring case.
    pub fn read_choice<T: Copy>(self, choices: &[(&str, T)]) -> Result<T> {
        let text = self.find_text().unwrap_or_default();
        let found = choices.iter().find(|(name, _)| name.eq_ignore_ascii_case(text));
        found.map(|&(_, choice)| choice).ok_or_else(|| {
            let names: Vec<_> = choices.iter().map(|&(name, _)| name).collect();
            self.create_type_error(format_args!("one of [{}]", names.join(", ")))
        })
    }

    /// The elements of an array. Any other value is its own only element.
    pub fn iterate_elements(self) -> impl ExactSizeIterator<Item = Self> {
        let elements = match self.value {
            Json::Array(elements) => elements,
            value => std::slice::from_ref(value),
        };
        elements.iter().map(move |element| self.wrap_child(element))
    }

    pub fn read_list<T>(self, read: impl FnMut(Self) -> Result<T>) -> Result<Vec<T>> {
        self.iterate_elements().map(read).collect()
    }

    pub fn read_strings(self) -> Result<Vec<String>> {
        self.read_list(Self::read_string)
    }

    pub fn read_members(self) -> Result<Vec<(&'a str, Self)>> {
        match self.value {
            Json::Object(members) => {
                Ok(members.iter().map(|(key, value)| (key.as_ref(), self.wrap_child(value))).collect())
            }
            _ => Err(self.create_type_error("an object")),
        }
    }

    pub fn read_object(self) -> Result<ObjectReader<'a>> {
        Ok(ObjectReader { node: self, remaining: self.read_members()? })
    }

    /// Reads an object with `read`, and refuses any member that `read` did not take.
    pub fn read_object_with<T>(self, read: impl FnOnce(&mut ObjectReader<'a>) -> Result<T>) -> Result<T> {
        let mut object = self.read_object()?;
        let result = read(&mut object)?;
        object.refuse_remaining()?;
        Ok(result)
    }
}

fn find_path(current: &Json, target: &Json) -> Option<String> {
    match current {
        _ if std::ptr::addr_eq(current, target) => Some(String::new()),
        Json::Array(elements) => elements
            .iter()
            .enumerate()
            .find_map(|(index, child)| find_path(child, target).map(|rest| format!("[{index}]{rest}"))),
        Json::Object(members) => members
            .iter()
            .find_map(|(key, child)| find_path(child, target).map(|rest| format!(".{key:.100}{rest}"))),
        _ => None,
    }
}

/// The members of an object that have not been taken yet. A member whose value is `null` is absent.
pub struct ObjectReader<'a> {
    pub node: Node<'a>,
    remaining: Vec<(&'a str, Node<'a>)>,
}

impl<'a> ObjectReader<'a> {
    /// Reads `value` as if it were `{key: value}`.
    pub fn from_member(key: &'a str, value: Node<'a>) -> Self {
        Self { node: value, remaining: vec![(key, value)] }
    }

    pub fn has_key(&self, key: &str) -> bool {
        self.remaining.iter().any(|(name, node)| *name == key && !node.is_null())
    }

    fn take_nullable_node(&mut self, key: &str) -> Option<Node<'a>> {
        let index = self.remaining.iter().position(|(name, _)| *name == key)?;
        Some(self.remaining.remove(index).1)
    }

    pub fn take_node(&mut self, key: &str) -> Option<Node<'a>> {
        self.take_nullable_node(key).filter(|node| !node.is_null())
    }

    pub fn take_value<T>(
        &mut self,
        key: &str,
        read: impl FnOnce(Node<'a>) -> Result<T>,
    ) -> Result<Option<T>> {
        self.take_node(key).map(read).transpose()
    }

    pub fn take_flag(&mut self, key: &str) -> Result<bool> {
        Ok(self.take_value(key, Node::read_boolean)?.unwrap_or(false))
    }

    pub fn take_integer<T: TryFrom<i64>>(&mut self, key: &str) -> Result<Option<T>> {
        self.take_value(key, Node::read_integer)
    }

    pub fn take_choice<T: Copy>(&mut self, key: &str, choices: &[(&str, T)]) -> Result<Option<T>> {
        self.take_value(key, |node| node.read_choice(choices))
    }

    pub fn require_node(&mut self, key: &str) -> Result<Node<'a>> {
        self.take_node(key).ok_or_else(|| self.create_missing_error(key))
    }

    pub fn require_nullable_node(&mut self, key: &str) -> Result<Node<'a>> {
        self.take_nullable_node(key).ok_or_else(|| self.create_missing_error(key))
    }

    fn create_missing_error(&self, key: &str) -> Error {
        self.node.create_invalid_error(format_args!("Required [{key}] is missing"))
    }

    /// Takes the only remaining member, whose key is a `description`, such as a field name.
    pub fn take_only_member(&mut self, description: &str) -> Result<(&'a str, Node<'a>)> {
        if self.remaining.len() == 1 {
            return Ok(self.remaining.remove(0));
        }
        let keys: Vec<_> = self.remaining.iter().take(8).map(|&(key, _)| key).collect();
        let message = format!("expected exactly one {description} but found [{}]", keys.join(", "));
        Err(self.node.create_error(ErrorKind::Parsing, message))
    }

    /// Takes every remaining member, in order.
    pub fn take_remaining(&mut self) -> impl Iterator<Item = (&'a str, Node<'a>)> {
        self.remaining.drain(..).filter(|(_, node)| !node.is_null())
    }

    /// Drops parameters that cannot change a result.
    pub fn ignore_keys(&mut self, keys: &[&str]) {
        self.remaining.retain(|(key, _)| !keys.contains(key));
    }

    /// Refuses parameters of missing features, unless their value switches the feature off.
    pub fn refuse_enabled(&mut self, keys: &[&str]) -> Result<()> {
        for key in keys {
            if let Some(node) = self.take_node(key).filter(|node| !node.is_disabled()) {
                return Err(node.create_unsupported_error(format_args!("[{key}]")));
            }
        }
        Ok(())
    }

    pub fn refuse_remaining(self) -> Result<()> {
        match self.remaining.iter().find(|(_, node)| !node.is_null()) {
            Some((key, node)) => Err(node
                .create_error(ErrorKind::Parsing, format_args!("unknown or unsupported parameter [{key}]"))),
            None => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::{Json, Node};

    #[test]
    fn reads_integers_exactly_or_fails() {
        for (text, expected) in [
            ("10.0", Some(10)),
            ("-1e3", Some(-1_000)),
            ("1767323045123456789.0", Some(1_767_323_045_123_456_789)),
            ("-1.76732304512345678E18", Some(-1_767_323_045_123_456_780)),
            ("9223372036854775807.0", Some(i64::MAX)),
            ("1767323045123456789.5", None),
            ("9223372036854775808", None),
            ("-9223372036854775809", None),
            ("1e300", None),
            ("1.5", None),
            ("inf", None),
        ] {
            assert_eq!(Node::from_root(&Json::Number(text)).read_integer::<i64>().ok(), expected, "{text}");
        }
    }
}
