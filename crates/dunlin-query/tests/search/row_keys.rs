//! A row that matches a search satisfies its key condition, both as a buffered source and in a segment.

use dunlin_query::*;
use dunlin_schema::{FieldMapping, FieldType, FirstValues, Mapping};
use dunlin_segment::{GroupLimits, RowKeys, inspect_first_values, record_first_values};
use serde_json::json;

use crate::harness::*;

const WORDS: [&str; 16] = [
    "ERROR",
    "Timeout",
    "4bf92f3577b34da6",
    "550E8400",
    "1234567",
    "1e1234567",
    "true",
    "café",
    "\u{212a}elvin",
    "İstanbul",
    "abc",
    "7",
    "日本語",
    "null",
    "Infinity",
    "x9y8z7w6",
];
const SEPARATORS: [&str; 12] =
    ["", " ", ".", "_", "-", ":", "'", "\n", "\u{b7}", "\u{200d}", "\u{1b}[31m", "\"\\"];

const NUMBERS: &str =
    "0 -0.5 499 499.9 500 5e2 500.5 +500 503 -7 16777217 1e30 -1e300 9007199254740993 18446744073709551615";

fn draw_number(random: &mut fastrand::Rng) -> &'static str {
    random.choice(Vec::from_iter(NUMBERS.split(' '))).unwrap()
}

fn draw_text(random: &mut fastrand::Rng) -> String {
    if random.u8(..3) == 0 {
        return draw_number(random).to_owned();
    }
    // The analyzer splits a word after 255 characters.
    let mut text = ["", "", "", "package.", "a"][random.usize(..5)].repeat(256);
    text.truncate(random.usize(245..256));
    for number in 0..random.usize(1..4) {
        text.push_str(if number == 0 && text.is_empty() {
            ""
        } else {
            SEPARATORS[random.usize(..SEPARATORS.len())]
        });
        text.push_str(WORDS[random.usize(..WORDS.len())]);
    }
    text
}

fn draw_query(random: &mut fastrand::Rng, stored_text: &str, depth: u32) -> Query {
    if depth > 0 && random.bool() {
        let mut query = BoolQuery::default();
        for _ in 0..2 {
            let clause = draw_query(random, stored_text, depth - 1);
            [&mut query.must, &mut query.should, &mut query.filter, &mut query.must_not][random.usize(..4)]
                .push(clause);
        }
        return Query::Bool(query);
    }
    let mut tokens =
        vec![stored_text.to_owned(), draw_text(random), WORDS[random.usize(..WORDS.len())].to_owned()];
    dunlin_segment::tokenize(stored_text, |token, _| tokens.push(token.to_owned()));
    tokens.extend(WORDS.iter().filter(|word| stored_text.contains(*word)).map(|word| word.to_string()));
    let value = Literal::from_text(&tokens[random.usize(..tokens.len())]);
    let predicate = match random.u8(..8) {
        5 => Predicate::Exists,
        6 | 7 => {
            let mut draw_bound = || {
                random.bool().then(|| RangeBound {
                    is_normalized: false,
                    value: create_number(draw_number(random)),
                    is_inclusive: random.bool(),
                })
            };
            Predicate::Range { lower: draw_bound(), upper: draw_bound() }
        }
        0 => Predicate::Term { value, is_case_insensitive: random.bool() },
        1 => Predicate::Terms(vec![value, Literal::from_text("absent")]),
        _ => {
            let fragment = random.bool().then_some(FragmentScope::TextAndKeywords);
            Predicate::Phrase { value, slop: 0, is_prefix: fragment.is_none() && random.bool(), fragment }
        }
    };
    Query::from_predicate(["value", "value.keyword", "*"][random.usize(..3)], predicate)
}

#[test]
fn matching_rows_satisfy_the_key_condition() {
    let (mut random, mut match_count, mut skipped_count) = (fastrand::Rng::with_seed(1), 0, 0);
    for _ in 0..4_000 {
        let mut mapping = Mapping::default();
        if let Some(field_type) =
            [FieldType::Keyword, FieldType::Text, FieldType::Long, FieldType::Float, FieldType::HalfFloat]
                .get(random.usize(..10))
        {
            mapping.fields.insert("value".into(), FieldMapping::new(*field_type));
        }
        let text = draw_text(&mut random);
        let value = serde_json::from_str(&text).ok().filter(|_| random.bool()).unwrap_or_else(|| json!(text));
        let document = Document::new(START_TIME, 0, 1, &json!({"value": value}));
        let segments = [Segment::build(0, &mapping, vec![&document], GroupLimits::default())];
        let filter = segments[0].reader.build_key_filter(&segments[0].built.bytes).unwrap();
        let (mut keys, rows) = (RowKeys::default(), [(document.source.as_bytes(), 0)]);
        let values = inspect_first_values(&FirstValues::default(), &mapping, rows, |path, scalar| {
            keys.add_scalar(path, scalar)
        })
        .unwrap();
        // The kind of an index's first value may be another than the row's.
        let other_rows =
            [([r#"{"value":1}"#, r#"{"value":"1"}"#, r#"{"value":"a"}"#][random.usize(..3)].as_bytes(), 0)];
        let other_values = record_first_values(&FirstValues::default(), &mapping, other_rows).unwrap();
        let kinds = [None, Some(&**values.get_kinds()), Some(&**other_values.get_kinds())][random.usize(..3)];
        let schema = BoundSchema { mapping: &mapping, kinds };
        for _ in 0..20 {
            let query = draw_query(&mut random, &text, 2);
            let request = SearchRequest {
                query,
                size: 0,
                track_total_hits: TrackTotalHits::Exact,
                ..SearchRequest::default()
            };
            let Ok(result) = run_search(&request, schema, &segments, &mut Access::Plain) else { continue };
            let condition = SearchPlan::compile(&request, schema).unwrap().derive_key_condition();
            let is_selected = condition
                .is_satisfied(|key| keys.keys.contains(&key), |id| keys.bounds.get(&id).copied())
                && condition.is_satisfied(|key| filter.may_have_key(key), |id| filter.find_bounds(id));
            let is_match = result.total.unwrap().value > 0;
            assert!(
                is_selected || !is_match,
                "{} matches {:?} with {mapping:?}",
                document.source,
                request.query
            );
            match_count += u32::from(is_match && !condition.accepts_all());
            skipped_count += u32::from(!is_selected);
        }
    }
    assert!(match_count > 2_000 && skipped_count > 2_000, "{match_count} matches, {skipped_count} skipped");
}
