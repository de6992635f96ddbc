use std::collections::BTreeMap;

use bytes::Bytes;
use dunlin_dsl::{FieldCapsWriter, IndexFields, parse_field_caps, parse_mapping, write_mapping};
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
    };
    for is_ignored in [true, false] {
        let addition = create_mapping("size", is_ignored);
        mapping.merge_rules(&addition);
        mapping.fields.extend(addition.fields);
        assert_eq!(index.is_valid_for(&mapping), is_ignored);
    }
}

#[test]
fn strict_template_checks_only_selected_values() {
    // The (`match_mapping_type`, field type) of each template, then the valid values and the malformed ones.
    let cases = [
        (vec![("double", "half_float")], json!([1.5, "ms", true]), json!([])),
        (vec![("*", "ip")], json!(["10.0.0.1"]), json!(["host", 80, true, "2027-01-08"])),
        (vec![("string", "ip")], json!(["10.0.0.1", 80, true, "2027-01-08"]), json!(["host", "80"])),
        (vec![("long", "long"), ("*", "ip")], json!([80]), json!(["80", 1.5, true])),
        (vec![("double", "{dynamic_type}"), ("*", "ip")], json!([1.5]), json!(["host", true])),
        (vec![("date", "date"), ("*", "long")], json!(["2027-01-08", 80]), json!(["host", true])),
        (vec![("boolean", "boolean"), ("*", "long")], json!([true, 80]), json!(["host"])),
        (vec![("boolean", "boolean"), ("*", "ip")], json!([true]), json!([80, "2027-01-08", {}])),
        (vec![("object", "object"), ("*", "ip")], json!([{"port": 80}]), json!([80])),
        (vec![("long", "byte")], json!([127, "big", 300.5, {}]), json!([128])),
        (vec![("string,boolean", "ip")], json!([80]), json!(["host", true])),
        (vec![("*", "geo_point"), ("*", "ip")], json!([{"lat": 1}, "1,2"]), json!([])),
        (vec![("*", "ip"), ("long", "long")], json!(["10.0.0.1"]), json!([80])),
    ];
    for (type_pairs, valid_values, malformed_values) in cases {
        let templates = Vec::from_iter(type_pairs.iter().map(|&(json_types, field_type)| {
            let field = json!({"type": field_type, "ignore_malformed": false});
            let field = if field_type == "object" { json!({"type": "object"}) } else { field };
            let json_types = Vec::from_iter(json_types.split(','));
            json!({field_type: {"match": "data", "match_mapping_type": json_types, "mapping": field}})
        }));
        // The templates are in one source, then each in its own.
        for template_count in [templates.len(), 1] {
            let mut mapping = dunlin_schema::Mapping::default();
            for templates in templates.chunks(template_count) {
                let source = json!({"dynamic_templates": templates}).to_string();
                mapping.merge_rules(&parse_mapping(source.as_bytes()).unwrap());
            }
            mapping.merge_rules(&dunlin_schema::Mapping::default());
            let fields = dunlin_dsl::StrictFields::new(&mapping.into()).unwrap();
            for (values, is_valid) in [(&valid_values, true), (&malformed_values, false)] {
                for value in values.as_array().unwrap() {
                    let result = fields.check_document(json!({"data": value}).to_string().as_bytes());
                    assert_eq!(
                        result.is_ok(),
                        is_valid,
                        "{value} under {type_pairs:?}, {template_count} per source"
                    );
                }
            }
        }
    }
}

#[test]
fn strict_field_refuses_objects_and_overflows() {
    let strict_byte = json!({"type": "byte", "ignore_malformed": false});
    // The definition of `size`, then the valid values and the malformed ones.
    let cases = [
        (
            json!({"type": "byte"}),
            json!([127, -128, "127", " 1", 1.5, "", null, []]),
            json!([128, "-129", 1e3, {}, [{"a": 1}]]),
        ),
        (json!({"type": "short"}), json!([32_767]), json!([32_768])),
        (json!({"type": "integer"}), json!([i32::MIN]), json!([1_u64 << 31])),
        (json!({"type": "long"}), json!([i64::MAX, i64::MIN]), json!([" 1", 1_u64 << 63, 1e30])),
        (json!({"type": "unsigned_long"}), json!([u64::MAX]), json!([-1])),
        (json!({"type": "float"}), json!([3e38]), json!([-1e39])),
        (json!({"type": "half_float"}), json!([65_519]), json!([65_520])),
        (
            json!({"type": "date_nanos"}),
            json!([0, "2262-04-11T23:47:16.854775807Z"]),
            json!([-1, "1960-01-01", "2262-04-12"]),
        ),
        (json!({"type": "date"}), json!(["2027-01-08"]), json!([{"year": 2027}])),
        (json!({"type": "byte", "ignore_malformed": true}), json!([300, "big"]), json!([])),
        (json!({"type": "flattened"}), json!([{"a": "big"}]), json!([])),
        (json!({"type": "keyword", "fields": {"number": strict_byte}}), json!(["7"]), json!(["big", 300])),
    ];
    for (field, valid_values, malformed_values) in cases {
        let template = json!({"sizes": {"match": "size", "mapping": field}});
        for source in [json!({"properties": {"size": field}}), json!({"dynamic_templates": [template]})] {
            let mut mapping = parse_mapping(source.to_string().as_bytes()).unwrap();
            mapping.set_strict_default(true);
            let fields = dunlin_dsl::StrictFields::new(&mapping.into()).unwrap();
            for (values, is_valid) in [(&valid_values, true), (&malformed_values, false)] {
                for value in values.as_array().unwrap() {
                    let result = fields.check_document(json!({"size": value}).to_string().as_bytes());
                    assert_eq!(result.is_ok(), is_valid, "{value} under {source}");
                }
            }
            assert_eq!(
                fields.check_document(br#"{"size.a":1}"#).is_ok(),
                malformed_values == json!([]),
                "{source}"
            );
        }
    }
}

#[test]
fn strict_template_skips_declared_paths() {
    let source = json!({
        "dynamic_templates": [{"all": {"match": "*", "mapping": {"type": "ip"}}}],
        "properties": {
            "host": {"properties": {"name": {"type": "keyword"}}},
            "labels": {"type": "object"},
            "location": {"type": "geo_point"},
            "tags": {"type": "flattened"},
            "size": {"type": "byte", "ignore_malformed": true},
            "size.old": {"type": "alias", "path": "size"},
            "bytes": {"type": "alias", "path": "size"},
            "status": {"type": "long", "properties": {"text": {"type": "keyword"}}},
        },
    });
    let mut mapping = parse_mapping(source.to_string().as_bytes()).unwrap();
    mapping.set_strict_default(true);
    let fields = dunlin_dsl::StrictFields::new(&mapping.into()).unwrap();
    let document = json!({
        "@timestamp": "2027-01-08", "host.name": "web", "labels": {}, "location": {"lat": 1, "lon": 2},
        "tags": {"a": {"b": "c"}}, "size": "big", "status": {"text": "ok"},
    });
    fields.check_document(document.to_string().as_bytes()).unwrap();
    assert!(fields.check_document(br#"{"labels":{"a":"b"}}"#).is_err());
}

#[test]
fn strict_template_accepts_dotted_keys_below_a_template_without_subobjects() {
    let source = json!({"dynamic_templates": [
        {"flat": {"match": "metrics", "match_mapping_type": "object", "mapping": {"subobjects": false}}},
        {"values": {"path_match": "*.*", "mapping": {"type": "double", "ignore_malformed": false}}},
    ]});
    let fields =
        dunlin_dsl::StrictFields::new(&parse_mapping(source.to_string().as_bytes()).unwrap().into()).unwrap();
    fields.check_document(br#"{"metrics":{"mem.used":1},"metrics.cpu.user":2}"#).unwrap();
    assert!(fields.check_document(br#"{"metrics.mem.used":"high"}"#).is_err());
    assert!(fields.check_document(br#"{"metrics.mem.used":1,"other.mem.used":1}"#).is_err());
}
