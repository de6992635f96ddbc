//! Which documents `ignore_malformed: false` refuses.

use dunlin_router::StrictFields;
use dunlin_schema::parse_mapping;
use serde_json::json;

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
            let fields = StrictFields::new(&mapping.into()).unwrap();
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
            let fields = StrictFields::new(&mapping.into()).unwrap();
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
    let fields = StrictFields::new(&mapping.into()).unwrap();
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
    let fields = StrictFields::new(&parse_mapping(source.to_string().as_bytes()).unwrap().into()).unwrap();
    fields.check_document(br#"{"metrics":{"mem.used":1},"metrics.cpu.user":2}"#).unwrap();
    assert!(fields.check_document(br#"{"metrics.mem.used":"high"}"#).is_err());
    assert!(fields.check_document(br#"{"metrics.mem.used":1,"other.mem.used":1}"#).is_err());
}
