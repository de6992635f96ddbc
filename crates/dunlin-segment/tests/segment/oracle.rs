//! Compares every read of a segment with a brute-force evaluation of its documents.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;

use dunlin_core::{DocumentId, GeneratedId, TimeRange};
use dunlin_segment::{
    Bitmap, BuiltSegment, ColumnInfo, FilterProbe, Number, RowGroup, SegmentReader, Selection, TokenFragment,
    TokenMatcher, ValueType, hash_client_id, tokenize, verify_segment,
};
use fastrand::Rng;

use crate::generator::{Document, Value};

pub fn list_tokens(text: &str) -> Vec<String> {
    let mut tokens = Vec::new();
    tokenize(text, |token, _| tokens.push(token.to_owned()));
    tokens
}

/// `documents` are in row order.
pub fn check_segment(segment: &BuiltSegment, documents: &[Document], rng: &mut Rng) {
    verify_segment(&segment.summary, &segment.bytes).unwrap();
    let reader = segment.open_reader().unwrap();
    check_rows(&reader, segment, documents, rng);
    let mut expected_columns = BTreeSet::new();
    for group_index in 0..reader.get_group_count() {
        let group = reader.get_group(group_index, &segment.bytes);
        let documents = &documents[group.get_first_row() as usize..][..group.get_row_count() as usize];
        let mut columns: BTreeMap<(&str, ValueType), Vec<Vec<&Value>>> = BTreeMap::new();
        for (row, document) in documents.iter().enumerate() {
            for (path, value) in &document.values {
                let value_type =
                    if let Value::Number(number) = value { number.get_type() } else { ValueType::String };
                columns.entry((path, value_type)).or_insert_with(|| vec![Vec::new(); documents.len()])[row]
                    .push(value);
            }
        }
        assert_eq!(reader.list_columns().filter(|column| group.has_column(column.id)).count(), columns.len());
        for (&(path, value_type), rows) in &columns {
            let column = reader.find_columns(path).find(|column| column.value_type == value_type).unwrap();
            check_selection(
                || group.select_all(column.id).unwrap().unwrap(),
                match_rows(rows, |_| true),
                rng,
                &column,
            );
            if value_type == ValueType::String {
                let is_candidate = |text: &str| {
                    reader
                        .find_candidate_groups(&segment.bytes, &FilterProbe::from_text(text))
                        .unwrap()
                        .contains(group_index as u32)
                };
                check_strings(&group, column, rows, &is_candidate, rng);
            } else {
                check_numbers(&group, column, rows, rng);
            }
        }
        expected_columns.extend(columns.into_keys());
    }
    assert!(
        reader
            .list_columns()
            .map(|column| (column.path, column.value_type))
            .eq(expected_columns.iter().copied())
    );
    let nested = expected_columns.iter().map(|column| column.0).filter(|path| path.starts_with("a."));
    assert!(reader.find_columns_with_prefix("a.").map(|column| column.path).eq(nested));
}

fn check_rows(reader: &SegmentReader, segment: &BuiltSegment, documents: &[Document], rng: &mut Rng) {
    let (summary, source) = (&segment.summary, &segment.bytes);
    assert_eq!((summary.row_count as usize, summary.byte_count), (documents.len(), source.len() as u64));
    assert_eq!(
        reader.list_chunks().iter().map(|chunk| u64::from(chunk.length)).sum::<u64>(),
        summary.byte_count
    );
    let (Some(first), Some(last)) = (documents.first(), documents.last()) else { return };
    assert_eq!(summary.time_range, TimeRange { start: first.timestamp, end: last.timestamp });
    assert_eq!(Some(summary.min_sequence), documents.iter().map(|document| document.sequence).min());
    assert_eq!(Some(summary.max_sequence), documents.iter().map(|document| document.sequence).max());

    let mut rows: Vec<u32> = (0..summary.row_count).chain([0]).collect();
    rng.shuffle(&mut rows);
    let (fetched, metadata) =
        (reader.fetch_rows(source, &rows).unwrap(), reader.fetch_metadata(source, &rows).unwrap());
    assert_eq!((fetched.len(), metadata.len()), (rows.len(), rows.len()));
    for ((&row, fetched), metadata) in rows.iter().zip(fetched).zip(metadata) {
        let &Document { timestamp, sequence, epoch, version, ref client_id, ref source, .. } =
            &documents[row as usize];
        let generated_id =
            DocumentId::Generated(GeneratedId { shard: summary.id.shard, epoch, sequence, timestamp });
        let expected =
            (timestamp, sequence, epoch, version, client_id.clone().map_or(generated_id, DocumentId::Client));
        assert_eq!(String::from_utf8_lossy(&fetched.source), *source);
        assert_eq!(fetched.metadata, metadata);
        assert_eq!(
            (metadata.timestamp, metadata.sequence, metadata.epoch, metadata.version, metadata.id),
            expected
        );
    }

    let client_ids = documents.iter().filter_map(|document| document.client_id.as_deref());
    assert_eq!(summary.client_id_count as usize, client_ids.clone().count());
    assert_eq!(
        BTreeSet::from_iter(reader.read_client_id_hashes(source).unwrap()),
        client_ids.map(hash_client_id).collect()
    );
    for &row in rows.iter().take(20) {
        let document = &documents[row as usize];
        assert_eq!(reader.find_row(source, document.timestamp, document.sequence).unwrap(), Some(row));
        assert_eq!(reader.find_row(source, document.timestamp + 1, document.sequence).unwrap(), None);
        let client_id = document.client_id.as_deref().unwrap_or("absent");
        let expected: Vec<u32> = (0..summary.row_count)
            .filter(|&row| documents[row as usize].client_id.as_deref() == Some(client_id))
            .collect();
        assert_eq!(reader.find_rows_by_client_id(source, client_id).unwrap(), expected);
        let other = &documents[rng.usize(..documents.len())];
        let time_range =
            TimeRange { start: document.timestamp + rng.i64(-1..2), end: other.timestamp + rng.i64(-1..2) };
        let expected =
            (0..summary.row_count).filter(|&row| time_range.contains(documents[row as usize].timestamp));
        assert!(reader.find_row_range(source, time_range).unwrap().eq(expected), "{time_range:?}");
    }
}

fn match_rows<T>(rows: &[Vec<T>], predicate: impl Fn(&T) -> bool) -> Bitmap {
    Bitmap::from_predicate(rows.len() as u32, |row| rows[row as usize].iter().any(&predicate))
}

/// Tries candidates of each density, since the density decides how the rows are found.
fn check_selection<'a>(
    select: impl Fn() -> Selection<'a>,
    expected: Bitmap,
    rng: &mut Rng,
    case: &dyn Debug,
) {
    assert_eq!(select().find_all_rows(), expected, "{case:?}");
    assert!(select().count_rows().is_none_or(|count| count == expected.count_ones()), "{case:?}");
    for interval in [1, 2, 300] {
        let mut candidates = Bitmap::from_predicate(expected.len(), |_| rng.u32(..interval) == 0);
        candidates.retain_range(rng.u32(..=expected.len() / 2)..rng.u32(expected.len() / 2..=expected.len()));
        let rows = select().find_rows(&candidates);
        candidates.intersect_with(&expected);
        assert_eq!(rows, candidates, "{case:?}");
    }
}

fn is_less(left: Number, right: Number) -> bool {
    match (left, right) {
        (Number::Integer(left), Number::Integer(right)) => left < right,
        (Number::Unsigned(left), Number::Unsigned(right)) => left < right,
        _ => left.to_f64() < right.to_f64(),
    }
}

fn check_numbers(group: &RowGroup<'_>, info: ColumnInfo<'_>, rows: &[Vec<&Value>], rng: &mut Rng) {
    let column = group.read_numbers(info.id).unwrap().unwrap();
    let to_number = |value: &&Value| if let Value::Number(number) = value { *number } else { unreachable!() };
    let rows: Vec<Vec<Number>> = rows.iter().map(|values| values.iter().map(to_number).collect()).collect();
    let index = column.get_value_index();
    for (row, expected) in (0..).zip(&rows) {
        assert_eq!(
            index.get_value_range(row).map(|value| column.get_number(value)).collect::<Vec<_>>(),
            *expected,
            "{info:?}"
        );
    }
    let selected = Bitmap::from_predicate(rows.len() as u32, |_| rng.u8(..3) == 0);
    let mut visited = Vec::new();
    index.visit_values(&selected, |row, value| visited.push((row, value)));
    assert!(
        selected.iter().flat_map(|row| index.get_value_range(row).map(move |value| (row, value))).eq(visited)
    );
    let (numbers, mut decoded) = (rows.concat(), Vec::new());
    column.decode_f64(0..index.get_value_count(), &mut decoded);
    column.gather_f64(&(0..index.get_value_count()).collect::<Vec<_>>(), &mut decoded);
    assert!(numbers.iter().chain(&numbers).map(|number| number.to_f64()).eq(decoded));
    for _ in 0..4 {
        let (low, high, is_exclusive) =
            (numbers[rng.usize(..numbers.len())], numbers[rng.usize(..numbers.len())], rng.bool());
        let is_too_low = |number| if is_exclusive { !is_less(low, number) } else { is_less(number, low) };
        let expected = match_rows(&rows, |&number| !is_too_low(number) && !is_less(high, number));
        let postings = group.read_postings(info.id).unwrap();
        let select = || column.select_range(postings, is_too_low, |number| is_less(high, number));
        check_selection(select, expected, rng, &(info, low, high));
    }
}

fn check_strings(
    group: &RowGroup<'_>,
    info: ColumnInfo<'_>,
    rows: &[Vec<&Value>],
    is_candidate: &dyn Fn(&str) -> bool,
    rng: &mut Rng,
) {
    let column = group.read_strings(info.id).unwrap().unwrap();
    let rows: Vec<Vec<&str>> = rows
        .iter()
        .map(|values| {
            values
                .iter()
                .map(|value| if let Value::String(text) = value { text.as_str() } else { unreachable!() })
                .collect()
        })
        .collect();
    let read_entry = |ordinal| column.get_entry(ordinal, &mut Vec::new()).to_owned();
    for (row, expected) in (0..).zip(&rows) {
        let values = column.get_value_index().get_value_range(row);
        assert_eq!(
            values.map(|value| read_entry(column.get_ordinal(value))).collect::<Vec<_>>(),
            *expected,
            "{info:?}"
        );
    }
    if column.is_sorted() {
        assert!((0..column.get_entry_count()).map(read_entry).is_sorted_by(|left, right| left < right));
    }
    let row_tokens: Vec<Vec<Vec<String>>> =
        rows.iter().map(|values| values.iter().map(|text| list_tokens(text)).collect()).collect();
    let count_tokens = |row: usize| row_tokens[row].iter().map(Vec::len).sum::<usize>();
    assert_eq!(column.count_all_tokens() as usize, (0..rows.len()).map(count_tokens).sum::<usize>());

    for selected in
        [Bitmap::new_full(rows.len() as u32), Bitmap::from_predicate(rows.len() as u32, |_| rng.bool())]
    {
        let counts = selected
            .iter()
            .map(|row| count_tokens(row as usize) as u64)
            .filter(|&count| count > 0)
            .collect::<Vec<_>>();
        assert_eq!(
            column.sum_token_counts(&selected),
            (counts.len() as u32, counts.iter().sum()),
            "{info:?}"
        );
    }

    let (texts, postings) = (rows.concat(), group.read_postings(info.id).unwrap());
    for _ in 0..(2 + texts.len() / 20).min(20) {
        let text = texts[rng.usize(..texts.len())];
        let prefix = &text[..text.floor_char_boundary(rng.usize(..6))];
        assert!(is_candidate(text));
        for value in [text, prefix] {
            let expected = match_rows(&rows, |candidate| *candidate == value);
            check_selection(|| column.select_exact(postings, value), expected, rng, &(info, value));
        }
        let expected =
            match_rows(&rows, |candidate| candidate.starts_with(prefix) && candidate.len() % 2 == 0);
        let select = || column.select_pattern(postings, (prefix, &[]), |candidate| candidate.len() % 2 == 0);
        check_selection(select, expected, rng, &(info, prefix));

        // Tokens of two values, so that some phrases have no match.
        let tokens =
            [list_tokens(text), list_tokens(texts[rng.usize(..texts.len())]), vec!["absent".to_owned()]]
                .concat();
        let has_short_length = |token: &str| token.len() < 8;
        let create_fragment = |token: &String| {
            let parts: Vec<_> =
                token.split(['.', '_', ':']).chain([&token[..]]).filter(|part| !part.is_empty()).collect();
            TokenFragment::new(parts[rng.usize(..parts.len())].to_owned(), rng.u8(..4) > 0, rng.bool())
        };
        let fragments: Vec<_> = tokens.iter().map(create_fragment).collect();
        let phrase: Vec<TokenMatcher<'_>> = tokens
            .iter()
            .zip(&fragments)
            .skip(rng.usize(..tokens.len()))
            .take(rng.usize(1..4))
            .map(|(token, fragment)| match rng.u8(..6) {
                0 => TokenMatcher::Pattern {
                    prefix: &token[..token.floor_char_boundary(rng.usize(..3))],
                    substrings: &[],
                    predicate: &has_short_length,
                },
                1 => TokenMatcher::Pattern {
                    prefix: &token[..token.floor_char_boundary(rng.usize(..4))],
                    substrings: &[],
                    predicate: &|_| true,
                },
                2 | 3 => TokenMatcher::Fragment(fragment),
                _ => TokenMatcher::Exact(token),
            })
            .collect();
        let accepts = |(matcher, token): (&TokenMatcher<'_>, &String)| match matcher {
            TokenMatcher::Exact(expected) => expected == token,
            TokenMatcher::Fragment(fragment) | TokenMatcher::WordFragment(fragment) => {
                fragment.matches_token(token.as_bytes())
            }
            TokenMatcher::Pattern { prefix, predicate, .. } => token.starts_with(prefix) && predicate(token),
        };
        let count_phrase = |tokens: &Vec<String>| {
            tokens.windows(phrase.len()).filter(|window| phrase.iter().zip(*window).all(accepts)).count()
        };
        let expected = match_rows(&row_tokens, |tokens| count_phrase(tokens) > 0);
        let select = || group.select_phrase(info.id, postings, &phrase).unwrap().unwrap();
        check_selection(select, expected, rng, &(info, &tokens));
        let (classify, mut class_counts) = (column.get_token_classifier(&phrase), BTreeMap::new());
        for (value, tokens) in (0..).zip(row_tokens.iter().flatten()) {
            let counts = (tokens.len(), count_phrase(tokens));
            assert_eq!(*class_counts.entry(classify(column.get_ordinal(value))).or_insert(counts), counts);
        }
        let mut frequencies = Vec::new();
        column.visit_frequencies(
            &Bitmap::new_full(rows.len() as u32),
            &phrase,
            |row, token_count, occurrence_count| {
                frequencies.push((row as usize, token_count as usize, occurrence_count as usize));
            },
        );
        let rows_with_values = (0..rows.len()).filter(|&row| !rows[row].is_empty());
        let expected = rows_with_values
            .map(|row| (row, count_tokens(row), row_tokens[row].iter().map(count_phrase).sum()));
        assert_eq!(frequencies, expected.collect::<Vec<_>>(), "{info:?} {tokens:?}");
    }
}
