use std::sync::Arc;

use dunlin_core::ShardId;
use dunlin_core::codec::{decode_message, encode_message};
use serde_json::{Value, json};

use crate::ValueKind::*;
use crate::*;

fn create_values(values: &[(&str, ValueKind, i64)]) -> FirstValues {
    let values =
        values.iter().map(|&(path, kind, arrival_time)| (path, FirstValue::from_arrival(kind, arrival_time)));
    FirstValues::default().record_values(values)
}

fn resolve_field(mapping: &Value, kinds: &[ValueKind], name: &str) -> FieldResolution {
    let kinds = create_values(&Vec::from_iter(kinds.iter().map(|&kind| ("a", kind, 0)))).get_kinds().clone();
    IndexSchema { mapping: Arc::new(parse_mapping(mapping.to_string().as_bytes()).unwrap()), kinds }
        .resolve_path(name)
}

#[test]
fn first_value_and_first_matching_template_decide_the_type() {
    let create_template = |json_type: &str, field_type| json!({json_type: {"match": "a", "match_mapping_type": json_type, "mapping": {"type": field_type}}});
    let templates =
        json!({"dynamic_templates": [create_template("double", "float"), create_template("*", "keyword")]});
    let (empty, inferred, declared) = (json!({}), TypeOrigin::Inferred, TypeOrigin::Declared);
    for (mapping, kinds, expected) in [
        (&empty, &[QuotedInteger, Integer][..], (FieldType::Text, inferred)),
        (&empty, &[Placeholder], (FieldType::Text, inferred)),
        (&empty, &[Placeholder, Integer, Text], (FieldType::Long, inferred)),
        (&empty, &[Integer, Float], (FieldType::Double, inferred)),
        (&empty, &[Date, Text], (FieldType::Date, inferred)),
        (&empty, &[FormattedDate], (FieldType::Text, inferred)),
        (&json!({"date_detection": false}), &[Date], (FieldType::Text, inferred)),
        (&json!({"numeric_detection": true}), &[QuotedInteger], (FieldType::Long, inferred)),
        (&json!({"properties": {"a": {"type": "ip"}}}), &[Integer], (FieldType::Ip, declared)),
        (&json!({"dynamic_templates": [create_template("*", "ip")]}), &[], (FieldType::Ip, declared)),
        (&templates, &[Float, Text], (FieldType::Float, inferred)),
        (&templates, &[Integer, Float], (FieldType::Keyword, inferred)),
    ] {
        let field = resolve_field(mapping, kinds, "a").into_typed().unwrap();
        assert_eq!((field.mapping.field_type, field.origin), expected, "{mapping} {kinds:?}");
    }
    assert_eq!(resolve_field(&templates, &[], "a"), FieldResolution::Absent);
    assert_eq!(
        resolve_field(&json!({"dynamic": false}), &[Text], "a"),
        FieldResolution::Excluded("dynamic: false")
    );
}

#[test]
fn earliest_value_of_any_shard_wins_in_every_order() {
    let shards = [
        create_values(&[("b", Placeholder, 1), ("c", Text, 5), ("d", Boolean, 9)]),
        create_values(&[("a", Date, 7), ("b", Text, 4), ("c", Integer, 5)]),
        create_values(&[("b", Integer, 3), ("d", Float, 8), ("e", Placeholder, 2)]),
    ];
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let kinds =
            FirstValues::merge_shards(order.map(|number| (ShardId(number), &shards[usize::from(number)])));
        let actual = Vec::from_iter(kinds.list_paths().map(|(path, kind)| (path, kind.first)));
        assert_eq!(actual, [("a", Date), ("b", Integer), ("c", Text), ("d", Float), ("e", Placeholder)]);
        assert_eq!(kinds.find_kind("d").unwrap().json_types, JsonTypes::BOOLEAN | JsonTypes::FLOAT);
    }
}

#[test]
fn decodes_any_damaged_encoding_without_a_panic() {
    let values = create_values(&[("a", Date, 7), ("é", Text, 4), ("c", Integer, 4)]);
    let message = [values.clone(), values];
    let bytes = encode_message(&message).unwrap();
    assert_eq!(decode_message::<[FirstValues; 2]>(&bytes).unwrap(), message);
    for (position, byte) in
        (0..bytes.len()).flat_map(|position| (0..=u8::MAX).map(move |byte| (position, byte)))
    {
        let mut damaged = bytes.clone();
        damaged[position] = byte;
        if let Ok([decoded, _]) = decode_message::<[FirstValues; 2]>(&damaged) {
            let kinds = FirstValues::merge_shards([(ShardId(0), &decoded), (ShardId(1), &message[0])]);
            assert!(kinds.list_paths().is_sorted_by_key(|(path, _)| path));
        }
    }
}

#[test]
fn long_path_leaves_every_other_path_typed_or_absent() {
    let long_path = "k".repeat(MAX_STORED_PATH_BYTES + 1);
    let kinds = create_values(&[(&long_path, Integer, 1)]).get_kinds().clone();
    let schema = IndexSchema { mapping: Arc::default(), kinds };
    assert_eq!(schema.resolve_path("status"), FieldResolution::Absent);
    assert_eq!(schema.resolve_path(&long_path), FieldResolution::Untyped);
}

#[test]
fn decision_precedes_the_samples_of_all_shards_and_those_precede_arrivals() {
    let create_table = |first: ValueKind, evidence| {
        FirstValues::from_sorted([("a", FirstValue { kind: first.into(), evidence })], UnlistedPaths::None)
    };
    let create_sample = |kind, count| {
        let mut counts = KindCounts::default();
        counts.add_values(kind, count);
        create_table(kind, Evidence::Sample(Arc::new(counts)))
    };
    let shards = [
        create_table(Boolean, Evidence::Arrival(1)),
        create_sample(Integer, 3),
        create_sample(Text, 2),
        create_sample(Text, 2),
        create_table(Date, Evidence::Decided),
    ];
    let merge_shards = |count: usize| {
        let kind =
            FirstValues::merge_shards((0..).map(ShardId).zip(&shards[..count])).find_kind("a").unwrap();
        (kind.first, kind.is_provisional)
    };
    let expected = [(Boolean, true), (Integer, true), (Integer, true), (Text, true), (Date, false)];
    assert_eq!([1, 2, 3, 4, 5].map(merge_shards), expected);
}
