//! Indexes, their definitions, and the reports on them.

use serde_json::json;

use crate::client::*;

#[tokio::test]
async fn serves_administration_endpoints() {
    let (_cluster, client) = start_cluster(&[]).await;
    run_cases!(
        client,
        changes_retention_and_refuses_unknown_settings,
        applies_templates_and_policies_to_data_streams,
        applies_legacy_templates,
        deletes_only_under_a_policy_that_deletes,
        combines_data_retention_with_a_policy,
        refuses_ambiguous_retentions,
        reads_and_writes_through_aliases,
        removes_aliases_by_name_pattern_and_existence,
        lists_aliases_of_hidden_indexes,
        evaluates_date_math_once,
        hides_data_streams_by_template,
        deletes_only_the_selected_templates,
        reports_declared_and_stored_fields,
        reports_statistics_and_tables,
        expunges_deleted_documents,
        analyzes_text,
        lists_definitions_with_extreme_numbers,
        refuses_oversized_update_options,
    );
}

async fn get_retention(client: &Client, index: &str) -> serde_json::Value {
    client.fetch_json(&format!("GET /{index}/_settings?flat_settings"), "").await[index]["settings"]["index.retention"].clone()
}

async fn changes_retention_and_refuses_unknown_settings(client: Client) {
    client.fetch_json("PUT /kept", json!({"settings": {"index": {"refresh_interval": "5s"}}})).await;
    assert_eq!(get_retention(&client, "kept").await, "30d");
    for (body, expected) in
        [(json!({"index.retention": "48h"}), "2d"), (json!({"settings": {"retention": -1}}), "-1")]
    {
        client.fetch_json("PUT /kept/_settings", body).await;
        assert_eq!(get_retention(&client, "kept").await, expected);
    }
    let refresh_interval = client.fetch_json("GET /kept/_settings/index.refresh*", "").await;
    assert_eq!(refresh_interval, json!({"kept": {"settings": {"index": {"refresh_interval": "5s"}}}}));
    for (name, value) in [
        ("retenton", "7d"),
        ("retention", "0s"),
        ("default_pipeline.name", "geo"),
        ("blocks.write", "true"),
        ("number_of_shards", "4"),
    ] {
        client.assert_error("PUT /kept/_settings", json!({name: value}), 400, name).await;
    }
    client.assert_error("PUT /kept", "", 400, "resource_already_exists_exception").await;
}

async fn applies_templates_and_policies_to_data_streams(client: Client) {
    let create_policy = |age| json!({"policy": {"phases": {"hot": {"actions": {"rollover": {"max_size": "50gb"}}}, "delete": {"min_age": age, "actions": {"delete": {}}}}}});
    client.assert_error("GET /_ilm/policy/weekly", "", 404, "not found").await;
    client.assert_error("PUT /_ilm/policy/weekly", create_policy("0ms"), 400, "min_age").await;
    client.fetch_json("PUT /_ilm/policy/weekly", create_policy("7d")).await;
    let template = json!({"index_patterns": "stream-*", "data_stream": {}, "composed_of": ["fields"], "template": {"settings": {"index.lifecycle.name": "weekly"}}});
    client.assert_error("PUT /_index_template/streams", &template, 400, "[fields]").await;
    let component = json!({"template": {"mappings": {"properties": {"level": {"type": "keyword"}}}}});
    client.fetch_json("PUT /_component_template/fields", component).await;
    client.fetch_json("PUT /_index_template/streams", &template).await;
    let listing = client.fetch_json("GET /_index_template/streams", "").await;
    assert_eq!(listing["index_templates"][0]["index_template"]["index_patterns"], json!(["stream-*"]));

    client.fetch_json("POST /stream-a/_doc?refresh", json!({"level": "Very Bad"})).await;
    assert_eq!(client.fetch_json("GET /stream-a/_count?q=level:bad", "").await["count"], 0);
    assert_eq!(
        client.fetch_json("GET /_data_stream/stream-*", "").await["data_streams"][0]["template"],
        "streams"
    );
    assert_eq!(get_retention(&client, "stream-a").await, "7d");
    client.fetch_json("PUT /_ilm/policy/weekly", create_policy("8d")).await;
    assert_eq!(get_retention(&client, "stream-a").await, "8d");
    client.fetch_json("PUT /_data_stream/stream-a/_lifecycle", json!({"data_retention": "90m"})).await;
    assert_eq!(get_retention(&client, "stream-a").await, "90m");
    for path in [
        "_data_stream/stream-a",
        "_index_template/streams",
        "_component_template/fields",
        "_ilm/policy/weekly",
    ] {
        client.fetch_json(&format!("DELETE /{path}"), "").await;
        client.assert_error(&format!("HEAD /{path}"), "", 404, "").await;
    }
}

fn create_deletion_policy(min_age: &str) -> serde_json::Value {
    json!({"policy": {"phases": {"delete": {"min_age": min_age, "actions": {"delete": {}}}}}})
}

async fn deletes_only_under_a_policy_that_deletes(client: Client) {
    client.fetch_json("PUT /held", json!({"settings": {"lifecycle.name": "holding"}})).await;
    assert_eq!(get_retention(&client, "held").await, "-1");
    let rollover_policy =
        json!({"policy": {"phases": {"hot": {"actions": {"rollover": {"max_age": "30d"}}}}}});
    for (policy, expected) in [(rollover_policy, "-1"), (create_deletion_policy("400d"), "400d")] {
        client.fetch_json("PUT /_ilm/policy/holding", policy).await;
        assert_eq!(get_retention(&client, "held").await, expected);
    }
    for (settings, expected) in [
        (json!({"lifecycle.skip": true}), "-1"),
        (json!({"lifecycle.*": null, "lifecycle.name": "holding"}), "400d"),
        (json!({"retention": "500d"}), "500d"),
        (json!({"retention": null}), "400d"),
        (json!({"index": {"lifecycle": null}}), "-1"),
        (json!({"lifecycle.name": "holding"}), "400d"),
        (json!({"lifecycle.name": null}), "-1"),
    ] {
        client.fetch_json("PUT /held/_settings", &settings).await;
        assert_eq!(get_retention(&client, "held").await, expected, "{settings}");
    }
    client.fetch_json("PUT /held/_settings", json!({"query.default_field": "a", "sort.order": "asc"})).await;
    client.fetch_json("PUT /held/_settings", json!({"index.query.*": null, "sort": null})).await;
    let listing =
        client.fetch_json("GET /held/_settings/index.query.*,index.sort.*,index.lifecycle.*", "").await;
    assert_eq!(listing, json!({"held": {"settings": {}}}));
    client.fetch_json("DELETE /_ilm/policy/holding", "").await;

    client.fetch_json("POST /logs-plain-default/_doc", json!({"message": "a"})).await;
    client.fetch_json("PUT /logs-plain-default/_settings", json!({"lifecycle.name": null})).await;
    assert_eq!(get_retention(&client, "logs-plain-default").await, "30d");
    client.fetch_json("PUT /_data_stream/logs-plain-*/_lifecycle", json!({"data_retention": "90d"})).await;
    assert_eq!(get_retention(&client, "logs-plain-default").await, "90d");
}

async fn combines_data_retention_with_a_policy(client: Client) {
    client.fetch_json("PUT /_ilm/policy/combined", create_deletion_policy("400d")).await;
    let component = json!({"template": {"lifecycle": {"data_retention": "7d"}}});
    client.fetch_json("PUT /_component_template/combined", component).await;
    for (number, (inner_template, expected)) in [
        (json!({}), "7d"),
        (json!({"lifecycle": null}), "-1"),
        (json!({"settings": {"lifecycle.name": "combined"}}), "400d"),
        (json!({"settings": {"lifecycle": {"name": "combined", "prefer_ilm": false}}}), "7d"),
        (json!({"settings": {"lifecycle.name": "combined", "retention": "2d"}}), "2d"),
    ]
    .into_iter()
    .enumerate()
    {
        let name = format!("combined-{number}");
        let template = json!({"index_patterns": [name], "data_stream": {}, "composed_of": ["combined"], "template": inner_template});
        client.fetch_json(&format!("PUT /_index_template/{name}"), &template).await;
        client.fetch_json(&format!("PUT /_data_stream/{name}"), "").await;
        assert_eq!(get_retention(&client, &name).await, expected, "{template}");
    }
}

async fn refuses_ambiguous_retentions(client: Client) {
    for (settings, cause) in [
        (json!({"lifecycle.policy": "a"}), "unknown setting"),
        (json!({"lifecycle": "a"}), "unknown setting"),
        (json!({"max_age": "400d"}), "unknown setting"),
        (json!({"lifecycle.skip": "yes"}), "lifecycle.skip"),
        (json!({"lifecycle.origination_date": 99_999_999_999_999_u64}), "origination_date"),
        (json!({"plugins.index_state_management.policy_id": "a"}), "policy_id"),
        (json!({"retention": "400d", "index": {"retention": "1d"}}), "two values"),
        (json!({"index.*": null}), "resetting"),
        (json!({"gc_deletes": "61s"}), "gc_deletes"),
        (json!({"sort": {"a".repeat(600): 1}}), "512 bytes"),
    ] {
        client.assert_error("PUT /ambiguous", json!({"settings": settings}), 400, cause).await;
    }
    for pattern in ["Ambiguous-*", "-ambiguous-*", "ambiguous-?", ""] {
        client
            .assert_error("PUT /_template/ambiguous", json!({"index_patterns": [pattern]}), 400, "pattern")
            .await;
    }
    let create_template = |pattern, settings| json!({"index_patterns": [pattern], "settings": settings});
    client
        .fetch_json(
            "PUT /_template/ambiguous-1",
            create_template("ambiguous-*", json!({"retention": "400d"})),
        )
        .await;
    client
        .fetch_json(
            "PUT /_template/ambiguous-2",
            create_template("ambiguous-a*", json!({"codec": "default"})),
        )
        .await;
    let template = create_template("ambig*-a", json!({"retention": "1d"}));
    client.assert_error("PUT /_template/ambiguous-3", &template, 400, "[ambiguous-1]").await;
    client.fetch_json("PUT /_template/ambiguous-3?order=1", template).await;
}

async fn applies_legacy_templates(client: Client) {
    let template = json!({"index_patterns": ["legacy-*"], "settings": {"retention": "3d"}, "aliases": {"{index}-alias": {}}});
    client.fetch_json("PUT /_template/legacy", template).await;
    client.write_numbers("legacy-a", 0..2).await;
    assert_eq!(get_retention(&client, "legacy-a").await, "3d");
    assert_eq!(client.count_documents("legacy-a-alias").await, 2);
    assert_eq!(
        client.fetch_json("GET /_template/legacy", "").await["legacy"]["settings"],
        json!({"index": {"retention": "3d"}})
    );
    client.assert_error("DELETE /_data_stream/legacy-a", "", 404, "not a data stream").await;
}

async fn removes_aliases_by_name_pattern_and_existence(client: Client) {
    let aliases = json!({"swap-a": {}, "swap-b": {}, "swap-c": {}, "swap-d": {}});
    client.fetch_json("PUT /swapped-1", json!({"aliases": aliases})).await;
    client.fetch_json("PUT /swapped-2", "").await;
    client.assert_error("POST /_aliases", json!({"actions": []}), 400, "at least one").await;
    for (aliases, must_exist) in
        [(json!("absent"), false), (json!("swap-a,swap-b"), false), (json!(["swap-a", "absent"]), true)]
    {
        let removal = json!({"remove": {"index": "swapped-1", "aliases": aliases, "must_exist": must_exist}});
        client.assert_error("POST /_aliases", json!({"actions": [removal]}), 404, "missing").await;
    }
    // The removal matches only the aliases from before the request, so it does not undo the addition.
    let actions = json!([
        {"add": {"index": "swapped-2", "alias": "swap-a"}},
        {"remove": {"index": "swapped-*", "alias": "swap-a", "must_exist": true}},
        {"remove": {"index": "swapped-*", "alias": "absent"}},
    ]);
    client.fetch_json("POST /_aliases", json!({"actions": actions})).await;
    client.fetch_json("DELETE /swapped-1/_alias/swap-b,absent", "").await;
    client.fetch_json("DELETE /swapped-1/_alias/_all,-swap-d", "").await;
    assert_eq!(
        client.fetch_json("GET /swapped-*/_alias", "").await,
        json!({"swapped-1": {"aliases": {"swap-d": {}}}, "swapped-2": {"aliases": {"swap-a": {}}}})
    );
}

async fn lists_aliases_of_hidden_indexes(client: Client) {
    let definition = json!({"settings": {"hidden": true}, "aliases": {"audit": {}}});
    client.fetch_json("PUT /audit-1", definition).await;
    client.write_numbers("audit", 0..1).await;
    assert_eq!((client.count_documents("audit").await, client.count_documents("aud*").await), (1, 0));
    assert_eq!(list_keys(&client.fetch_json("GET /_alias/audit", "").await), ["audit-1"]);
    assert_eq!(client.fetch_json("GET /_cat/aliases/audit?format=json", "").await[0]["index"], "audit-1");
    client.assert_error("GET /_alias/audit?expand_wildcards=open", "", 404, "missing").await;
}

async fn evaluates_date_math_once(client: Client) {
    client.fetch_json("PUT /_data_stream/math-stream", "").await;
    client.fetch_json("PUT /math-plain", json!({"aliases": {"math-alias": {}}})).await;
    client.assert_error("DELETE /<<math-plain>>", "", 404, "<math-plain>").await;
    client.assert_error("DELETE /_data_stream/<<math-stream>>", "", 404, "<math-stream>").await;
    client.assert_error("DELETE /_data_stream/<math-plain>", "", 404, "not a data stream").await;
    for name in ["<math-plain>", "math-alias"] {
        let request_line = format!("PUT /_data_stream/{name}/_lifecycle");
        client.assert_error(&request_line, json!({"data_retention": "400d"}), 404, "not a data stream").await;
    }
    client.fetch_json("DELETE /_data_stream/<math-stream>", "").await;
    assert_eq!(list_keys(&client.fetch_json("GET /math-*", "").await), ["math-plain"]);
}

async fn hides_data_streams_by_template(client: Client) {
    let create_template = |options| json!({"index_patterns": ["private-*"], "data_stream": options});
    for (options, fragment) in
        [(json!({"hiden": true}), "hiden"), (json!({"timestamp_field": {"name": "time"}}), "timestamp_field")]
    {
        client.assert_error("PUT /_index_template/private", create_template(options), 400, fragment).await;
    }
    let options =
        json!({"hidden": true, "allow_custom_routing": false, "timestamp_field": {"name": "@timestamp"}});
    client.fetch_json("PUT /_index_template/private", create_template(options)).await;
    client.write_numbers("private-1", 0..1).await;
    assert_eq!(client.count_documents("private-*").await, 0);
    assert_eq!(client.fetch_json("GET /_data_stream/private-1", "").await["data_streams"][0]["hidden"], true);
}

async fn deletes_only_the_selected_templates(client: Client) {
    for name in ["_all", "-part", "part-a", "part-b", "part-c"] {
        client.fetch_json(&format!("PUT /_component_template/{name}"), json!({"template": {}})).await;
    }
    client.assert_error("DELETE /_component_template/part-a,-part-b", "", 404, "-part-b").await;
    for names in ["_all", "-part", "part-*,-part-b,-part-c*"] {
        client.fetch_json(&format!("DELETE /_component_template/{names}"), "").await;
    }
    for (names, expected) in [("*part*", json!(["part-b", "part-c"])), ("*part*,-*b", json!(["part-c"]))] {
        let response = client.fetch_json(&format!("GET /_component_template/{names}"), "").await;
        assert_eq!(collect_values(&response["component_templates"], "/name"), expected);
    }
}

async fn reads_and_writes_through_aliases(client: Client) {
    client.write_numbers("aliased-1", 0..10).await;
    client.fetch_json("PUT /aliased-2", json!({"aliases": {"current": {"is_write_index": true}}})).await;
    let filter = json!({"range": {"number": {"lt": 3}}});
    client
        .fetch_json(
            "POST /_aliases",
            json!({"actions": [{"add": {"index": "aliased-1", "alias": "current", "filter": filter}}]}),
        )
        .await;
    assert_eq!(client.fetch_json("POST /current/_doc?require_alias", "{}").await["_index"], "aliased-2");
    assert_eq!(client.count_documents("current").await, 4);
    assert_eq!(
        client.fetch_json("GET /_alias/current", "").await["aliased-1"]["aliases"]["current"]["filter"],
        filter
    );
    let resolution = client.fetch_json("GET /_resolve/index/curr*", "").await;
    assert_eq!(
        resolution,
        json!({"indices": [], "aliases": [{"name": "current", "indices": ["aliased-1", "aliased-2"]}], "data_streams": []})
    );
    client.assert_error("DELETE /current", "", 400, "alias").await;
    assert_eq!(client.fetch_json("POST /current/_delete_by_query?q=number:*", "").await["deleted"], 3);
    client.fetch_json("DELETE /aliased-*/_alias/curr*", "").await;
    client.assert_error("GET /_alias/current", "", 404, "missing").await;
}

async fn reports_declared_and_stored_fields(client: Client) {
    client.fetch_json("PUT /fields-a", json!({"mappings": {"properties": {"client": {"type": "ip"}}}})).await;
    client.fetch_json("PUT /fields-a/_mapping", json!({"properties": {"code": {"type": "keyword"}}})).await;
    client
        .assert_error(
            "PUT /fields-a/_mapping",
            json!({"properties": {"code": {"type": "long"}}}),
            400,
            "cannot be changed",
        )
        .await;
    client.fetch_json("POST /fields-b/_doc", json!({"code": 5})).await;
    let mappings = client.fetch_json("GET /fields-*/_mapping", "").await;
    assert_eq!(mappings["fields-a"]["mappings"]["properties"]["client"]["type"], "ip");
    assert_eq!(mappings["fields-b"]["mappings"]["properties"]["code"]["type"], "long");
    let capabilities = client.fetch_json("GET /fields-*/_field_caps?fields=code", "").await;
    assert_eq!(list_keys(&capabilities["fields"]["code"]), ["keyword", "long"]);
    client.fetch_json("POST /fields-a/_doc", json!({"@timestamp": "2018-10-02"})).await;
    let filter = json!({"index_filter": {"range": {"@timestamp": {"gte": "2019"}}}});
    assert_eq!(
        client.fetch_json("POST /fields-*/_field_caps?fields=code", filter).await["indices"],
        json!(["fields-b"])
    );
    assert_eq!(
        list_keys(&client.fetch_json("GET /fields-a", "").await["fields-a"]),
        ["aliases", "mappings", "settings"]
    );
    // Each request follows one that has cached the index's mapping.
    let list_fields = async || {
        let mapping = client.fetch_json("GET /fields-b/_mapping", "").await;
        list_keys(&mapping["fields-b"]["mappings"]["properties"]).join(" ")
    };
    assert_eq!(list_fields().await, "@timestamp code");
    client.fetch_json("PUT /fields-b/_mapping", json!({"properties": {"declared": {"type": "ip"}}})).await;
    assert_eq!(list_fields().await, "@timestamp code declared");
    client.fetch_json("POST /fields-b/_doc", json!({"stored": 1})).await;
    assert_eq!(list_fields().await, "@timestamp code declared stored");
    client.fetch_json("DELETE /fields-b", "").await;
    client.fetch_json("POST /fields-b/_doc", json!({"recreated": 1})).await;
    assert_eq!(list_fields().await, "@timestamp recreated");
    client.fetch_json("DELETE /fields-b", "").await;
    client.assert_error("GET /fields-b/_mapping", "", 404, "no such index").await;
}

async fn reports_statistics_and_tables(client: Client) {
    client.write_numbers("sized-a", 0..9).await;
    client.write_numbers("sized-b", 0..10).await;
    assert_eq!(client.count_documents("sized-*").await, 19);
    assert_eq!(
        client.fetch_json("GET /sized-*/_stats/docs", "").await["_all"]["total"],
        json!({"docs": {"count": 19, "deleted": 0}})
    );
    let table =
        client.send_request("GET /_cat/indices/sized-*?v&h=index,docs.count&s=docs.count:desc", "").await;
    assert_eq!(table.text, "index   docs.count\nsized-b 10\nsized-a 9\n");
    assert_eq!(client.fetch_json("GET /_cat/count/sized-*?format=json", "").await[0]["count"], "19");
    assert_eq!(client.fetch_json("GET /_cluster/health?wait_for_status=green", "").await["status"], "green");
    client
        .assert_error(
            "GET /_cluster/health?wait_for_nodes=%3E99&timeout=10ms",
            "",
            408,
            r#""timed_out":true"#,
        )
        .await;
    assert_eq!(list_keys(&client.fetch_json("GET /_nodes/_all/http", "").await["nodes"]).len(), 3);
}

async fn expunges_deleted_documents(client: Client) {
    client.write_numbers("expunged", 0..100).await;
    assert_eq!(client.count_documents("expunged").await, 100);
    client.fetch_json("DELETE /expunged/_doc/7", "").await;
    let fetch_counts =
        async || client.fetch_json("GET /expunged/_stats", "").await["_all"]["total"]["docs"].clone();
    assert_eq!(fetch_counts().await, json!({"count": 99, "deleted": 1}));
    let request_line = "POST /expunged/_forcemerge?only_expunge_deletes=true";
    client
        .assert_error(&format!("{request_line}&wait_for_completion=false"), "", 400, "wait_for_completion")
        .await;
    client.fetch_json(request_line, "").await;
    assert_eq!(fetch_counts().await, json!({"count": 99, "deleted": 0}));
}

async fn analyzes_text(client: Client) {
    let tokens = &client
        .fetch_json("POST /_analyze", json!({"text": ["😀 java.io.IOException", "10.0.0.1:80"]}))
        .await["tokens"];
    for (pointer, expected) in [
        ("/token", json!(["😀", "java.io.ioexception", "10.0.0.1", "80"])),
        ("/start_offset", json!([0, 3, 23, 32])),
        ("/end_offset", json!([2, 22, 31, 34])),
        ("/type", json!(["<EMOJI>", "<ALPHANUM>", "<NUM>", "<NUM>"])),
        ("/position", json!([0, 1, 2, 3])),
    ] {
        assert_eq!(collect_values(tokens, pointer), expected);
    }
    let properties = json!({"host": {"type": "keyword"}, "size": {"type": "long"}, "title": {"type": "text", "analyzer": "english"}});
    client.fetch_json("PUT /analyzed", json!({"mappings": {"properties": properties}})).await;
    for (field, expected) in
        [("host", json!(["Web-1"])), ("message", json!(["web", "1"])), ("message.keyword", json!(["Web-1"]))]
    {
        let response =
            client.fetch_json("GET /analyzed/_analyze", json!({"field": field, "text": "Web-1"})).await;
        assert_eq!(collect_values(&response["tokens"], "/token"), expected);
    }
    for (body, fragment) in [
        (json!({}), "text"),
        (json!({"text": "a", "field": "size"}), "size"),
        (json!({"text": "a", "field": "title"}), "english"),
        (json!({"text": "a", "analyzer": "english"}), "english"),
        (json!({"text": "a", "tokenizer": "ngram"}), "tokenizer"),
        (json!({"text": "a ".repeat(10_001)}), "10000 tokens"),
    ] {
        client.assert_error("POST /analyzed/_analyze", body, 400, fragment).await;
    }
}

async fn lists_definitions_with_extreme_numbers(client: Client) {
    let body =
        r#"{"mappings":{"_meta":{"n":1e999}},"aliases":{"extreme-view":{"filter":{"term":{"n":1e998}}}}}"#;
    client.fetch_json("PUT /extreme", body).await;
    // The test's JSON parser refuses such numbers too.
    let listing = client.fetch_json("GET /extreme?filter_path=*.settings.index.retention", "").await;
    assert_eq!(listing, json!({"extreme": {"settings": {"index": {"retention": "30d"}}}}));
    assert_eq!(client.fetch_json("GET /extreme/_alias?filter_path=absent", "").await, json!({}));
}

async fn refuses_oversized_update_options(client: Client) {
    let members = Vec::from_iter((0..2_000).map(|number| format!(r#""a{number}":null"#))).join(",");
    for options in [members, format!(r#""_source":["{}"]"#, "a".repeat(300_000))] {
        let lines = format!("{{\"update\":{{\"_id\":\"1\"}}}}\n{{{options},\"doc\":{{}}}}\n");
        let response = client.fetch_json("POST /update-options/_bulk", lines).await;
        let reason = response["items"][0]["update"]["error"]["reason"].to_string();
        assert!(reason.contains("the update exceeds the limit"), "{reason}");
    }
}
