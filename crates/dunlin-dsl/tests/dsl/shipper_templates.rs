use dunlin_schema::parse_mapping;
use serde_json::json;

/// The lists have the order and the kinds of patterns of Beats, Logstash and ECS.
#[test]
fn shipper_templates_need_no_inspection() {
    let has_choices = |templates: &[(&str, &str, &str)]| {
        let templates = templates.iter().map(|&(pattern, json_type, field_type)| {
            json!({format!("{pattern} {json_type}"): {"path_match": pattern, "match_mapping_type": json_type, "mapping": {"type": field_type}}})
        });
        let source = json!({"dynamic_templates": Vec::from_iter(templates)}).to_string();
        dunlin_query::has_template_choices(&parse_mapping(source.as_bytes()).unwrap())
    };
    let (strings, labels) = (("*", "string", "keyword"), ("kubernetes.labels.*", "*", "keyword"));
    assert!(!has_choices(&[("labels.*", "string", "keyword"), labels, strings]));
    assert!(!has_choices(&[("message", "string", "text"), ("*", "string", "text")]));
    assert!(!has_choices(&[("*.ip", "string", "ip"), ("*.score.*", "*", "float"), strings]));
    assert!(has_choices(&[strings, labels]));
}
