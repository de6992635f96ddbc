//! Each option of a mapping, an index or an alias takes effect or is refused by name.

use serde_json::{Value, json};

use crate::client::*;

#[tokio::test]
async fn applies_or_refuses_mapping_options() {
    let (_cluster, client) = start_cluster(&[]).await;
    run_cases!(
        client,
        refuses_definitions_by_name,
        refuses_searches_that_read_an_unsupported_option,
        applies_dynamic_templates,
        applies_value_options,
        applies_numeric_detection,
        applies_object_options,
        applies_default_fields,
        lists_dynamic_templates_in_the_order_in_which_they_apply,
        refuses_malformed_values_of_strict_fields,
        refuses_malformed_values_of_strict_templates,
        applies_the_ignore_malformed_setting,
        lists_only_the_options_of_the_latest_declaration,
        refuses_routing_across_shards,
    );
}

async fn create_index(client: &Client, index: &str, definition: Value, documents: &[Value]) {
    client.fetch_json(&format!("PUT /{index}"), definition).await;
    for document in documents {
        client.fetch_json(&format!("POST /{index}/_doc?refresh=true"), document).await;
    }
}

fn build_query(text: &str) -> Value {
    json!({"query": {"query_string": {"query": text}}})
}

async fn assert_counts(client: &Client, index: &str, cases: &[(&str, u64)]) {
    for (text, expected) in cases {
        let response = client.fetch_json(&format!("POST /{index}/_search"), build_query(text)).await;
        assert_eq!(response["hits"]["total"]["value"], *expected, "{text}");
    }
}

async fn refuses_definitions_by_name(client: Client) {
    let template = json!({"numbers": {"match_mapping_type": "long", "mapping": {"type": "keyword"}}});
    for (definition, fragment) in [
        (json!({"mappings": {"dynamic": "strict"}}), "[dynamic: strict]"),
        (json!({"mappings": {"properties": {"a": {"dynamic": "runtime"}}}}), "[dynamic: runtime]"),
        (json!({"mappings": {"_source": {"excludes": ["secret"]}}}), "[_source.excludes]"),
        (json!({"mappings": {"_source": {"enabled": false}}}), "[_source.enabled]"),
        (json!({"mappings": {"_routing": {"required": true}}}), "[_routing.required]"),
        (json!({"mappings": {"dynamic_date_formats": ["yyyy"]}}), "[dynamic_date_formats]"),
        (json!({"mappings": {"dynamic_templates": [template]}}), "match_mapping_type: long"),
        (json!({"settings": {"index.mapping.ignore_above": 5}}), "[index.mapping.ignore_above]"),
        (json!({"aliases": {"routed-alias": {"search_routing": "1"}}}), "[search_routing]"),
    ] {
        client.assert_error("PUT /refused", definition, 400, fragment).await;
    }
}

async fn applies_numeric_detection(client: Client) {
    let documents = [
        json!({"count": "9", "ratio": "1", "name": "a"}),
        json!({"count": "10", "ratio": "1.50", "name": "7"}),
    ];
    for (is_enabled, types, fields) in [
        (true, ["long", "double", "text"], json!({"count": [10], "ratio": [1.5], "name": ["7"]})),
        (false, ["text"; 3], json!({"count": ["9"], "ratio": ["1"], "name": ["a"]})),
    ] {
        let (index, names) = (format!("numeric-{is_enabled}"), ["count", "ratio", "name"]);
        create_index(&client, &index, json!({"mappings": {"numeric_detection": is_enabled}}), &documents)
            .await;
        let mappings = &client.fetch_json(&format!("GET /{index}/_mapping"), "").await[&index]["mappings"];
        assert_eq!(names.map(|name| mappings["properties"][name]["type"].clone()), types);
        let search = json!({"sort": {"count": "desc"}, "size": 1, "fields": names});
        assert_eq!(
            client.fetch_json(&format!("POST /{index}/_search"), search).await["hits"]["hits"][0]["fields"],
            fields
        );
    }
}

async fn refuses_searches_that_read_an_unsupported_option(client: Client) {
    let field = json!({"type": "keyword", "normalizer": "lowercase"});
    let templates =
        json!([{"strings": {"match_mapping_type": "string", "match": "level", "mapping": field}}]);
    for (index, mappings) in [
        ("normalized", json!({"properties": {"level": field}})),
        ("normalized-template", json!({"dynamic_templates": templates})),
    ] {
        create_index(
            &client,
            index,
            json!({"mappings": mappings}),
            &[json!({"level": "ERROR", "app": "cart"})],
        )
        .await;
        client
            .assert_error(&format!("POST /{index}/_search"), build_query("level:error"), 400, "normalizer")
            .await;
        for text in ["error", "lev*:error"] {
            let request_line = format!("POST /{index}/_delete_by_query");
            client.assert_error(&request_line, build_query(text), 400, "normalizer").await;
            assert_counts(&client, index, &[(text, 1)]).await;
        }
        assert_counts(&client, index, &[("app:cart", 1), ("app:*", 1)]).await;
    }
}

async fn applies_dynamic_templates(client: Client) {
    let templates = json!([
        {"addresses": {"match": "*_ip", "match_mapping_type": "string", "mapping": {"type": "ip"}}},
        {"counts": {"path_match": "counts.*", "mapping": {"type": "long"}}},
        {"codes": {"match": "code", "mapping": {"type": "keyword"}}},
        {"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword", "ignore_above": 20, "fields": {"text": {"type": "text"}}}}},
    ]);
    let document = json!({"client_ip": "10.1.2.3", "counts": {"a": 2.9}, "code": 9, "status": 9, "note": "Card declined"});
    create_index(&client, "templated", json!({"mappings": {"dynamic_templates": templates}}), &[document])
        .await;
    let cases = [
        (r#"client_ip:"10.0.0.0/8""#, 1),
        ("counts.a:2", 1),
        ("counts.*:2", 1),
        ("code:>10", 1),
        ("status:>10", 0),
        ("note:card", 0),
        ("*ote:card", 0),
        ("note.text:card", 1),
        ("card", 1),
    ];
    assert_counts(&client, "templated", &cases).await;
    let mapping = client.fetch_json("GET /templated/_mapping", "").await;
    assert_eq!(mapping["templated"]["mappings"]["properties"]["client_ip"], json!({"type": "ip"}));

    let definition = json!({"mappings": {"properties": {"tags": {"type": "flattened"}}}});
    create_index(&client, "flattened", definition, &[json!({"tags": {"a": "b"}})]).await;
    let mapping = client.fetch_json("GET /flattened/_mapping", "").await;
    assert_eq!(mapping["flattened"]["mappings"]["properties"]["tags.a"], json!({"type": "keyword"}));
}

async fn applies_value_options(client: Client) {
    let mappings = json!({"date_detection": false, "dynamic_templates": [
        {"floats": {"match_mapping_type": "double", "mapping": {"type": "float"}}},
        {"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword", "ignore_above": 30}}},
    ]});
    let documents = [
        json!({"seen": "2026-01-02T03:04:05Z", "tag": "x", "ratio": 0.1}),
        json!({"seen": "2026-01-02T04:00:00+02:00", "tag": "x".repeat(31), "ratio": 0.100_000_000_1}),
    ];
    create_index(&client, "adjusted", json!({"mappings": mappings}), &documents).await;
    create_index(&client, "unadjusted", json!({}), &documents).await;
    for (text, adjusted_count, default_count) in [
        ("seen:1767323045000", 0, 1),
        (r#"seen:"2026-01-02T02:00:00Z""#, 0, 1),
        (r#"seen:["2026-01-02T03:30:00Z" TO *]"#, 1, 0),
        ("tag:*", 1, 2),
        ("tag:x*", 1, 2),
        ("xx*", 0, 1),
        ("ratio:0.1", 2, 1),
        ("rat*:0.1", 2, 1),
        ("ratio:>0.1", 0, 1),
    ] {
        assert_counts(&client, "adjusted", &[(text, adjusted_count)]).await;
        assert_counts(&client, "unadjusted", &[(text, default_count)]).await;
    }
    let request = json!({"sort": "seen", "aggs": {
        "tags": {"terms": {"field": "tag"}},
        "ratios": {"terms": {"field": "ratio"}},
        "maximum": {"max": {"field": "ratio"}},
    }});
    let response = client.fetch_json("POST /adjusted/_search", request).await;
    let (aggregations, ratio) = (&response["aggregations"], f64::from(0.1_f32));
    assert_eq!(response["hits"]["hits"][0]["sort"], json!(["2026-01-02T03:04:05Z"]));
    assert_eq!(aggregations["tags"]["buckets"], json!([{"key": "x", "doc_count": 1}]));
    assert_eq!(aggregations["ratios"]["buckets"], json!([{"key": ratio, "doc_count": 2}]));
    assert_eq!(aggregations["maximum"]["value"], ratio);
}

async fn applies_object_options(client: Client) {
    let properties = json!({
        "message": {"type": "text"},
        "raw": {"enabled": false},
        "labels": {"dynamic": true},
        "users": {"type": "nested", "properties": {"name": {"type": "keyword"}}},
    });
    let document = json!({"message": "one", "raw": {"a": "two"}, "labels": {"a": "three"}, "users": [{"name": "four"}], "other": "five"});
    create_index(
        &client,
        "objects",
        json!({"mappings": {"dynamic": false, "properties": properties}}),
        &[document],
    )
    .await;
    let cases = [
        ("one", 1),
        ("three", 1),
        ("labels.a:three", 1),
        ("two four five", 0),
        ("raw.a:two", 0),
        ("raw:*", 0),
        ("other:five", 0),
        ("other.keyword:five", 0),
    ];
    assert_counts(&client, "objects", &cases).await;
    client.assert_error("POST /objects/_search", build_query("users.name:four"), 400, "type: nested").await;
    client.assert_error("POST /objects/_search", json!({"sort": "other"}), 400, "dynamic: false").await;

    create_index(&client, "updated", json!({}), &[json!({"a": "one"})]).await;
    client.assert_error("PUT /updated/_mapping", json!({"dynamic": false}), 400, "existing field [a]").await;
    client
        .fetch_json("PUT /updated/_mapping", json!({"dynamic": false, "properties": {"a": {"type": "text"}}}))
        .await;
    assert_counts(&client, "updated", &[("one", 1)]).await;
}

async fn applies_default_fields(client: Client) {
    let definition = json!({
        "settings": {"index": {"query": {"default_field": ["message", "fields.*"]}}},
        "mappings": {"date_detection": false, "properties": {"message": {"type": "text", "norms": false}}},
    });
    client
        .fetch_json("PUT /_index_template/beat", json!({"index_patterns": "beat", "template": definition}))
        .await;
    create_index(
        &client,
        "beat",
        json!({}),
        &[json!({"message": "one", "fields": {"a": "two"}, "other": "three"})],
    )
    .await;
    assert_counts(&client, "beat", &[("one AND two", 1), ("three", 0), ("*:three", 1), ("*", 1)]).await;
    client.fetch_json("PUT /beat/_settings", json!({"query.default_field": "other"})).await;
    assert_counts(&client, "beat", &[("one", 0), ("three", 1)]).await;
    client.fetch_json("PUT /beat/_settings", json!({"query.default_field": null})).await;
    assert_counts(&client, "beat", &[("one", 1), ("three", 1)]).await;
}

async fn refuses_malformed_values_of_strict_fields(client: Client) {
    let create_mapping =
        |is_ignored| json!({"properties": {"a.size": {"type": "long", "ignore_malformed": is_ignored}}});
    let (writer, malformed) = (client.with_node(1), json!({"a": {"size": [1, "big"]}}));
    writer.fetch_json("PUT /strict/_doc/1", &malformed).await;
    client.with_node(2).fetch_json("PUT /strict/_mapping", create_mapping(false)).await;
    writer.assert_error("PUT /strict/_doc/2", &malformed, 400, "[a.size]").await;
    writer.assert_error("POST /strict/_update/1", json!({"doc": {"a.size": true}}), 400, "[a.size]").await;
    writer
        .assert_error("POST /strict/_update/2", json!({"doc": {}, "upsert": malformed}), 400, "[a.size]")
        .await;
    writer.fetch_json("PUT /strict/_doc/2", json!({"a.size": [1.5, "7", "", null]})).await;
    writer.fetch_json("DELETE /strict/_doc/1", "").await;
    client.with_node(2).fetch_json("PUT /strict/_mapping", create_mapping(true)).await;
    writer.fetch_json("PUT /strict/_doc/2", &malformed).await;
}

async fn refuses_malformed_values_of_strict_templates(client: Client) {
    let create_mapping = |is_ignored| {
        let field = json!({"type": "long", "ignore_malformed": is_ignored});
        json!({"dynamic_templates": [{"sizes": {"match": "*_bytes", "mapping": field}}]})
    };
    let (writer, malformed) = (client.with_node(1), json!({"a": {"sent_bytes": "big"}}));
    client.fetch_json("PUT /strict-template", json!({"mappings": create_mapping(true)})).await;
    writer.fetch_json("PUT /strict-template/_doc/1", &malformed).await;
    client.with_node(2).fetch_json("PUT /strict-template/_mapping", create_mapping(false)).await;
    let properties = json!({"raw_bytes": {"type": "keyword"}, "payload": {"enabled": false}});
    client.with_node(2).fetch_json("PUT /strict-template/_mapping", json!({"properties": properties})).await;
    writer.assert_error("PUT /strict-template/_doc/2", &malformed, 400, "[a.sent_bytes]").await;
    let valid = json!({"sent_bytes": "7", "raw_bytes": "big", "payload": malformed, "other": "big"});
    writer.fetch_json("PUT /strict-template/_doc/2", valid).await;
    client.fetch_json("PUT /strict-template/_mapping", create_mapping(true)).await;
    writer.fetch_json("PUT /strict-template/_doc/2", &malformed).await;
    client.fetch_json("PUT /strict-template-new", json!({"mappings": create_mapping(false)})).await;
    writer.assert_error("PUT /strict-template-new/_doc/1", &malformed, 400, "[a.sent_bytes]").await;
}

async fn applies_the_ignore_malformed_setting(client: Client) {
    let mappings = json!({"properties": {"size": {"type": "byte"}}});
    client
        .fetch_json("PUT /_component_template/byte-size", json!({"template": {"mappings": mappings}}))
        .await;
    let create_body = |is_ignored| json!({"settings": {"index.mapping.ignore_malformed": is_ignored}});
    let template =
        json!({"index_patterns": "setting-*", "composed_of": ["byte-size"], "template": create_body(false)});
    client.fetch_json("PUT /_index_template/strict-setting", template).await;
    let (writer, malformed) = (client.with_node(1), json!({"size": 300}));
    writer.assert_error("PUT /setting-a/_doc/1", &malformed, 400, "[size]").await;
    client.fetch_json("PUT /setting-b", create_body(true)).await;
    writer.fetch_json("PUT /setting-b/_doc/1", &malformed).await;
    client.with_node(2).fetch_json("PUT /setting-b/_settings", create_body(false)).await;
    writer.assert_error("PUT /setting-b/_doc/1", &malformed, 400, "[size]").await;
    client.with_node(2).fetch_json("PUT /setting-b/_settings", json!({"index.mapping.*": null})).await;
    writer.fetch_json("PUT /setting-b/_doc/1", &malformed).await;
}

async fn lists_only_the_options_of_the_latest_declaration(client: Client) {
    let properties = json!({
        "host": {"type": "keyword", "ignore_above": 5},
        "status": {"type": "long", "ignore_malformed": false},
    });
    client.fetch_json("PUT /redeclared", json!({"mappings": {"properties": properties}})).await;
    let expected = json!({"properties": {"host": {"type": "keyword"}, "status": {"type": "long"}}});
    client.fetch_json("PUT /redeclared/_mapping", &expected).await;
    assert_eq!(client.fetch_json("GET /redeclared/_mapping", "").await["redeclared"]["mappings"], expected);
}

async fn refuses_routing_across_shards(client: Client) {
    client.fetch_json("PUT /one-shard/_doc/1?routing=a", "{}").await;
    client.fetch_json("GET /one-shard/_doc/1?routing=b", "").await;
    let template =
        json!({"index_patterns": "sharded-new", "template": {"settings": {"number_of_shards": 2}}});
    client.fetch_json("PUT /_index_template/sharded-new", template).await;
    client.assert_error("PUT /sharded-new/_doc/1?routing=a", "{}", 400, "[routing]").await;
    create_index(&client, "sharded", json!({"settings": {"number_of_shards": 2}}), &[]).await;
    for request_line in
        ["PUT /sharded/_doc/1", "GET /sharded/_doc/1", "DELETE /sharded/_doc/1", "POST /sharded/_search"]
    {
        client.assert_error(&format!("{request_line}?routing=a"), "{}", 400, "[routing]").await;
    }
    client.assert_error("POST /sharded/_delete_by_query?routing=a", build_query("*"), 400, "[routing]").await;
    let actions =
        [json!({"routing": "a"}), json!({"_id": "1", "routing": "a"}), json!({"_id": "1", "routing": null})];
    let body = actions.map(|action| format!("{}\n{{}}\n", json!({"index": action}))).concat();
    assert_eq!(
        list_item_statuses(&client.fetch_json("POST /sharded/_bulk", body).await),
        json!([201, 400, 201])
    );
}

async fn lists_dynamic_templates_in_the_order_in_which_they_apply(client: Client) {
    let templates =
        ["keyword", "text"].map(|name| json!({name: {"match": "user*", "mapping": {"type": name}}}));
    let [first, second] = templates.clone().map(|template| json!({"dynamic_templates": [template]}));
    let index_template = json!({"index_patterns": "composed", "template": {"mappings": first}});
    client.fetch_json("PUT /_index_template/composed", index_template).await;
    client.fetch_json("PUT /composed", json!({"mappings": second})).await;
    client.fetch_json("POST /composed/_doc?refresh", json!({"user": "Ann Lee"})).await;
    // The update's list replaces the index's, and the existing field keeps its type.
    for expected_templates in [&templates[..], &templates[..1]] {
        let mappings = &client.fetch_json("GET /composed/_mapping", "").await["composed"]["mappings"];
        assert_eq!(mappings["dynamic_templates"], json!(expected_templates));
        assert_eq!(mappings["properties"]["user"]["type"], "keyword");
        assert_counts(&client, "composed", &[("user:ann", 0)]).await;
        client.fetch_json("PUT /composed/_mapping", &first).await;
    }
}
