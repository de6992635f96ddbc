//! Values of another JSON type than their field's, and fields that dynamic templates or aliases define.

use serde_json::{Value, json};

use crate::client::*;

#[tokio::test]
async fn reads_values_as_their_fields_do() {
    let (_cluster, client) = start_cluster(&[]).await;
    run_cases!(
        client,
        tokenizes_scalars_of_text_fields,
        keeps_the_text_of_numbers,
        compares_template_keywords_as_text,
        compares_mixed_keywords_as_numbers,
        refreshes_alias_of_multi_field,
        counts_or_refuses_range_aggregations,
        returns_numeric_dates_as_queries_read_them,
        applies_earlier_typed_templates,
        keeps_keyword_subfield_of_declared_fields,
        reads_patterns_as_named_fields,
        leaves_only_dates_to_an_earlier_template,
        resolves_aliases_across_mappings,
        returns_timestamp_alias_without_source,
        replaces_dynamic_templates,
        describes_number_templates_and_aliases,
    );
}

async fn create_index(client: &Client, index: &str, mappings: Value, sources: &[Value]) {
    client.fetch_json(&format!("PUT /{index}"), json!({"mappings": mappings})).await;
    let format_item = |(id, source)| format!("{}\n{source}\n", json!({"index": {"_id": id}}));
    let body: String = sources.iter().enumerate().map(format_item).collect();
    assert_eq!(client.fetch_json(&format!("POST /{index}/_bulk?refresh"), body).await["errors"], false);
}

async fn check_hits(client: &Client, index: &str, query: Value, expected_ids: &[u32]) {
    let response = client.fetch_json(&format!("POST /{index}/_search"), json!({"query": query})).await;
    let hits = response["hits"]["hits"].as_array().unwrap();
    let mut ids: Vec<u32> = hits.iter().map(|hit| hit["_id"].as_str().unwrap().parse().unwrap()).collect();
    ids.sort_unstable();
    assert_eq!(ids, expected_ids, "{index}: {query}");
}

async fn tokenizes_scalars_of_text_fields(client: Client) {
    let sources =
        [json!(404), json!(true), json!(-1.5), json!("code 404")].map(|value| json!({"message": value}));
    create_index(&client, "scalars", json!({"properties": {"message": {"type": "text"}}}), &sources).await;
    for (query, expected_ids) in [
        (json!({"match": {"message": "TRUE or 1.5"}}), &[1, 2][..]),
        (json!({"wildcard": {"message": "*04"}}), &[0, 3]),
        (json!({"query_string": {"query": "tr* 40?"}}), &[0, 1, 3]),
        (json!({"match_phrase": {"message": "404 404"}}), &[]),
    ] {
        check_hits(&client, "scalars", query, expected_ids).await;
    }
    let search = json!({"query": {"prefix": {"message": "40"}}, "highlight": {"fields": {"message": {}}}, "sort": "_doc"});
    let response = client.fetch_json("POST /scalars/_search", search).await;
    assert_eq!(response["hits"]["hits"][1]["highlight"]["message"], json!(["code <em>404</em>"]));
}

async fn keeps_the_text_of_numbers(client: Client) {
    let mut texts = [
        "1.1",
        "1.10",
        "11e-1",
        "1E+3",
        "1000",
        "1000.0",
        "0",
        "-0",
        "-0.0",
        "0.00001",
        "1e99",
        "9007199254740993.5",
        "0.30000000000000004",
    ];
    texts.sort_unstable();
    let mappings = json!({"properties": {"value": {"type": "keyword"}, "tags": {"type": "flattened"}}});
    client.fetch_json("PUT /spelled", json!({"mappings": mappings})).await;
    let format_item = |(id, text)| {
        format!(
            "{}\n{{\"value\": {text},\"tags\":{{\"a\":[7.50,{text},8.5]}}}}\n",
            json!({"index": {"_id": id}})
        )
    };
    client
        .fetch_json(
            "POST /spelled/_bulk?refresh",
            String::from_iter(texts.iter().enumerate().map(format_item)),
        )
        .await;
    for (id, text) in (0..).zip(texts) {
        check_hits(&client, "spelled", json!({"term": {"value": text}}), &[id]).await;
        check_hits(&client, "spelled", json!({"wildcard": {"tags.a": text}}), &[id]).await;
    }
    let search = json!({"size": 20, "_source": false, "sort": "value", "aggs": {"a": {"terms": {"field": "value", "size": 20}}}});
    let response = client.fetch_json("POST /spelled/_search", search).await;
    assert_eq!(collect_values(&response["hits"]["hits"], "/sort/0"), json!(texts));
    assert_eq!(collect_values(&response["aggregations"]["a"]["buckets"], "/key"), json!(texts));
}

async fn compares_template_keywords_as_text(client: Client) {
    let templates = json!([{"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}}]);
    let sources = [
        json!({"quoted": "9", "plain": 9, "mixed": "9", "seen": "2026-01-02T03:04:05Z", "flag": true}),
        json!({"quoted": "100", "plain": 100, "mixed": 100, "seen": "-", "file": "2026-12-05.log"}),
    ];
    create_index(&client, "ranges", json!({"dynamic_templates": templates}), &sources).await;
    for (range, expected_ids) in [
        (json!({"quoted": {"gte": 50}}), &[0][..]),
        (json!({"plain": {"gte": 50}}), &[1]),
        (json!({"mixed": {"gte": 50}}), &[0]),
        (json!({"flag": {"lt": 50}}), &[]),
        (json!({"seen": {"lt": 1_800_000_000_000_u64}}), &[0]),
        (json!({"file": {"gte": "2026-12-04.log"}}), &[1]),
    ] {
        check_hits(&client, "ranges", json!({"range": range}), expected_ids).await;
    }
}

async fn compares_mixed_keywords_as_numbers(client: Client) {
    let templates = json!([{"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}}]);
    let statuses = [json!(200), json!(503), json!("N/A"), json!("-"), json!("99")];
    let mut sources = statuses.map(|status| json!({"status": status})).to_vec();
    // A field of strings only, which the same patterns compare as text.
    sources.push(json!({"stage": "1000"}));
    create_index(&client, "mixed", json!({"dynamic_templates": templates}), &sources).await;
    for (query, expected_ids) in [
        (json!({"query": "sta*:<400"}), &[0, 4, 5][..]),
        (json!({"query": "sta*:>=500"}), &[1]),
        (json!({"query": "<400", "fields": ["status"]}), &[0, 4]),
        (json!({"query": "<400", "fields": ["status", "stage"]}), &[0, 4, 5]),
        (json!({"query": "<400", "fields": ["sta*"]}), &[0, 4, 5]),
        (json!({"query": "[1 TO 400]"}), &[0, 4, 5]),
        (json!({"query": "[500 TO 999]"}), &[1]),
        (json!({"query": "NOT sta*:<400"}), &[1, 2, 3]),
    ] {
        check_hits(&client, "mixed", json!({"query_string": query}), expected_ids).await;
    }
    // Open ranges without a field.
    for (query, expected_ids) in [("<400", &[0, 4, 5][..]), ("[* TO 400]", &[0, 4, 5])] {
        check_hits(&client, "mixed", json!({"query_string": {"query": query}}), expected_ids).await;
    }
}

async fn refreshes_alias_of_multi_field(client: Client) {
    let create_url = |limit| json!({"type": "keyword", "ignore_above": 2, "fields": {"raw": {"type": "keyword", "ignore_above": limit}}});
    let create_alias = |path| json!({"type": "alias", "path": path});
    let properties =
        json!({"url": create_url(3), "short": create_alias("url"), "long": create_alias("url.raw")});
    create_index(&client, "alias-limit", json!({"properties": properties}), &[json!({"url": "/checkout"})])
        .await;
    client.fetch_json("PUT /alias-limit/_mapping", json!({"properties": {"url": create_url(30)}})).await;
    check_hits(&client, "alias-limit", json!({"term": {"long": "/checkout"}}), &[0]).await;
    check_hits(&client, "alias-limit", json!({"term": {"short": "/checkout"}}), &[]).await;
    // The field and its multi-field are equal before the last update.
    for (limit, expected_ids) in [(2, &[][..]), (30, &[0])] {
        client
            .fetch_json("PUT /alias-limit/_mapping", json!({"properties": {"url": create_url(limit)}}))
            .await;
        check_hits(&client, "alias-limit", json!({"term": {"long": "/checkout"}}), expected_ids).await;
        check_hits(&client, "alias-limit", json!({"term": {"short": "/checkout"}}), &[]).await;
    }
}

async fn counts_or_refuses_range_aggregations(client: Client) {
    let properties =
        json!({"declared": {"type": "boolean"}, "static": {"dynamic": false}, "raw": {"enabled": false}});
    let sources = [json!(true), json!(true), json!(false), Value::Null]
        .map(|flag| json!({"declared": flag, "flag(*)": flag, "static": {"a": 1}, "raw": {"a": 1}}));
    create_index(&client, "range-buckets", json!({"properties": properties}), &sources).await;
    let create_search = |field| json!({"aggs": {"a": {"range": {"field": field, "missing": true, "ranges": [{"to": 0.5}, {"from": 1, "to": 2}, {"from": 2}]}}}});
    for field in ["declared", "flag(*)"] {
        let response = client.fetch_json("POST /range-buckets/_search", create_search(field)).await;
        assert_eq!(
            collect_values(&response["aggregations"]["a"]["buckets"], "/doc_count"),
            json!([1, 3, 0]),
            "{field}"
        );
    }
    for (field, option) in [("static.a", "dynamic: false"), ("raw.a", "enabled: false")] {
        let search = json!({"aggs": {"a": {"range": {"field": field, "ranges": [{"from": 0}]}}}});
        client.assert_error("POST /range-buckets/_search", search, 400, option).await;
    }
}

async fn returns_numeric_dates_as_queries_read_them(client: Client) {
    let sources = [json!({"day": 2026}), json!({"day": "2026"})];
    create_index(&client, "years", json!({"properties": {"day": {"type": "date"}}}), &sources).await;
    let search = json!({"fields": ["day"], "sort": {"day": {"format": "strict_date_optional_time"}}});
    let hits = &client.fetch_json("POST /years/_search", search).await["hits"]["hits"];
    assert_eq!(collect_values(hits, "/fields/day"), collect_values(hits, "/sort"));
    assert_eq!(hits[0]["sort"][0], "1970-01-01T00:00:02.026Z");
}

async fn applies_earlier_typed_templates(client: Client) {
    let templates = json!([
        {"counts": {"match": "*_count", "match_mapping_type": "long", "mapping": {"type": "long"}}},
        {"labels": {"path_match": "labels.*", "mapping": {"type": "keyword"}}},
    ]);
    let sources = [9, 100].map(|number| json!({"labels": {"retry_count": number, "build": number}}));
    create_index(&client, "typed", json!({"dynamic_templates": templates}), &sources).await;
    check_hits(&client, "typed", json!({"range": {"labels.retry_count": {"gte": 50}}}), &[1]).await;
    check_hits(&client, "typed", json!({"range": {"labels.build": {"gte": 50}}}), &[0]).await;
}

/// Stored alias filters depend on it.
async fn keeps_keyword_subfield_of_declared_fields(client: Client) {
    let mappings = json!({
        "properties": {"level": {"type": "keyword"}, "user": {"type": "text"}},
        "dynamic_templates": [{"tags": {"match": "tag", "mapping": {"type": "keyword"}}}],
    });
    let sources = ["error", "info"].map(|text| json!({"level": text, "user": text, "tag": text}));
    create_index(&client, "subfields", mappings, &sources).await;
    let create_term = |name| json!({"term": {format!("{name}.keyword"): "error"}});
    for name in ["level", "tag", "user"] {
        check_hits(&client, "subfields", create_term(name), &[0]).await;
    }
    let body = json!({"query": {"bool": {"must_not": create_term("level")}}});
    assert_eq!(client.fetch_json("POST /subfields/_delete_by_query?refresh", body).await["deleted"], 1);
    check_hits(&client, "subfields", json!({"match_all": {}}), &[0]).await;
}

async fn reads_patterns_as_named_fields(client: Client) {
    let create_template = |name, json_type, field_type| json!({"match": name, "match_mapping_type": json_type, "mapping": {"type": field_type}});
    let templates = [
        create_template("status", "long", "long"),
        create_template("status", "double", "float"),
        create_template("*us", "long", "float"),
        create_template("*", "double", "float"),
        create_template("status", "date", "date"),
        create_template("other", "long", "long"),
        create_template("*", "string", "keyword"),
        create_template("*", "*", "keyword"),
        create_template("*", "*", "text"),
    ];
    let values = json!([
        200,
        503,
        1000,
        30,
        16_777_217,
        0.1,
        0.100_000_000_1,
        "-",
        "",
        "0.10",
        "-30",
        "2026-01-02T03:00:00-05:00"
    ]);
    let mut random = fastrand::Rng::with_seed(1);
    for number in 0..24 {
        let mut selected = vec![0, 7];
        if number > 0 {
            selected = random.choose_multiple(0..templates.len(), 3);
            if number % 4 == 0 { random.shuffle(&mut selected) } else { selected.sort_unstable() }
        }
        let selected =
            Vec::from_iter(selected.iter().map(|&index| json!({index.to_string(): templates[index]})));
        let values = values.as_array().unwrap().iter().filter(|value| number % 2 == 1 || value.is_number());
        let (index, sources) =
            (format!("patterns-{number}"), Vec::from_iter(values.map(|value| json!({"status": value}))));
        create_index(&client, &index, json!({"dynamic_templates": selected}), &sources).await;
        for value in
            ["<400", "[100 TO 399]", "5*", "?0", "/5.3/", "0.1", "30", "16777216", "*", ">2026-01-02T05"]
        {
            let mut id_lists = Vec::new();
            for field in ["status", "st*us"] {
                let search = json!({"query": {"query_string": {"query": format!("{field}:{value}")}}, "sort": "_doc", "size": 20});
                let response = client.fetch_json(&format!("POST /{index}/_search"), search).await;
                id_lists.push(collect_values(&response["hits"]["hits"], "/_id"));
            }
            assert_eq!(id_lists[0], id_lists[1], "{value} in {index} with {}", json!(selected));
        }
    }
    check_hits(&client, "patterns-0", json!({"query_string": {"query": "[100 TO 399]"}}), &[0]).await;
    client.fetch_json("POST /patterns-0/_delete_by_query?refresh&q=stat*:<400", "").await;
    check_hits(&client, "patterns-0", json!({"match_all": {}}), &[1, 2, 4]).await;
}

async fn leaves_only_dates_to_an_earlier_template(client: Client) {
    let templates = json!([
        {"dates": {"match_mapping_type": "date", "mapping": {"type": "date"}}},
        {"others": {"match": "*", "mapping": {"type": "keyword"}}},
    ]);
    let sources = [
        json!({"seen": "2026-01-02T03:00:00-05:00", "code": 9}),
        json!({"seen": "2026-01-02T04:00:00Z", "code": 100}),
    ];
    create_index(&client, "dated", json!({"dynamic_templates": templates}), &sources).await;
    for text in [r#"seen:>"2026-01-02T05:00""#, "code:>50", "co*:>50", r#"seen:"2026-01-02T08:00:00Z""#, "9"]
    {
        check_hits(&client, "dated", json!({"query_string": {"query": text}}), &[0]).await;
    }
    let search = json!({"sort": ["code", "seen"], "fields": ["code"], "aggs": {"codes": {"terms": {"field": "code"}}}});
    let response = client.fetch_json("POST /dated/_search", search).await;
    assert_eq!(response["hits"]["hits"][0]["sort"], json!(["100", 1_767_326_400_000_u64]));
    assert_eq!(response["hits"]["hits"][0]["fields"], json!({"code": ["100"]}));
    assert_eq!(collect_values(&response["aggregations"]["codes"]["buckets"], "/key"), json!(["100", "9"]));
    let fields = &client.fetch_json("GET /dated/_field_caps?fields=*", "").await["fields"];
    assert_eq!([list_keys(&fields["code"]), list_keys(&fields["seen"])], [["keyword"], ["date"]]);
}

async fn resolves_aliases_across_mappings(client: Client) {
    let target = json!({"properties": {"status": {"type": "long"}}});
    let alias = json!({"properties": {"code": {"type": "alias", "path": "status"}}});
    let template = json!({"index_patterns": ["alias-composed"], "template": {"mappings": target}});
    client.fetch_json("PUT /_index_template/alias-target", template).await;
    for (index, mappings, updates) in [
        ("alias-composed", &alias, vec![]),
        ("alias-last", &target, vec![&alias, &alias]),
        ("alias-first", &alias, vec![&target, &alias]),
    ] {
        create_index(&client, index, mappings.clone(), &[json!({"status": 9}), json!({"status": 100})]).await;
        for update in updates {
            client.fetch_json(&format!("PUT /{index}/_mapping"), update.clone()).await;
        }
        check_hits(&client, index, json!({"range": {"code": {"gte": 50}}}), &[1]).await;
    }
}

async fn returns_timestamp_alias_without_source(client: Client) {
    let properties = json!({"@timestamp": {"type": "alias", "path": "time"}, "time": {"type": "date"}});
    let time = "2020-01-02T03:04:05.000Z";
    create_index(&client, "time-alias", json!({"properties": properties}), &[json!({"time": time})]).await;
    let search = json!({"_source": false, "fields": ["@timestamp"]});
    let response = client.fetch_json("POST /time-alias/_search", search).await;
    assert_eq!(response["hits"]["hits"][0]["fields"], json!({"@timestamp": [time]}));
}

async fn replaces_dynamic_templates(client: Client) {
    // Declaring `count` as `long` would truncate its later fractions.
    client.fetch_json("POST /untemplated/_doc?refresh", json!({"count": 1})).await;
    let template = json!({"match": "count", "mapping": {"type": "keyword"}});
    client
        .assert_error(
            "PUT /untemplated/_mapping",
            json!({"dynamic_templates": [{"a": template}]}),
            400,
            "[count]",
        )
        .await;

    let create_template = |name: &str| json!({name: {"match": name, "mapping": {"type": "keyword"}}});
    let create_mapping = |names: &[&str]| json!({"dynamic_templates": Vec::from_iter(names.iter().map(|name| create_template(name)))});
    let mut mappings = create_mapping(&["host", "user"]);
    mappings["properties"] = json!({"labels": {"type": "flattened"}});
    create_index(&client, "replaced", mappings, &[json!({"host": "web 1", "labels": {"team": "a b"}})]).await;
    // A refused update leaves no declaration of `host`, so that can still get another type.
    let mut mappings = create_mapping(&["host"]);
    mappings["properties"] = json!({"port": {"type": "long"}});
    create_index(&client, "refused", mappings, &[json!({"host": "web 1"})]).await;
    let update = json!({"dynamic_templates": [], "properties": {"port": {"type": "ip"}}});
    client.assert_error("PUT /refused/_mapping", update, 400, "[port]").await;
    client.fetch_json("PUT /refused/_mapping", json!({"properties": {"host": {"type": "text"}}})).await;
    // A number stays undeclared when its template had no type.
    let template = json!({"durations": {"match": "*_seconds", "mapping": {"coerce": true}}});
    create_index(&client, "widened", json!({"dynamic_templates": [template]}), &[json!({"took_seconds": 1})])
        .await;
    client.fetch_json("PUT /widened/_mapping", create_mapping(&[])).await;
    client.fetch_json("PUT /widened/_doc/1?refresh", json!({"took_seconds": 0.75})).await;
    check_hits(&client, "widened", json!({"range": {"took_seconds": {"gt": 0.5, "lt": 1}}}), &[1]).await;

    client.fetch_json("PUT /replaced/_mapping", create_mapping(&[])).await;
    check_hits(&client, "replaced", json!({"match": {"host": "web"}}), &[]).await;
    check_hits(&client, "replaced", json!({"term": {"host": "web 1"}}), &[0]).await;
    client.fetch_json("PUT /replaced/_mapping", create_mapping(&["host"])).await;
    client.fetch_json("PUT /replaced/_doc/1?refresh", json!({"user": "ann lee"})).await;
    check_hits(&client, "replaced", json!({"match": {"user": "ann"}}), &[1]).await;
    check_hits(&client, "replaced", json!({"query_string": {"query": "host:web labels.team:a"}}), &[]).await;
    let mappings = &client.fetch_json("GET /replaced/_mapping", "").await["replaced"]["mappings"];
    assert_eq!(mappings["dynamic_templates"], json!([create_template("host")]));
    assert_eq!(mappings["properties"]["user"]["type"], "text");
    assert_eq!(mappings["properties"]["labels"]["type"], "flattened");
}

async fn describes_number_templates_and_aliases(client: Client) {
    let template = json!({"match": "*_ratio", "match_mapping_type": "long", "mapping": {"type": "float"}});
    let properties = json!({
        "message": {"type": "text", "fields": {"raw": {"type": "keyword"}}},
        "line": {"type": "alias", "path": "message.raw"},
    });
    let mappings = json!({"properties": properties, "dynamic_templates": [{"ratios": template}]});
    create_index(&client, "described", mappings, &[json!({"load_ratio": 1, "bytes": 1})]).await;
    let response = client.fetch_json("GET /described/_field_caps?fields=*", "").await;
    for (name, type_name) in [("load_ratio", "float"), ("bytes", "long"), ("line", "keyword")] {
        assert_eq!(response["fields"][name][type_name]["aggregatable"], true, "{name}: {response}");
    }
}
