//! A build records the same first values as a scan of every value in the order of the log.

use dunlin_core::SegmentId;
use dunlin_schema::{
    FirstValue, FirstValues, MAX_STORED_PATH_BYTES, MAX_STORED_PATH_COUNT, Mapping, PathKind,
    TIMESTAMP_FIELD, ValueKind,
};
use dunlin_segment::{InputRow, NovelRows, build_segments, classify_string, record_first_values};

use crate::generator::{Document, Generator, Value};

/// The sequence number serves as the arrival time.
fn record_build(known: &FirstValues, documents: &[Document]) -> FirstValues {
    let rows = Vec::from_iter(documents.iter().map(|document| InputRow {
        timestamp: document.timestamp,
        sequence: document.sequence,
        epoch: document.epoch,
        version: document.version,
        client_id: None,
        source: document.source.as_bytes(),
    }));
    let mut novel_rows = NovelRows::new(known.get_kinds());
    build_segments(SegmentId::default, &Mapping::default(), &rows, &mut novel_rows, Default::default())
        .unwrap();
    let rows = rows.iter().filter(|row| novel_rows.sequences.contains(&row.sequence));
    record_first_values(known, &Mapping::default(), rows.map(|row| (row.source, row.sequence.0 as i64)))
        .unwrap()
}

fn record_every_value(documents: &[Document]) -> FirstValues {
    let values = documents.iter().flat_map(|document| {
        document.values.iter().filter(|(path, _)| path != TIMESTAMP_FIELD).map(|(path, value)| {
            let kind = match value {
                Value::String(text) => classify_string(text, None),
                Value::Number(number) => number.get_type().get_default_kind(),
            };
            (path.as_str(), FirstValue::from_arrival(kind, document.sequence.0 as i64))
        })
    });
    let mut kinds = std::collections::BTreeMap::<&str, PathKind>::new();
    FirstValues::default().record_values(values.map(|(path, mut value)| {
        if value.kind.first == ValueKind::QuotedFloat
            && kinds.get(path).is_some_and(|kind| !kind.may_gain_fraction())
        {
            value.kind = ValueKind::Text.into();
        }
        kinds
            .entry(path)
            .and_modify(|kind| *kind = kind.combine_with_later(value.kind))
            .or_insert(value.kind);
        (path, value)
    }))
}

fn replace_values(document: &mut Document, values: Vec<(String, &str)>) {
    let members = Vec::from_iter(values.iter().map(|(path, text)| format!(r#""{path}":"{text}""#)));
    document.source = format!("{{{}}}", members.join(","));
    document.values = values.into_iter().map(|(path, text)| (path, Value::String(text.into()))).collect();
}

#[test]
fn first_values_do_not_depend_on_the_division_into_builds() {
    for seed in 0..60 {
        let mut generator = Generator::new(seed);
        let mut documents = generator.generate_documents(200, 0, 1_000);
        documents.sort_by_key(|document| document.sequence);
        let (random, is_wide) = (&mut generator.rng, seed % 10 == 0);
        for document in documents.iter_mut().step_by(2) {
            let create_value = |_| {
                let path = match seed % 10 {
                    0 => format!("key{}", random.usize(..2 * MAX_STORED_PATH_COUNT)),
                    1 => "k".repeat(random.usize(MAX_STORED_PATH_BYTES - 2..MAX_STORED_PATH_BYTES + 2)),
                    _ => format!("key{}", random.usize(..40)),
                };
                (path, ["-", "", "n/a", "NaN", "7", "0.5", "word", "2026-01-02"][random.usize(..8)])
            };
            replace_values(document, (0..if is_wide { 100 } else { 3 }).map(create_value).collect());
        }
        let expected = record_every_value(&documents);
        assert!(!is_wide || expected.get_kinds().count_paths() == MAX_STORED_PATH_COUNT);
        assert!(seed % 10 > 1 || expected.get_kinds().is_truncated());
        for build_size in [random.usize(if is_wide { 20 } else { 1 }..40), documents.len()] {
            let builds = documents.chunks(build_size);
            let actual = builds.fold(FirstValues::default(), |known, build| record_build(&known, build));
            assert_eq!(actual, expected, "seed {seed}, {build_size} rows in a build");
        }
    }
}

#[test]
fn classifies_strings() {
    for (texts, expected) in [
        (&["", "-", " ", "N/A", "NaN", "-Infinity"][..], ValueKind::Placeholder),
        (&["200", "-7", "007"], ValueKind::QuotedInteger),
        (&["1.10", "1e3", "99999999999999999999"], ValueKind::QuotedFloat),
        (&["2026-01-02", "2026/01/02 03:04:05", "2026-01-02T03:04:05.678Z"], ValueKind::Date),
        (&["true", "2026-01-02-13", "2026-1-5", "2026-02-30", "1.2.3", "é"], ValueKind::Text),
    ] {
        texts.iter().for_each(|text| assert_eq!(classify_string(text, None), expected, "{text}"));
    }
}

#[test]
fn long_array_is_compared_with_the_date_templates_once() {
    let create_template = |number| {
        format!(
            r#"{{"t{number}":{{"match":"d{number}_*","match_mapping_type":"date","mapping":{{"type":"date","format":"yyyy"}}}}}}"#
        )
    };
    let templates = Vec::from_iter((0..1_000).map(create_template)).join(",");
    let mapping =
        dunlin_schema::parse_mapping(format!(r#"{{"dynamic_templates":[{templates}]}}"#).as_bytes()).unwrap();
    // With a comparison for each element, this takes minutes.
    for element in [r#""1""#, r#""-""#] {
        let source = format!(r#"{{"codes":[{}]}}"#, vec![element; 1_000_000].join(","));
        #[expect(clippy::disallowed_methods)]
        let start_time = std::time::Instant::now();
        record_first_values(&FirstValues::default(), &mapping, [(source.as_bytes(), 1)]).unwrap();
        assert!(start_time.elapsed().as_secs() < 10);
    }
}
