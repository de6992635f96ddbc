//! `_delete_by_query` deletes no more than its request says.

use std::time::Duration;

use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;

use crate::client::*;
use crate::harness::DevCluster;

const SECRET: &str = "a-secret-of-at-least-32-characters-0123456789";

#[tokio::test]
async fn refuses_ambiguous_deletions() {
    let (_cluster, client) = start_cluster(&[]).await;
    run_cases!(
        client,
        refuses_conflicting_options,
        refuses_values_that_do_not_fit,
        refuses_negated_words_on_mostly_numeric_fields,
        checks_template_types_through_patterns,
        reads_names_of_single_fields_literally,
        reads_tokenless_clauses_narrowly,
        excludes_indexes_by_alias_and_pattern
    );
}

async fn refuses_conflicting_options(client: Client) {
    client.write_numbers("options", 0..10).await;
    let all = json!({"match_all": {}});
    let create_range = |bounds| json!({"query": {"range": {"number": bounds}}});
    for (parameters, body, fragment) in [
        ("max_docs=5", json!({"query": all, "max_docs": 2}), "[max_docs] has different values"),
        ("max_docs=2&max_docs=5", json!({"query": all}), "[max_docs] has two different values"),
        (
            "conflicts=proceed",
            json!({"query": all, "conflicts": "abort"}),
            "[conflicts] has different values",
        ),
        ("q=number:*", create_range(json!({"lt": 1})), "[q] cannot be combined"),
        ("q=number:1&q=number:*", json!({}), "[q] has two different values"),
        ("default_operator=AND", json!({"query": {"query_string": {"query": "1 2"}}}), "requires [q]"),
        ("preference=_shards:1", json!({"query": all}), "_shards"),
        ("", create_range(json!({"gte": 3, "include_lower": false})), "[gte] contradicts"),
        ("", create_range(json!({"lt": 3, "include_upper": true})), "[lt] contradicts"),
    ] {
        client
            .assert_error(&format!("POST /options/_delete_by_query?{parameters}"), body, 400, fragment)
            .await;
    }
    let body = json!({"query": {"range": {"number": {"gte": 3, "include_lower": true}}}, "max_docs": 2});
    client.fetch_json("POST /options/_delete_by_query?max_docs=2&refresh", body).await;
    assert_eq!(client.count_documents("options").await, 8);
}

async fn write_sources(client: &Client, index: &str, sources: &[Value]) {
    let format_item = |(id, source)| format!("{}\n{source}\n", json!({"index": {"_id": id}}));
    let body: String = sources.iter().enumerate().map(format_item).collect();
    assert_eq!(client.fetch_json(&format!("POST /{index}/_bulk?refresh"), body).await["errors"], false);
}

async fn delete_matches(client: &Client, index: &str, query: Value) -> Value {
    let request_line = format!("POST /{index}/_delete_by_query?refresh");
    client.fetch_json(&request_line, json!({"query": query})).await["deleted"].clone()
}

fn create_query_string(text: &str) -> Value {
    json!({"query_string": {"query": text}})
}

async fn refuses_values_that_do_not_fit(client: Client) {
    let keyword_strings =
        json!([{"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}}]);
    let declared =
        json!({"number": {"type": "long"}, "created": {"type": "date"}, "flag": {"type": "boolean"}});
    for (index, mappings) in [
        ("undeclared", json!({})),
        ("keywords", json!({"dynamic_templates": keyword_strings})),
        ("declared", json!({"properties": declared})),
    ] {
        client.fetch_json(&format!("PUT /{index}"), json!({"mappings": mappings})).await;
        let create_source = |seen| json!({"number": 1_767_323_045, "created": "2026-01-02T03:04:05Z", "flag": true, "seen": seen, "name": "nowak", "quoted": "4070944800"});
        write_sources(&client, index, &[create_source("2026-01-02T03:04:05Z"), create_source("never")]).await;
        let negate = |query| json!({"bool": {"must_not": query}});
        for query in [
            json!({"range": {"created": {"lt": "undefined"}}}),
            json!({"range": {"created": {"lt": ""}}}),
            json!({"range": {"seen": {"lt": "now-30days"}}}),
            json!({"range": {"seen": {"lt": "undefined"}}}),
            json!({"range": {"seen.keyword": {"lt": "now-30d"}}}),
            json!({"range": {"quoted": {"lt": "now-30d"}}}),
            create_query_string("num*:<now-30d"),
            create_query_string("NOT crea*:>undefined"),
            create_query_string("NOT numb*r:abc"),
            json!({"query_string": {"query": "NOT >now-30days", "fields": ["name", "created"]}}),
            negate(
                json!({"multi_match": {"query": "abc", "fields": ["number", "flag", "absent"], "lenient": true}}),
            ),
            json!({"range": {"seen": {"gte": "2020-01-01", "lt": "undefined"}}}),
            json!({"range": {"number": {"lt": "now-30d"}}}),
            json!({"range": {"number": {"lt": "abc"}}}),
            negate(json!({"range": {"created": {"gte": "yesterday"}}})),
            negate(json!({"term": {"number": "abc"}})),
            negate(json!({"terms": {"number": [1, "abc"]}})),
            negate(json!({"match": {"flag": "yes"}})),
            negate(json!({"prefix": {"number": "17"}})),
            create_query_string("NOT number:abc"),
            create_query_string("NOT created:>now-30days"),
            create_query_string("NOT @timestamp:>now-30days"),
            create_query_string("created:<2020-02-30"),
            json!({"simple_query_string": {"query": "-abc", "fields": ["number"]}}),
            json!({"query_string": {"query": "NOT absent:8080", "match_fragments": true}}),
        ] {
            let response = client
                .send_request(&format!("POST /{index}/_delete_by_query"), json!({"query": query}))
                .await;
            assert_eq!(response.status, 400, "{index}: {query}: {}", response.text);
        }
        for query in [
            create_query_string("number:abc"),
            create_query_string("name:>nowhere"),
            negate(json!({"term": {"name": "nowak"}})),
            negate(json!({"term": {"number": "1767323045"}})),
            negate(json!({"multi_match": {"query": "nowak", "fields": ["number", "name"], "lenient": true}})),
            create_query_string("NOT nowak"),
            json!({"range": {"name.keyword": {"lt": "2026-12-04.log"}}}),
            json!({"range": {"seen": {"lt": "2020-01-01"}}}),
            negate(json!({"ids": {"values": [0, 1]}})),
            negate(json!({"terms": {"_id": [0, 1]}})),
        ] {
            assert_eq!(delete_matches(&client, index, query.clone()).await, 0, "{index}: {query}");
        }
        let search = json!({"query": {"range": {"seen": {"lt": "undefined"}}}});
        client.assert_error(&format!("POST /{index}/_count"), search, 400, "[undefined]").await;
        assert_eq!(delete_matches(&client, index, json!({"range": {"seen": {"lt": "2027-01-01"}}})).await, 1);
        assert_eq!(delete_matches(&client, index, negate(json!({"term": {"absent": "abc"}}))).await, 1);
    }
}

async fn refuses_negated_words_on_mostly_numeric_fields(client: Client) {
    let sources = [
        json!({"status": 200, "bytes": 5, "flag": true, "seen": "2026-01-02T03:04:05Z", "message": "sent"}),
        json!({"status": 503, "bytes": 7, "flag": false, "seen": "2026-01-03T03:04:05Z", "message": "failed"}),
        json!({"status": "unknown", "bytes": "-", "flag": "", "seen": "never", "message": 404}),
    ];
    write_sources(&client, "negated", &sources).await;
    for field in ["status", "stat*", "bytes", "flag", "seen"] {
        client
            .assert_error(&format!("POST /negated/_delete_by_query?q=NOT {field}:abc"), "", 400, "[abc]")
            .await;
    }
    for (text, count) in [
        ("NOT status.keyword:unknown", 2),
        (r#"NOT bytes.keyword:"-""#, 2),
        ("NOT status.keyword:5*", 2),
        ("NOT message:abc", 3),
        ("NOT abc", 3),
    ] {
        write_sources(&client, "negated", &sources).await;
        assert_eq!(delete_matches(&client, "negated", create_query_string(text)).await, count, "{text}");
    }
}

async fn checks_template_types_through_patterns(client: Client) {
    let templates = json!([{"addresses": {"match": "*_ip", "mapping": {"type": "ip"}}}]);
    client.fetch_json("PUT /typed-paths", json!({"mappings": {"dynamic_templates": templates}})).await;
    let sources =
        [json!({"client_ip": "10.0.0.1", "status": 200}), json!({"client_ip": "10.0.0.2", "status": 503})];
    write_sources(&client, "typed-paths", &sources).await;
    for text in ["NOT client*:abc", "NOT client*:>abc", "NOT *_ip:abc"] {
        client
            .assert_error(&format!("POST /typed-paths/_delete_by_query?q={text}"), "", 400, "client_ip")
            .await;
    }
    for text in ["stat*:<400", "NOT client*:10.0.0.1"] {
        assert_eq!(delete_matches(&client, "typed-paths", create_query_string(text)).await, 1, "{text}");
    }
}

async fn reads_names_of_single_fields_literally(client: Client) {
    let sources =
        [json!({"count(*)": 0, "**": "err"}), json!({"count(*)": 7, "count(errors)": 0, "level": "err"})];
    for query in [
        json!({"term": {"count(*)": 0}}),
        json!({"terms": {"count(*)": [0]}}),
        json!({"range": {"count(*)": {"lt": 1}}}),
        json!({"range": {"**": {}}}),
        json!({"match": {"**": "err"}}),
        json!({"prefix": {"**.keyword": "er"}}),
        json!({"bool": {"must_not": {"term": {"count(*)": 7}}}}),
    ] {
        write_sources(&client, "literal", &sources).await;
        assert_eq!(delete_matches(&client, "literal", query.clone()).await, 1, "{query}");
        client.fetch_json("GET /literal/_doc/1", "").await;
    }
}

async fn reads_tokenless_clauses_narrowly(client: Client) {
    let sources = [json!({"status": 404}), json!({"status": 200}), json!({"user": "ann"})];
    write_sources(&client, "tokenless", &sources).await;
    for is_user_deleted in [false, true] {
        if is_user_deleted {
            client.fetch_json("DELETE /tokenless/_doc/2?refresh", "").await;
        }
        for text in
            [r#"NOT user:"-""#, r#"NOT user:"-" AND NOT absent:"-""#, r#"(NOT user:"-") OR status:500"#]
        {
            assert_eq!(delete_matches(&client, "tokenless", create_query_string(text)).await, 0, "{text}");
        }
    }
    // Both readings agree.
    assert_eq!(
        delete_matches(&client, "tokenless", create_query_string(r#"status:404 AND NOT user:"-""#)).await,
        1
    );

    let sources =
        [("-", 404), ("ann", 404), ("-", 200)].map(|(user, status)| json!({"user": user, "status": status}));
    for (index, properties) in
        [("dash-undeclared", json!({})), ("dash-text", json!({"user": {"type": "text"}}))]
    {
        client.fetch_json(&format!("PUT /{index}"), json!({"mappings": {"properties": properties}})).await;
        for (query, deleted_user) in [
            (create_query_string(r#"status:404 AND user:"-""#), "-"),
            (create_query_string(r#"status:404 AND NOT user:"-""#), "ann"),
            (json!({"bool": {"must_not": {"match": {"user": "-"}}}}), "ann"),
        ] {
            write_sources(&client, index, &sources).await;
            assert_eq!(delete_matches(&client, index, query.clone()).await, 1, "{index}: {query}");
            let search = json!({"query": create_query_string(&format!(r#"status:404 AND user.keyword:"{deleted_user}""#))});
            assert_eq!(
                client.fetch_json(&format!("POST /{index}/_count"), search).await["count"],
                0,
                "{query}"
            );
        }
    }
}

async fn excludes_indexes_by_alias_and_pattern(client: Client) {
    for index in ["named-audit", "named-web"] {
        write_sources(&client, index, &[json!({"message": "line"})]).await;
    }
    client.fetch_json("PUT /named-audit/_alias/Kept", "").await;
    for clause in [
        json!({"term": {"_index": "Kept"}}),
        json!({"terms": {"_index": ["absent", "-named-audit", "a,b", "Kept"]}}),
        json!({"terms": {"_index": ["named-a*"]}}),
        json!({"match_phrase": {"_index": "Ke*"}}),
        json!({"prefix": {"_index": "Kep"}}),
        json!({"wildcard": {"_index": "*ept"}}),
        create_query_string("_index:Kept"),
    ] {
        let search = json!({"query": clause, "aggs": {"matches": {"filter": clause}}});
        let response = client.fetch_json("POST /named-*/_search", search).await;
        assert_eq!(collect_values(&response["hits"]["hits"], "/_index"), json!(["named-audit"]), "{clause}");
        assert_eq!(response["aggregations"]["matches"]["doc_count"], 1, "{clause}");
        delete_matches(&client, "named-*", json!({"bool": {"must_not": clause}})).await;
        assert_eq!(client.count_documents("named-audit").await, 1, "{clause}");
        assert_eq!(client.count_documents("named-web").await, 0, "{clause}");
        write_sources(&client, "named-web", &[json!({"message": "line"})]).await;
    }
}

/// Stores `document_count` documents in `logs`. Returns an administrator, a key with `limits`, and its `Authorization`.
async fn start_tenant(limits: Value, document_count: u64) -> (DevCluster, Client, Client, String) {
    let (cluster, client) = start_cluster(&[("DUNLIN_CLUSTER_SECRET", SECRET)]).await;
    let administrator = client.with_header("authorization", &format!("Bearer {SECRET}"));
    let role = json!({"indices": [{"names": ["logs"], "privileges": ["all"]}]});
    let body = json!({"name": "test", "role_descriptors": {"role": role}, "limits": limits});
    let key = administrator.fetch_json("POST /_security/api_key", body).await;
    let authorization = format!("ApiKey {}", key["encoded"].as_str().unwrap());
    administrator.write_numbers("logs", 0..document_count).await;
    (cluster, administrator, client.with_header("authorization", &authorization), authorization)
}

#[tokio::test]
async fn counts_a_deletion_as_one_search() {
    let (_cluster, _, tenant, _) = start_tenant(json!({"searches_per_second": 1}), 45_000).await;
    // These are also rsyslog's headers, whose writes get a closed connection in place of a 429.
    let tenant = tenant.with_node(1).with_header("accept", "*/*");
    let tenant = tenant.with_header("content-type", "application/json; charset=utf-8");
    assert_eq!(tenant.fetch_json("POST /logs/_delete_by_query?q=number:*", "").await["deleted"], 45_000);
    let refusal = async { while tenant.send_request("POST /logs/_count", "").await.status != 429 {} };
    tokio::time::timeout(Duration::from_secs(90), refusal).await.unwrap();
}

#[tokio::test]
async fn closes_the_context_of_a_disconnected_deletion() {
    let (_cluster, administrator, tenant, authorization) =
        start_tenant(json!({"max_open_scrolls": 1}), 100_000).await;
    let address = tenant.node_urls[1].trim_start_matches("http://");
    let mut connection = tokio::net::TcpStream::connect(address).await.unwrap();
    let head = format!(
        "POST /logs/_delete_by_query?q=number:*&refresh HTTP/1.1\r\nHost: {address}\r\nAuthorization: {authorization}\r\n\r\n"
    );
    connection.write_all(head.as_bytes()).await.unwrap();
    let deletion_start = async { while administrator.count_documents("logs").await == 100_000 {} };
    tokio::time::timeout(Duration::from_secs(90), deletion_start).await.unwrap();
    drop(connection);

    // The timeout is below the context's keep-alive.
    let opening = async {
        while tenant.send_request("POST /logs/_pit?keep_alive=1m", "").await.status != 200 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(90), opening).await.unwrap();
}
