use std::collections::BTreeMap;

use bytes::Bytes;
use dunlin_dsl::{FieldCapsWriter, IndexFields, parse_field_caps, write_mapping};
use dunlin_schema::parse_mapping;
use dunlin_schema::{FieldMapping, FieldType, PathKind, ValueKind};
use serde_json::{Map, Value, json};

use crate::{NOW, build_parameters};

pub fn build_mapping_json() -> Value {
    json!({
        "_meta": {"beat": "filebeat"},
        "dynamic_templates": [{"labels": {"path_match": "labels.*", "mapping": {"type": "keyword"}}}],
        "properties": {
            "host": {"properties": {"name": {"type": "keyword", "ignore_above": 1024, "fields": {"text": {"type": "match_only_text"}}}}},
            "host.port": {"type": "integer", "index": "false"},
            "hostname": {"type": "alias", "path": "host.name"},
            "location": {"type": "geo_point"},
            "seen": {"type": "date", "format": "epoch_second"},
            "title": {"type": "text", "analyzer": "english"},
        },
    })
}

#[test]
fn parses_multi_fields_and_aliases() {
    let mapping = parse_mapping(build_mapping_json().to_string().as_bytes()).unwrap();
    let keyword = FieldMapping { ignore_above: Some(1_024), ..FieldMapping::new(FieldType::Keyword) };
    let source_path = Some("host.name".to_owned());
    let expected = [
        ("host.name", keyword.clone()),
        (
            "host.name.text",
            FieldMapping { source_path: source_path.clone(), ..FieldMapping::new(FieldType::Text) },
        ),
        ("host.port", FieldMapping { is_indexed: false, ..FieldMapping::new(FieldType::Long) }),
        ("hostname", FieldMapping { source_path, ..keyword }),
        (
            "seen",
            FieldMapping { date_format: Some("epoch_second".into()), ..FieldMapping::new(FieldType::Date) },
        ),
        (
            "title",
            FieldMapping {
                unsupported_option: Some("analyzer: english".into()),
                ..FieldMapping::new(FieldType::Text)
            },
        ),
    ];
    assert_eq!(mapping.fields, expected.map(|(path, field)| (path.to_owned(), field)).into());
    let error = parse_mapping(br#"{"properties":{"a":{"type":"strin"}}}"#).unwrap_err();
    assert!(error.message.contains("[strin] declared on field [a]"), "{error}");
}

#[test]
fn first_matching_dynamic_template_decides() {
    let templates = json!([
        {"numbers": {"match_mapping_type": "long", "mapping": {"type": "integer"}}},
        {"on_request": {"mapping": {"type": "keyword"}}},
        {"messages": {"match": "*message", "path_unmatch": "labels.*", "mapping": {"type": "text"}}},
        {"strings": {"match_mapping_type": "string", "unmatch": "note", "mapping": {"type": "keyword"}}},
    ]);
    let mapping = parse_mapping(json!({"dynamic_templates": templates}).to_string().as_bytes()).unwrap();
    let paths = ["app", "error.message", "labels.message", "a.note"];
    assert_eq!(paths.map(|path| mapping.has_keyword_strings(path)), [true, false, true, false]);
}

#[test]
fn parses_a_mapping_of_twenty_thousand_fields() {
    let fields: Map<_, _> = (0..10_000)
        .map(|number| {
            (format!("f{number}"), json!({"type": "keyword", "fields": {"text": {"type": "text"}}}))
        })
        .collect();
    let mapping = parse_mapping(json!({"_doc": {"properties": fields}}).to_string().as_bytes()).unwrap();
    assert_eq!(mapping.fields.len(), 20_000);
}

#[test]
fn describes_declared_and_stored_fields() {
    let sources = [Bytes::from(build_mapping_json().to_string())];
    let strings = PathKind::from(ValueKind::Text);
    let integers = PathKind::from(ValueKind::Integer);
    let stored_fields = BTreeMap::from(
        [("app", strings), ("app.id", integers), ("host.port", strings)]
            .map(|(path, kinds)| (path.to_owned(), kinds)),
    );
    let declared = IndexFields {
        name: "declared",
        mapping_sources: &sources,
        rules: &[],
        stored_fields: &stored_fields,
    };
    let dynamic = IndexFields { name: "dynamic", mapping_sources: &[], ..declared };

    let mut output = Vec::new();
    write_mapping(&mut output, declared).unwrap();
    let described: Value = serde_json::from_slice(&output).unwrap();
    assert_eq!(described["_meta"], json!({"beat": "filebeat"}));
    assert_eq!(
        described["properties"]["host"]["properties"]["port"],
        json!({"type": "integer", "index": "false"})
    );
    assert_eq!(
        described["properties"]["app"],
        json!({"type": "text", "fields": {"keyword": {"type": "keyword"}}})
    );
    assert_eq!(described["properties"]["app.id"], json!({"type": "long"}));
    assert!(parse_mapping(&output).is_ok());

    let request = parse_field_caps(b"", &build_parameters("fields=host*"), NOW).unwrap();
    let mut output = Vec::new();
    let mut writer = FieldCapsWriter::new(
        &request,
        vec![dynamic, declared],
        &dunlin_core::MemoryReservation::create_unlimited(),
    )
    .unwrap();
    while !writer.write_part(&mut output, 0) {}
    let fields = &serde_json::from_slice::<Value>(&output).unwrap()["fields"];
    let names: Vec<_> = fields.as_object().unwrap().keys().collect();
    assert_eq!(names, ["host", "host.name", "host.name.text", "host.port", "host.port.keyword", "hostname"]);
    let expected = json!({"type": "integer", "metadata_field": false, "searchable": false, "aggregatable": true, "indices": ["declared"]});
    assert_eq!(fields["host.port"]["integer"], expected);
    assert_eq!(fields["hostname"]["keyword"]["aggregatable"], true);
}

#[test]
fn field_caps_combines_shared_declarations_with_the_fields_of_each_index() {
    let properties = json!({
        "app": {"type": "keyword", "fields": {"raw": {"type": "keyword"}}},
        "code": {"type": "alias", "path": "status"},
        "host.name": {"type": "keyword"},
    });
    let sources = [Bytes::from(json!({"properties": properties}).to_string())];
    let integers = PathKind::from(ValueKind::Integer);
    let stored_fields = [&["app", "app.raw", "status"][..], &["host"], &[], &["app"]]
        .map(|paths| BTreeMap::from_iter(paths.iter().map(|&path| (path.to_owned(), integers))));
    let indexes =
        ["a", "b", "c", "d"].into_iter().zip(&stored_fields).map(|(name, stored_fields)| IndexFields {
            name,
            mapping_sources: if name == "d" { &[] } else { &sources },
            rules: &[],
            stored_fields,
        });
    let request = parse_field_caps(b"", &build_parameters("fields=*&include_unmapped=true"), NOW).unwrap();
    let memory = dunlin_core::MemoryReservation::create_unlimited();
    let (mut writer, mut output) =
        (FieldCapsWriter::new(&request, indexes.collect(), &memory).unwrap(), Vec::new());
    while !writer.write_part(&mut output, 0) {}
    let mut response = serde_json::from_slice::<Value>(&output).unwrap();
    for types in response["fields"].as_object_mut().unwrap().values_mut() {
        types.as_object_mut().unwrap().values_mut().for_each(|entry| *entry = entry["indices"].take());
    }
    let expected = json!({
        "_id": {"_id": null},
        "_index": {"_index": null},
        "app": {"keyword": ["a", "b", "c"], "long": ["d"]},
        "app.raw": {"keyword": ["b", "c"], "long": ["a"], "unmapped": ["d"]},
        "code": {"alias": ["b", "c"], "long": ["a"], "unmapped": ["d"]},
        "host": {"long": ["b"], "object": ["a", "c"], "unmapped": ["d"]},
        "host.name": {"keyword": ["a", "b", "c"], "unmapped": ["d"]},
        "status": {"long": ["a"], "unmapped": ["b", "c", "d"]},
    });
    assert_eq!(response["fields"], expected);
}

#[test]
fn batch_stays_valid_until_the_strict_fields_change() {
    let create_mapping = |name: &str, is_ignored: bool| {
        let source = json!({"properties": {name: {"type": "long", "ignore_malformed": is_ignored}}});
        parse_mapping(source.to_string().as_bytes()).unwrap()
    };
    let mut mapping = create_mapping("status", false);
    let index = dunlin_protocol::BatchIndex {
        uuid: dunlin_core::IndexUuid(1),
        version: 1,
        metadata: None,
        timestamp_format: None,
        strict_fields_hash: mapping.hash_strict_fields(),
        pipelines_hash: mapping.hash_pipelines(),
    };
    for is_ignored in [true, false] {
        let addition = create_mapping("size", is_ignored);
        mapping.merge_rules(&addition);
        mapping.fields.extend(addition.fields);
        assert_eq!(index.is_valid_for(&mapping), is_ignored);
    }
}
