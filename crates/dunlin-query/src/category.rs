//! The category of a log message: a regular expression of its words, without its variables.
//!
//! Invariant: a category depends only on what a segment stores as the message's template, which is everything but the
//! content of the tokens with a digit. So it is computed once for each template of a row group.

use dunlin_segment::visit_token_spans;

use crate::table::{DataType, Expression, Function, InputField, Scan, Stage};
use crate::{BinaryOperator, Query, Value};

const MAX_WORD_COUNT: usize = 100;
/// A token of this many letters from `a` to `f` is an identifier that happens to have no digit.
const MIN_HEXADECIMAL_LENGTH: usize = 8;
const ANY_TEXT: &str = ".*?";
const WORD_SEPARATOR: &str = ".+?";

/// `None` for an empty `text`.
///
/// Tokens that only `-`, `_`, `.` or `@` separate form one word, which is left out if any of them is a variable. So
/// `pod-7d9f-xkqzw` and a UUID are left out whole.
pub(crate) fn create_category(text: &str) -> Option<String> {
    let mut category = String::with_capacity(2 * text.len().min(128));
    let (mut word_count, mut word_offset, mut has_variable) = (0, 0, false);
    let mut previous_end = None;
    visit_token_spans(text.as_bytes(), |span, has_digit| {
        let (token, separator) = (&text[span.clone()], previous_end.map(|end| &text[end..span.start]));
        previous_end = Some(span.end);
        let is_variable = has_digit
            || token.len() >= MIN_HEXADECIMAL_LENGTH && token.bytes().all(|byte| byte.is_ascii_hexdigit());
        let joiner = separator.filter(|separator| match *separator {
            // Scripts without spaces have no separator around a variable either.
            "" => !is_variable && !has_variable,
            _ => separator.bytes().all(|byte| matches!(byte, b'-' | b'_' | b'.' | b'@')),
        });
        if joiner.is_none() {
            word_count += usize::from(category.len() > word_offset);
            (word_offset, has_variable) = (category.len(), false);
        }
        has_variable |= is_variable;
        if has_variable || word_count >= MAX_WORD_COUNT {
            return category.truncate(word_offset);
        }
        match joiner {
            Some(joiner) => append_escaped(joiner, &mut category),
            None => category.push_str(if category.is_empty() { ANY_TEXT } else { WORD_SEPARATOR }),
        }
        append_escaped(token, &mut category);
    });
    (!text.is_empty()).then(|| category + ANY_TEXT)
}

fn append_escaped(text: &str, output: &mut String) {
    let is_special = |byte: u8| matches!(byte, b'.' | b'@' | b'#' | b'*');
    if !text.bytes().any(is_special) {
        return output.push_str(text);
    }
    for character in text.chars() {
        output.extend(u8::try_from(character).is_ok_and(is_special).then_some('\\'));
        output.push(character);
    }
}

/// The words of a result of `CATEGORIZE`.
pub fn list_category_words(category: &str) -> impl Iterator<Item = String> {
    let words = category.strip_prefix(ANY_TEXT).and_then(|words| words.strip_suffix(ANY_TEXT));
    words.into_iter().flat_map(|words| words.split(WORD_SEPARATOR)).map(|word| word.replace('\\', ""))
}

/// Matches the rows in which the first of `field_names` that has a category has `category`. If that is empty, it matches
/// the rows in which none has one.
pub fn create_category_query(field_names: &[String], category: String) -> Query {
    let create_constant = |text| Expression::Constant(Value::String(text).into());
    let categories = (0..field_names.len()).map(|slot| {
        let text = Expression::Call(Function::Convert(DataType::Keyword), vec![Expression::Column(slot)]);
        Expression::Call(Function::Categorize, vec![text])
    });
    let first_category =
        Expression::Call(Function::Coalesce, categories.chain([create_constant(String::new())]).collect());
    let condition = Expression::Call(
        Function::Compare(BinaryOperator::Equal),
        vec![first_category, create_constant(category)],
    );
    let fields =
        field_names.iter().enumerate().map(|(slot, name)| InputField::new(name, DataType::Mixed, slot));
    Scan { fields: fields.collect(), stages: vec![Stage::Filter(condition)] }.into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn category_keeps_only_words_without_variables() {
        for (text, expected_words) in [
            ("GET /api/v1/users/7 took 10ms.", "GET api users took"),
            ("pool orders-db on pod-7d9f-xkqzw failed", "pool orders-db on failed"),
            ("id 123e4567-cafe-12d3-abcd-426614174000, hash deadbeefcafe", "id hash"),
            ("at a.b.Handler.run(Handler.java:12) by a@b.c", "at a.b.Handler.run Handler.java by a@b.c"),
            ("\x1b[31mERROR\x1b[0m: full", "ERROR full"),
            ("用户123登录", "用户 登录"),
            ("404", ""),
        ] {
            let words = Vec::from_iter(list_category_words(&create_category(text).unwrap()));
            assert_eq!(words.join(" "), expected_words);
        }
        assert_eq!(create_category("a.b 1 c").unwrap(), r".*?a\.b.+?c.*?");
        assert_eq!(create_category(""), None);
        assert_eq!(list_category_words(&create_category(&"a ".repeat(200)).unwrap()).count(), MAX_WORD_COUNT);
    }
}
