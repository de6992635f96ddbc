//! Functions on strings. Positions count characters, from 1.

use dunlin_core::{Result, format_error, is_step_interrupted};

use super::{Cell, Function};
use crate::Value;
use crate::category::create_category;

const MAX_STRING_BYTES: usize = 1 << 20;

pub(super) fn check_string_length(byte_count: usize) -> Result<()> {
    if byte_count > MAX_STRING_BYTES {
        return Err(format_error!(
            LimitExceeded,
            "a computed string exceeds the limit of {MAX_STRING_BYTES} bytes"
        ));
    }
    Ok(())
}

/// `None` if there are no `parts`, or if one is not a string.
pub(super) fn join_strings<'a>(
    parts: impl Iterator<Item = Option<&'a Value>>,
    separator: &str,
) -> Result<Option<Value>> {
    let mut output: Option<String> = None;
    for part in parts {
        let Some(Value::String(text)) = part else { return Ok(None) };
        let joined = output.map_or_else(String::new, |output| output + separator) + text;
        check_string_length(joined.len())?;
        output = Some(joined);
    }
    Ok(output.map(Value::String))
}

/// `None` if a `%` is not followed by two hexadecimal digits.
pub(super) fn decode_url(text: &str) -> Option<String> {
    let is_escape =
        |rest: &str| rest.as_bytes().get(..2).is_some_and(|digits| digits.iter().all(u8::is_ascii_hexdigit));
    let decode =
        || percent_encoding::percent_decode_str(&text.replace('+', " ")).decode_utf8_lossy().into_owned();
    text.split('%').skip(1).all(is_escape).then(decode)
}

fn slice_characters(text: &str, start: i64, length: i64) -> Option<&str> {
    let find_offset =
        |text: &str, index: usize| text.char_indices().nth(index).map_or(text.len(), |(offset, _)| offset);
    let start = if start < 0 { start + text.chars().count() as i64 } else { start - 1 };
    let rest = &text[find_offset(text, start.max(0) as usize)..];
    Some(&rest[..find_offset(rest, length.try_into().ok()?)])
}

pub(super) fn compute_text_function(function: &Function, text: &str, others: &[&Cell]) -> Option<Cell> {
    let get_string = || others.first()?.get_string();
    let get_integer =
        |index: usize, default| others.get(index).map_or(Some(default), |cell| cell.get_integer());
    let create_string = |text: &str| Value::String(text.to_owned());
    Some(Cell::Single(match *function {
        Function::Categorize => Value::String(create_category(text)?),
        Function::Contains => Value::Boolean(text.contains(get_string()?)),
        Function::EndsWith => Value::Boolean(text.ends_with(get_string()?)),
        Function::StartsWith => Value::Boolean(text.starts_with(get_string()?)),
        Function::Length => Value::Integer(text.chars().count() as i64),
        Function::Left => create_string(slice_characters(text, 1, get_integer(0, 0)?.max(0))?),
        Function::Right => {
            let length = get_integer(0, 0)?.max(0);
            create_string(slice_characters(text, -length, length)?)
        }
        Function::Substring => {
            create_string(slice_characters(text, get_integer(0, 1)?, get_integer(1, i64::MAX)?)?)
        }
        Function::Locate => {
            let rest = slice_characters(text, get_integer(1, 1)?, i64::MAX)?;
            let count_characters =
                |offset| text[..text.len() - rest.len() + offset].chars().count() as i64 + 1;
            Value::Integer(rest.find(get_string()?).map_or(0, count_characters))
        }
        Function::Split => {
            let parts = text.split(get_string().filter(|delimiter| !delimiter.is_empty())?);
            return Some(parts.take_while(|_| !is_step_interrupted(8)).map(create_string).collect());
        }
        Function::Trim { trims_start, trims_end } => {
            let text = text.trim_start_matches(|character| trims_start && character <= ' ');
            create_string(text.trim_end_matches(|character| trims_end && character <= ' '))
        }
        _ => return None,
    }))
}
