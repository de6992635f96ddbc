//! An undeclared field is read by its stored kind, whatever the time range, the segments and the other indexes.

use std::sync::Arc;

use dunlin_core::{ErrorKind, HashMap, Result};
use dunlin_protocol::IndexMetadata;
use dunlin_query::*;
use dunlin_schema::{
    FieldKinds, FieldMapping, FieldType, FirstValues, Mapping, PathRule, RuleEffect, ValueKind,
};
use dunlin_segment::{GroupLimits, record_first_values};
use fastrand::Rng;
use serde_json::{Value as Json, json};

use crate::generate_data::pick;
use crate::harness::*;

const PATHS: [&str; 4] = ["a", "b", "c", "d"];
const DOCUMENT_COUNT: u64 = 60;
/// Each row has a timestamp of its own.
const TIME_STEP: i64 = 1_000 * MILLISECOND;

/// Each field has one usual kind of value, and a fifth of its rows have any.
fn generate_documents(random: &mut Rng) -> Vec<Document> {
    let kinds = [
        vec![Json::Null],
        vec![json!("5"), json!("5.0"), json!("40"), json!("-5"), json!(""), json!("true")],
        vec![json!(5), json!(40), json!(0.5), json!(true)],
        vec![json!("2026-01-02T03:04:05Z")],
        vec![json!("get 5"), json!("a:5"), json!("b:5")],
    ];
    let usual_kinds = PATHS.map(|_| pick(random, &kinds));
    let generate_document = |sequence| {
        let (mut source, mut is_unusual) = (json!({}), false);
        for (path, usual_values) in PATHS.iter().zip(&usual_kinds) {
            let has_other_kind = random.u8(..5) == 0;
            let values = if has_other_kind { pick(random, &kinds) } else { usual_values.clone() };
            source[path] = pick(random, &values);
            is_unusual |= has_other_kind;
        }
        let document = Document::new(START_TIME + sequence as i64 * TIME_STEP, 0, sequence, &source);
        Document { is_deleted: random.u8(..10) < if is_unusual { 3 } else { 1 }, ..document }
    };
    (1..=DOCUMENT_COUNT).map(generate_document).collect()
}

fn create_match(text: &str) -> Predicate {
    Predicate::Match(MatchOptions::new(Literal::from_text(text), Operator::Or))
}

fn create_lower_bound(value: Literal) -> Predicate {
    Predicate::Range {
        lower: Some(RangeBound { value, is_inclusive: true, is_normalized: false }),
        upper: None,
    }
}

fn generate_request(random: &mut Rng) -> SearchRequest {
    let name = pick(random, &["a", "b", "c", "d", "*", "a*", "*.keyword"]);
    let fragment = Some(FragmentScope::TextOrClause(format!("{name}:5")));
    let predicate = match random.u8(..7) {
        0 => Predicate::Exists,
        1 => Predicate::Terms(vec![create_number(5)]),
        2 => Predicate::Prefix {
            prefix: pick(random, &["4", "tr", "g"]).into(),
            case_mode: CaseMode::Sensitive,
        },
        3 => create_lower_bound(create_number(5)),
        4 if PATHS.contains(&name) => {
            Predicate::Phrase { value: Literal::from_text("5"), slop: 0, is_prefix: false, fragment }
        }
        _ => create_match(pick(random, &["get 5", "get", "5", "true"])),
    };
    let mut query = BoolQuery::default();
    if random.u8(..3) == 0 { &mut query.must_not } else { &mut query.filter }
        .push(Query::from_predicate(name, predicate));
    let names =
        [vec![TIMESTAMP_FIELD], vec![TIMESTAMP_FIELD, pick(random, &PATHS)], vec![pick(random, &PATHS)]];
    let create_key = |name: &str| SortField::new(SortKey::Field(name.to_owned()), SortOrder::Descending);
    SearchRequest {
        query: Query::Bool(query),
        sort: pick(random, &names).into_iter().map(create_key).collect(),
        size: DOCUMENT_COUNT as u32,
        track_total_hits: TrackTotalHits::Disabled,
        ..SearchRequest::default()
    }
}

fn record_kinds(documents: &[Document]) -> Arc<FieldKinds> {
    let rows = documents.iter().map(|document| (document.source.as_bytes(), 0));
    record_first_values(&FirstValues::default(), &Mapping::default(), rows).unwrap().get_kinds().clone()
}

fn create_index(mapping: Mapping) -> Arc<IndexMetadata> {
    Arc::new(IndexMetadata {
        uuid: INDEX_UUID,
        name: INDEX_NAME.to_owned(),
        version: 1,
        shards: vec![Default::default()],
        home_shard_count: 1,
        mapping: Arc::new(mapping),
        retention_seconds: None,
        id_window_seconds: None,
        creation_time: 0,
    })
}

fn list_hits(
    request: &SearchRequest,
    schema: BoundSchema,
    segments: &[Segment],
) -> Result<Vec<(u64, Vec<Value>)>> {
    let access = &mut Access::Optimized { cache: &mut HashMap::default(), max_round_count: 6 };
    let hits = run_search(request, schema, segments, access)?.hits.into_iter();
    Ok(hits.map(|hit| (hit.sequence.0, hit.sort_values)).collect())
}

#[test]
fn hits_do_not_depend_on_the_time_range_segments_page_size_or_other_indexes() {
    let (mut adapted_count, mut narrowed_count) = (0, 0);
    for seed in 0..200 {
        let random = &mut Rng::with_seed(seed);
        let keyword_rule = PathRule { effect: RuleEffect::KeywordStrings, ..PathRule::default() };
        let index = create_index(Mapping {
            rules: Vec::from_iter(random.bool().then_some(keyword_rule)),
            ..Mapping::default()
        });
        let (mapping, documents) = (&*index.mapping, generate_documents(random));
        let stored_kinds = [record_kinds(&documents), record_kinds(&generate_documents(random))];
        let whole_schema = BoundSchema { mapping, kinds: Some(&stored_kinds[0]) };
        let live_documents = documents.iter().filter(|document| !document.is_deleted);
        let reference = [Segment::build(0, mapping, live_documents.collect(), GroupLimits::default())];
        let limits =
            GroupLimits { max_rows: pick(random, &[3, 10, 70]), chunk_bytes: 64, ..GroupLimits::default() };
        let parts = documents.chunks(random.usize(4..30)).rev().zip(0..);
        let segments: Vec<_> = parts
            .map(|(part, number)| Segment::build(number, mapping, part.iter().collect(), limits))
            .collect();
        let layouts = [merge_by_shard(&segments, mapping, limits), segments];
        for _ in 0..10 {
            let (request, first_sequence) =
                (Arc::new(generate_request(random)), random.u64(..DOCUMENT_COUNT));
            let BoundRequest { request, kinds } =
                BoundRequest::new(&request, &[index.clone(), index.clone()], &stored_kinds).unwrap();
            let mut expected = list_hits(&request, whole_schema, &reference).unwrap();
            let own_type_hits = list_hits(&request, mapping.into(), &reference).unwrap();
            adapted_count += usize::from(expected != own_type_hits);

            let deletion = SearchRequest { is_deletion: true, ..SearchRequest::clone(&request) };
            if let Ok(deleted) = list_hits(&deletion, whole_schema, &reference) {
                // Without kinds, `name:value` is also read as text.
                let is_ambiguous = format!("{request:?}").contains("TextOrClause");
                for hits in [&expected].into_iter().chain((!is_ambiguous).then_some(&own_type_hits)) {
                    let extra =
                        deleted.iter().find(|(sequence, _)| hits.iter().all(|hit| hit.0 != *sequence));
                    assert_eq!(extra, None, "seed {seed}, {:?}: {deletion:?}", stored_kinds[0]);
                }
                narrowed_count += usize::from(!deleted.is_empty() && deleted.len() < expected.len());
            }

            expected.retain(|hit| hit.0 >= first_sequence);
            let start = create_lower_bound(create_date(START_TIME + first_sequence as i64 * TIME_STEP));
            let filter = vec![request.query.clone(), Query::from_predicate(TIMESTAMP_FIELD, start)];
            let query = Query::Bool(BoolQuery { filter, ..BoolQuery::default() });
            for (layout, size) in layouts.iter().flat_map(|layout| [1, 3, 100].map(|size| (layout, size))) {
                let request = SearchRequest { size, query: query.clone(), ..SearchRequest::clone(&request) };
                let actual =
                    list_hits(&request, BoundSchema { mapping, kinds: Some(&kinds[0]) }, layout).unwrap();
                let expected = &expected[..expected.len().min(size as usize)];
                assert_eq!(actual, expected, "seed {seed}, {:?}: {request:?}", stored_kinds[0]);
            }
        }
    }
    assert!((200..1_800).contains(&adapted_count), "the kinds changed {adapted_count} of 2,000 results");
    assert!(narrowed_count >= 20, "{narrowed_count} deletions took fewer rows than their search");
}

#[test]
fn indexes_that_read_a_request_alike_share_a_plan() {
    let indexes = vec![create_index(Mapping::default()); 40_000];
    let create_kinds = |number: usize| {
        let status =
            [ValueKind::Integer, ValueKind::Float, ValueKind::Text, ValueKind::QuotedInteger][number % 4];
        FieldKinds::from_sorted(
            [(&*format!("own{number}"), ValueKind::Text.into()), ("status", status.into())],
            false,
        )
    };
    let stored_kinds = Vec::from_iter((0..indexes.len()).map(create_kinds));
    for (field, text, expected_count) in
        [("*", "timeout", 1), ("*", "500", 1), ("status", "500", 2), ("*", "get 500", 2)]
    {
        let request = SearchRequest {
            query: Query::from_predicate(field, create_match(text)),
            ..SearchRequest::default()
        };
        let bound = BoundRequest::new(&Arc::new(request), &indexes, &stored_kinds).unwrap();
        assert_eq!(
            bound.request.group_indexes(&indexes, &bound.kinds).count(),
            expected_count,
            "{field}:{text}"
        );
    }
}

#[test]
fn cache_keys_differ_between_types() {
    let mapping = &Mapping::default();
    for field in ["status", "*"] {
        let request = SearchRequest {
            query: Query::from_predicate(field, create_match("get 5")),
            ..SearchRequest::default()
        };
        let [text_key, number_key] = [ValueKind::Text, ValueKind::Integer].map(|kind| {
            let kinds = FieldKinds::from_sorted([("status", kind.into())], false);
            SearchPlan::compile(&request, BoundSchema { mapping, kinds: Some(&kinds) })
                .unwrap()
                .get_routing_hash()
        });
        assert_ne!(text_key, number_key, "{field}");
    }
}

#[test]
fn an_unsupported_option_fails_only_deletions_and_queries_that_name_its_field() {
    let declare_field = |field_type, option: &str| FieldMapping {
        unsupported_option: Some(option.to_owned()),
        ..FieldMapping::new(field_type)
    };
    let fields = [
        ("user".to_owned(), declare_field(FieldType::Keyword, "normalizer: lowercase")),
        ("title".to_owned(), declare_field(FieldType::Text, "analyzer: english")),
    ];
    let mapping = &Mapping { fields: fields.into(), ..Mapping::default() };
    let sources = [
        json!({"user": "Alice"}),
        json!({"user": "alice smith"}),
        json!({"title": "for Alice"}),
        json!({"message": "alice"}),
    ];
    let documents = Vec::from_iter(
        (1..).zip(&sources).map(|(sequence, source)| Document::new(START_TIME, 0, sequence, source)),
    );
    let segments = [Segment::build(0, mapping, documents.iter().collect(), GroupLimits::default())];
    let list_sequences = |field: &str, is_deletion| {
        let (query, sort) = (
            Query::from_predicate(field, create_match("ALICE")),
            vec![SortField::new(SortKey::Doc, SortOrder::Ascending)],
        );
        let hits = list_hits(
            &SearchRequest { query, sort, is_deletion, ..SearchRequest::default() },
            mapping.into(),
            &segments,
        );
        hits.map(|hits| Vec::from_iter(hits.iter().map(|hit| hit.0))).map_err(|error| error.kind)
    };
    assert_eq!(list_sequences(DEFAULT_FIELDS_PATTERN, false), Ok(vec![1, 3, 4]));
    assert_eq!(list_sequences(DEFAULT_FIELDS_PATTERN, true), Err(ErrorKind::Unsupported));
    assert_eq!(list_sequences("us*", false), Ok(vec![1]));
    assert_eq!(list_sequences("tit*", false), Err(ErrorKind::Unsupported));
    assert_eq!(list_sequences("user", false), Err(ErrorKind::Unsupported));
}
