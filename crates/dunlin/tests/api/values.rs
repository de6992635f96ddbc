//! Values as shippers send them: quoted, non-finite, longer than a float, or with a zone.

use serde_json::{Value, json};

use crate::client::*;

#[tokio::test]
async fn reads_irregular_values() {
    let (_cluster, client) = start_cluster(&[]).await;
    run_cases!(
        client,
        reads_quoted_values_as_plain_ones,
        keeps_the_text_of_a_field_of_strings,
        stores_non_finite_numbers,
        converts_declared_values,
        reads_constant_keywords,
        rounds_declared_floats
    );
}

/// Ids count from `first_id`. Each call gives a segment of its own, until a merge.
async fn write_sources(client: &Client, index: &str, first_id: usize, sources: &[impl std::fmt::Display]) {
    let format_item = |(id, source)| format!("{}\n{source}\n", json!({"index": {"_id": format!("{id}")}}));
    let body: String = (first_id..).zip(sources).map(format_item).collect();
    let response = client.fetch_json(&format!("POST /{index}/_bulk?refresh=wait_for"), body).await;
    assert_eq!(response["errors"], false, "{response}");
    assert_eq!(client.count_documents(index).await as usize, first_id + sources.len());
}

async fn search_ids(client: &Client, index: &str, search: Value) -> Value {
    collect_values(
        &client.fetch_json(&format!("POST /{index}/_search"), search).await["hits"]["hits"],
        "/_id",
    )
}

async fn reads_constant_keywords(client: Client) {
    for value in ["logs", "metrics"] {
        let mappings = json!({"properties": {"kind": {"type": "constant_keyword", "value": value}}});
        client.fetch_json(&format!("PUT /constant-{value}"), json!({"mappings": mappings})).await;
    }
    write_sources(&client, "constant-logs", 0, &[json!({"kind": "logs"}), json!({})]).await;
    write_sources(&client, "constant-metrics", 0, &[json!({})]).await;
    for (query, expected_count) in
        [("kind:logs", 2), ("-kind:logs", 1), ("kind:met*", 1), ("kind:traces", 0), ("kind:*", 3)]
    {
        let response = client.fetch_json(&format!("GET /constant-*/_count?q={query}"), "").await;
        assert_eq!(response["count"], expected_count, "{query}");
    }
    let search = json!({"sort": {"kind": "desc"}, "aggs": {"kinds": {"terms": {"field": "kind"}}}});
    let response = client.fetch_json("POST /constant-*/_search", search).await;
    assert_eq!(collect_values(&response["hits"]["hits"], "/sort/0"), json!(["metrics", "logs", "logs"]));
    assert_eq!(
        response["aggregations"]["kinds"]["buckets"],
        json!([{"key": "logs", "doc_count": 2}, {"key": "metrics", "doc_count": 1}])
    );
}

async fn reads_quoted_values_as_plain_ones(client: Client) {
    let plain = json!([
        [20, true],
        [0.25, false],
        [-5, true],
        [100, true],
        [9, false],
        [0.25, true],
        [5, null],
        [-5, false],
        [null, true],
        [[20, 20], true],
        [7, true]
    ]);
    let quoted = json!([
        [20, true],
        [0.25, false],
        [-5, true],
        ["100", "true"],
        ["9", "false"],
        ["0.250", "true"],
        ["5", ""],
        ["-5", "false"],
        ["", "true"],
        [["20", "20.0"], "true"],
        ["007", "true"]
    ]);
    for (index, rows) in [("plain", plain), ("quoted", quoted)] {
        let create_source =
            |(row, time): (&Value, u64)| json!({"@timestamp": time, "took": row[0], "cached": row[1]});
        let sources: Vec<_> =
            rows.as_array().unwrap().iter().zip(1_767_323_045_000..).map(create_source).collect();
        client.fetch_json(&format!("PUT /{index}"), json!({"settings": {"retention": -1}})).await;
        write_sources(&client, index, 0, &sources[..3]).await;
        write_sources(&client, index, 3, &sources[3..]).await;
    }
    let texts = [
        "took:0.25",
        "took:0.250",
        "took:5",
        "took:\\-5",
        "took:7",
        "took:100.0",
        "NOT took:0.25",
        "took:>9",
        "took:*",
        "cached:true",
        "cached:>false",
    ];
    let queries = texts
        .map(|text| json!({"query_string": {"query": text}}))
        .into_iter()
        .chain([json!({"term": {"took": -5}}), json!({"terms": {"took": [0.25, "7"]}})]);
    let took = json!({"field": "took"});
    let aggregations = ["terms", "cardinality", "value_count", "missing", "stats", "percentiles"]
        .into_iter()
        .flat_map(|kind| [json!({kind: took}), json!({kind: {"field": "cached"}})])
        .chain([
            json!({"terms": {"field": "took", "missing": "9", "exclude": [0.25], "order": {"_key": "desc"}}}),
            json!({"terms": {"field": "cached"}, "aggs": {"inner": {"terms": took}}}),
            json!({"histogram": {"field": "took", "interval": 50}}),
            json!({"range": {"field": "took", "missing": 1, "ranges": [{"to": 9}, {"from": 9}]}}),
            json!({"composite": {"size": 3, "sources": [{"key": {"terms": took}}], "after": {"key": -5}}}),
            json!({"top_metrics": {"metrics": took, "sort": {"took": "desc"}}}),
        ]);
    let searches = queries
        .map(|query| json!({"query": query}))
        .chain(aggregations.map(|aggregation| json!({"size": 0, "aggs": {"outer": aggregation}})))
        .chain([
            json!({"sort": {"took": "desc"}}),
            json!({"sort": ["cached", "took"]}),
            json!({"sort": "took", "search_after": [5], "size": 3}),
        ]);
    for search in searches {
        let mut results = Vec::new();
        for index in ["quoted", "plain"] {
            let response = client.fetch_json(&format!("POST /{index}/_search"), &search).await;
            let hits = ["/_id", "/sort", "/_score"]
                .map(|pointer| collect_values(&response["hits"]["hits"], pointer));
            assert_ne!(response["hits"]["total"]["value"], 0, "{index}: {search}");
            results.push(json!([hits, response["aggregations"]]).to_string());
        }
        assert_eq!(results[0], results[1], "{search}");
    }
    assert_eq!(
        search_ids(&client, "quoted", json!({"query": {"prefix": {"took.keyword": "2"}}})).await,
        json!(["0", "9"])
    );
    let search = json!({"aggs": {"outer": {"terms": {"field": "took", "include": "2."}}}});
    let response = client.fetch_json("POST /quoted/_search", search).await;
    assert_eq!(response["aggregations"]["outer"]["buckets"], json!([{"key": 20, "doc_count": 2}]));
}

async fn keeps_the_text_of_a_field_of_strings(client: Client) {
    let versions = ["", "007", "1.1", "1.10", "10", "7"];
    write_sources(&client, "versions", 0, &versions.map(|version| json!({"version": version}))).await;
    let search = json!({"sort": "version", "aggs": {"outer": {"terms": {"field": "version"}}}});
    let response = client.fetch_json("POST /versions/_search", search).await;
    assert_eq!(collect_values(&response["hits"]["hits"], "/sort/0"), json!(versions));
    assert_eq!(collect_values(&response["aggregations"]["outer"]["buckets"], "/key"), json!(versions));
    assert_eq!(
        search_ids(&client, "versions", json!({"query": {"match": {"version": "1.1"}}})).await,
        json!(["2"])
    );
}

async fn stores_non_finite_numbers(client: Client) {
    write_sources(
        &client,
        "losses",
        0,
        &[r#"{"loss":NaN}"#, r#"{"loss":[-Infinity, 2]}"#, r#"{"loss":1.5}"#],
    )
    .await;
    client.fetch_json("POST /losses/_update/0?refresh", r#"{"doc":{"limit":Infinity}}"#).await;
    assert_eq!(
        client.fetch_json("GET /losses/_doc/0", "").await["_source"],
        json!({"loss": "NaN", "limit": "Infinity"})
    );
    let search = json!({"sort": {"loss": "desc"}, "aggs": {"total": {"sum": {"field": "loss"}}}});
    let response = client.fetch_json("POST /losses/_search", search).await;
    assert_eq!(
        collect_values(&response["hits"]["hits"], "/_source/loss"),
        json!([["-Infinity", 2], 1.5, "NaN"])
    );
    assert_eq!(response["aggregations"]["total"]["value"], 3.5);
    client.assert_error("POST /losses/_doc", r#"{"loss":NaNs}"#, 400, "not valid JSON").await;
}

async fn converts_declared_values(client: Client) {
    let properties = json!({
        "signed": {"type": "long"}, "unsigned": {"type": "unsigned_long"}, "address": {"type": "ip"},
        "tag": {"type": "keyword", "ignore_above": 3}
    });
    client.fetch_json("PUT /declared", json!({"mappings": {"properties": properties}})).await;
    let sources = [
        r#"{"signed":9007199254740993.5,"unsigned":18446744073709551614.5,"address":"fe80::1%eth0","tag":["a","a","b"]}"#,
        r#"{"signed":"9007199254740993.5","unsigned":"18446744073709551614.5","address":"fe80::1","tag":"🔥🔥"}"#,
        r#"{"signed":9007199254740994,"unsigned":18446744073709551615,"address":"10.0.0.1%eth0"}"#,
    ];
    write_sources(&client, "declared", 0, &sources).await;
    for (text, expected) in [
        ("signed:9007199254740993", json!(["0", "1"])),
        ("signed:9007199254740993.0", json!(["0", "1"])),
        ("signed:9007199254740993.5", json!([])),
        ("signed:>=9007199254740993.5", json!(["2"])),
        ("signed:<9007199254740993.5", json!(["0", "1"])),
        ("unsigned:18446744073709551614", json!(["0", "1"])),
        ("address:\"fe80::1\"", json!(["0", "1"])),
        ("address:\"fe80::1%eth0\"", json!(["0", "1"])),
        ("address:\"fe80::/10\"", json!(["0", "1"])),
        ("tag:*", json!(["0"])),
    ] {
        let search = json!({"query": {"query_string": {"query": text}}, "sort": "_doc"});
        assert_eq!(search_ids(&client, "declared", search).await, expected, "{text}");
    }
    let search = json!({"sort": "_doc", "fields": ["signed", "address"], "aggs": {"tags": {"value_count": {"field": "tag"}}}});
    let response = client.fetch_json("POST /declared/_search", search).await;
    assert_eq!(
        response["hits"]["hits"][0]["fields"],
        json!({"signed": [9_007_199_254_740_993_u64], "address": ["fe80::1"]})
    );
    assert_eq!(response["aggregations"]["tags"]["value"], 2);
}

async fn rounds_declared_floats(client: Client) {
    let properties =
        json!({"half": {"type": "half_float"}, "scaled": {"type": "scaled_float", "scaling_factor": 100.0}});
    let unrounded = json!({"half": {"type": "float"}, "scaled": {"type": "double"}});
    client.fetch_json("PUT /rounded", json!({"mappings": {"properties": unrounded}})).await;
    client.fetch_json("PUT /rounded/_mapping", json!({"properties": properties})).await;
    write_sources(
        &client,
        "rounded",
        0,
        &[r#"{"half":77.2,"scaled":"0.126"}"#, r#"{"half":2049,"scaled":0.134}"#],
    )
    .await;
    let mapping = client.fetch_json("GET /rounded/_mapping", "").await;
    for (field, expected) in [("half", json!([77.1875, 2048.0])), ("scaled", json!([0.13]))] {
        assert_eq!(mapping["rounded"]["mappings"]["properties"][field], properties[field]);
        let search = json!({"aggs": {"outer": {"terms": {"field": field}}}});
        let response = client.fetch_json("POST /rounded/_search", search).await;
        assert_eq!(collect_values(&response["aggregations"]["outer"]["buckets"], "/key"), expected);
    }
    for (text, expected_count) in [
        ("half:77.19", 1),
        ("half:>2048", 0),
        ("scaled:0.131", 2),
        ("scaled:>0.129", 2),
        ("scaled:>=0.131", 0),
    ] {
        let search = json!({"query": {"query_string": {"query": text}}});
        assert_eq!(
            client.fetch_json("POST /rounded/_count", search).await["count"],
            expected_count,
            "{text}"
        );
    }
}
