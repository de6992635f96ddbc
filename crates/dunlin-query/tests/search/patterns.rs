//! Groupings that read one row for each template or class, compared with the same stages on every document.

use std::collections::BTreeMap;

use dunlin_core::find_millisecond_start;
use dunlin_query::table::*;
use dunlin_query::{
    AggregationKind, AggregationResult, BinaryOperator, BucketKey, Interval, SearchRequest, SortOrder,
    TermsAggregation, Value, ValueSource, ValueTransform,
};
use dunlin_schema::Mapping;
use dunlin_segment::GroupLimits;
use fastrand::Rng;
use serde_json::json;

use crate::harness::*;

const FIELDS: [(&str, DataType); 4] = [
    ("@timestamp", DataType::Date),
    ("message", DataType::Text),
    ("level", DataType::Keyword),
    ("id", DataType::Long),
];
const TIME: Slot = 0;
const MESSAGE: Slot = 1;
const LEVEL: Slot = 2;
const ID: Slot = 3;
const CATEGORY: Slot = 4;
const IS_RECENT: Slot = 5;
const BUCKET: Slot = 6;

/// `variable_count` decides whether a row group stores an entry for each value, or shares them.
fn generate_message(rng: &mut Rng, variable_count: u32) -> String {
    let number = rng.u32(..variable_count);
    let name = ["orders", "Orders", "a.b", "café", "用户", "deadbeef", "x-y"][rng.usize(..7)];
    match rng.u8(..8) {
        0 => format!("request for {name} took {number}ms, which is above the configured threshold"),
        1 => format!("pod {name}-{number}f-abc of {name}{number} was restarted by the supervisor"),
        2 => {
            format!("\x1b[3{}m{name}\x1b[0m failed with code:{number} after {number}.5,{number}", number % 2)
        }
        3 => format!("{}{number} is a long token of {name}", "x".repeat(253)),
        4 if rng.u8(..9) == 0 => String::new(),
        _ => format!("connection {number} to {name} was closed by the peer without a response"),
    }
}

pub fn generate_documents(rng: &mut Rng) -> Vec<Document> {
    let (variable_count, has_arrays) = ([30, 1_000_000][rng.usize(..2)], rng.u8(..4) == 0);
    let create_document = |sequence: u64| {
        let mut source = json!({"id": rng.u32(..)});
        if rng.u8(..20) > 0 {
            source["message"] = generate_message(rng, variable_count).into();
        }
        if has_arrays && rng.u16(..1_000) == 0 {
            source["message"] = json!(["first 1", generate_message(rng, variable_count)]);
        }
        source["level"] = json!(["info", "info", "error", null])[rng.usize(..4)].clone();
        let time = START_TIME + rng.i64(0..400 * MILLISECOND);
        Document { is_deleted: rng.u8(..30) == 0, ..Document::new(time, 0, sequence, &source) }
    };
    (1..5_000).map(create_document).collect()
}

pub fn build_segments(rng: &mut Rng, documents: &[Document]) -> Vec<Segment> {
    let limits = GroupLimits { max_rows: rng.u32(500..4_000), ..GroupLimits::default() };
    let parts = (0..).zip(documents.chunks(rng.usize(1_000..5_000)).map(|part| part.iter().collect()));
    let segments =
        Vec::from_iter(parts.map(|(number, part)| Segment::build(number, &Mapping::default(), part, limits)));
    if rng.bool() { merge_by_shard(&segments, &Mapping::default(), limits) } else { segments }
}

fn create_table(documents: &[Document]) -> Table {
    let documents = Vec::from_iter(documents.iter().filter(|document| !document.is_deleted));
    let read_cell = |document: &Document, slot: Slot| {
        let values = document.fields.get(FIELDS[slot].0).into_iter().flatten();
        let values = values.map(|json| match json.as_str() {
            Some(text) => Value::String(text.to_owned()),
            None => Value::Integer(json.as_i64().unwrap()),
        });
        values
            .chain((slot == TIME).then(|| Value::Date(find_millisecond_start(document.timestamp))))
            .collect()
    };
    let read_column = |slot| (slot, documents.iter().map(|document| read_cell(document, slot)).collect());
    Table { row_count: documents.len(), columns: (0..FIELDS.len()).map(read_column).collect() }
}

fn generate_stages(rng: &mut Rng) -> Vec<Stage> {
    use BinaryOperator::*;
    let create_stage = |output, function, slot, constant: Option<Value>| {
        let constant = constant.map(|value| Expression::Constant(value.into()));
        let operands = [Expression::Column(slot)].into_iter().chain(constant).collect();
        Stage::Evaluate { expression: Expression::Call(function, operands), output }
    };
    let operator = [Less, LessOrEqual, Equal, NotEqual, GreaterOrEqual, Greater][rng.usize(..6)];
    let bound = Value::DateNanos(START_TIME + rng.i64(0..800) * MILLISECOND / 2);
    let mut stages = vec![
        create_stage(CATEGORY, Function::Categorize, MESSAGE, None),
        create_stage(IS_RECENT, Function::Compare(operator), TIME, Some(bound)),
        create_stage(BUCKET, Function::DateTruncate(Interval::Fixed(rng.i64(50..500))), TIME, None),
    ];
    stages.extend((rng.u8(..4) == 0).then_some(Stage::Filter(Expression::Column(IS_RECENT))));
    stages
}

fn generate_grouping(rng: &mut Rng) -> Grouping {
    use AggregateFunction::*;
    let [first, last] =
        [SortOrder::Ascending, SortOrder::Descending].map(|order| First { sort_input: TIME, order });
    let functions = [
        (Count, None),
        (Count, Some(LEVEL)),
        (Min, Some(TIME)),
        (Max, Some(TIME)),
        (first, Some(MESSAGE)),
        (last, Some(MESSAGE)),
        (first, Some(ID)),
        (last, Some(ID)),
        (Values, Some(CATEGORY)),
        (CountDistinct, Some(LEVEL)),
        (Max, Some(MESSAGE)),
    ];
    let keys = [CATEGORY, LEVEL, BUCKET].into_iter().filter(|_| rng.bool()).zip(10..).collect();
    let create_aggregate = |output| {
        let (function, input) = functions[rng.usize(..functions.len())];
        Aggregate { function, input, filter: rng.bool().then_some(IS_RECENT), output }
    };
    Grouping { keys, aggregates: (20..23).map(create_aggregate).collect() }
}

/// Returns the number of groups, after checking that `segments` give the same as `rows`.
fn check_groups(
    (segments, rows): (&[Segment], &Table),
    stages: Vec<Stage>,
    grouping: Grouping,
    slots: Vec<Slot>,
) -> usize {
    let all_stages = [&stages[..], &[Stage::Aggregate(grouping.clone())]].concat();
    let expected = run_stages(rows.clone(), &all_stages, &slots).unwrap();
    let row_count = expected.row_count;
    let fields = (0..).zip(FIELDS).map(|(slot, (name, data_type))| InputField::new(name, data_type, slot));
    let table = TableAggregation {
        scan: Scan { fields: fields.collect(), stages },
        output: TableOutput::Groups { grouping, final_stages: Vec::new(), slots },
    };
    let aggregations = vec![create_aggregation("table", AggregationKind::Table(table.into()), Vec::new())];
    let request = SearchRequest { size: 0, aggregations, ..SearchRequest::default() };
    let access = &mut Access::Optimized { cache: &mut Default::default(), max_round_count: 2 };
    let result = run_search(&request, &Mapping::default(), segments, access).unwrap();
    assert_eq!(result.aggregations, [AggregationResult::Table(expected)], "{all_stages:?}");
    row_count
}

#[test]
fn groups_of_representative_rows_equal_groups_of_all_rows() {
    for seed in 0..12 {
        let rng = &mut Rng::with_seed(seed);
        let documents = generate_documents(rng);
        let (segments, rows) = (build_segments(rng, &documents), create_table(&documents));
        for _ in 0..15 {
            let (stages, grouping) = (generate_stages(rng), generate_grouping(rng));
            let slots = Vec::from_iter(grouping.keys.iter().map(|key| key.1).chain(20..23));
            check_groups((&segments, &rows), stages, grouping, slots);
        }
    }
}

#[test]
fn terms_of_template_categories_equal_categories_of_all_rows() {
    for seed in 0..12 {
        let rng = &mut Rng::with_seed(seed);
        let mut documents = generate_documents(rng);
        // Unlike `CATEGORIZE`, an aggregation reads each of several values.
        documents.retain(|document| document.fields.get("message").is_none_or(|values| values.len() == 1));
        let segments = build_segments(rng, &documents);
        let count = Aggregate { function: AggregateFunction::Count, input: None, filter: None, output: 11 };
        let grouping = Grouping { keys: vec![(CATEGORY, 10)], aggregates: vec![count] };
        let stages = [generate_stages(rng).remove(0), Stage::Aggregate(grouping)];
        let table = run_stages(create_table(&documents), &stages, &[10, 11]).unwrap();
        let rows = table.columns[0].1.iter().zip(&table.columns[1].1);
        let expected = BTreeMap::from_iter(rows.filter_map(|(key, count)| {
            Some((BucketKey::Value(key.get_single_value()?.clone()), count.get_integer()? as u64))
        }));
        let source = ValueSource { transform: Some(ValueTransform::Category), ..ValueSource::new("message") };
        let kind = AggregationKind::Terms(TermsAggregation { size: 1_000, ..TermsAggregation::new(source) });
        let aggregations = vec![create_aggregation("patterns", kind, Vec::new())];
        let request = SearchRequest { size: 0, aggregations, ..SearchRequest::default() };
        let mapping =
            dunlin_schema::parse_mapping(br#"{"properties": {"message": {"type": "text"}}}"#).unwrap();
        for mut access in [Access::Plain, Access::Indexed { builds_eagerly: true }] {
            let result = run_search(&request, &mapping, &segments, &mut access).unwrap();
            let AggregationResult::Buckets { buckets, .. } = &result.aggregations[0] else {
                panic!("{result:?}")
            };
            let counts =
                BTreeMap::from_iter(buckets.iter().map(|bucket| (bucket.key.clone(), bucket.doc_count)));
            assert_eq!((buckets.len(), &counts), (expected.len(), &expected), "seed {seed}");
        }
    }
}

fn generate_extraction(rng: &mut Rng) -> (PatternSyntax, String) {
    const DELIMITERS: [&str; 16] = [
        " ", " ", " to ", " took ", "ms", "-", ".", ",", ":", "f-", "1", " of ", "e", "\x1b[0m", "用",
        " was ",
    ];
    const CAPTURES: [&str; 6] = [
        "%{INT:N:long}",
        "%{WORD:N}",
        "%{DATA:N}",
        r"(?<N>\d{1,2})",
        "(?:%{NUMBER:N}|x)",
        "%{NOTSPACE:N} %{WORD:N}",
    ];
    let is_dissect = rng.u8(..3) > 0;
    let mut text = ["", "", "", "connection ", "request for ", "pod "][rng.usize(..6)].to_owned();
    for name in ["a", "b", "c"] {
        let delimiter =
            DELIMITERS[rng.usize(..DELIMITERS.len())].repeat(usize::from(name != "c" || rng.u8(..4) == 0));
        text += &match is_dissect {
            true if name == "c" && rng.u8(..4) == 0 => format!("%{{+a}}{delimiter}"),
            true => format!("%{{{name}{}}}{delimiter}", ["", "->"][rng.usize(..2)]),
            false => {
                CAPTURES[rng.usize(..CAPTURES.len())]
                    .replace(":N", &format!(":{name}"))
                    .replace("<N", &format!("<{name}"))
                    + &delimiter.replace('[', r"\[")
            }
        };
    }
    let append_separator = ["", "/", "7"][rng.usize(..3)].to_owned();
    (if is_dissect { PatternSyntax::Dissect { append_separator } } else { PatternSyntax::Grok }, text)
}

#[test]
fn extraction_from_templates_equals_extraction_from_all_rows() {
    let mut matching_count = 0;
    for seed in 0..10 {
        let rng = &mut Rng::with_seed(seed);
        let documents = generate_documents(rng);
        let (segments, rows) = (build_segments(rng, &documents), create_table(&documents));
        for _ in 0..50 {
            let (syntax, text) = generate_extraction(rng);
            let pattern = Pattern::new(syntax, &text);
            let outputs = Vec::from_iter(
                (4..)
                    .take(pattern.list_outputs().unwrap().len())
                    .map(|slot| (slot == 4 || rng.u8(..4) > 0).then_some(slot)),
            );
            let count =
                Aggregate { function: AggregateFunction::Count, input: None, filter: None, output: 20 };
            let maximum = Aggregate {
                function: AggregateFunction::Max,
                input: Some([MESSAGE, ID][rng.usize(..2)]),
                output: 21,
                ..count
            };
            let keys = Vec::from_iter(outputs.iter().flatten().copied().zip(10..));
            let slots = Vec::from_iter(keys.iter().map(|key| key.1).chain([20, 21]));
            let grouping = Grouping { keys, aggregates: vec![count, maximum] };
            let input = Expression::Column(if rng.u8(..10) == 0 { LEVEL } else { MESSAGE });
            let stages = vec![Stage::Extract { input, pattern, outputs }];
            matching_count += usize::from(check_groups((&segments, &rows), stages, grouping, slots) > 1);
        }
    }
    assert!(matching_count > 100, "only {matching_count} patterns match a row");
}
