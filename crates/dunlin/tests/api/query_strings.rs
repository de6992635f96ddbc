//! Query strings whose meaning depends on the mapping.

use serde_json::{Value, json};

use crate::client::*;

async fn assert_matches(client: &Client, index: &str, query: Value, expected_ordinals: &[u64]) {
    let search = json!({"query": query, "sort": "ordinal"});
    let response = client.fetch_json(&format!("POST /{index}/_search"), search).await;
    assert_eq!(
        collect_values(&response["hits"]["hits"], "/sort/0"),
        json!(expected_ordinals),
        "{index}: {query}"
    );
}

async fn create_index(client: &Client, index: &str, definition: Value) {
    client.fetch_json(&format!("PUT /{index}"), definition).await;
    let format_item = |(ordinal, status, user)| {
        let source =
            json!({"ordinal": ordinal, "status": status, "user": user, "cached": true, "path": "/api/cart"});
        format!("{}\n{source}\n", json!({"index": {}}))
    };
    let body = [(0, 404, "-"), (1, 404, "ann"), (2, 200, "-"), (3, 200, "bob")].map(format_item).concat();
    client.fetch_json(&format!("POST /{index}/_bulk?refresh=wait_for"), body).await;
}

/// The expected ordinals are those of OpenSearch 3.5.
#[tokio::test]
async fn minimum_should_match_counts_tokens() {
    let (_cluster, client) = start_cluster(&[]).await;
    let texts = [
        ("card", "timeout payment-api"),
        ("card", "timeout search-api"),
        ("timeout", "payment-api timeout"),
        ("payment", "api timeout"),
    ];
    let format_item = |(ordinal, (title, message))| {
        format!(
            "{}\n{}\n",
            json!({"index": {}}),
            json!({"ordinal": ordinal, "title": title, "message": message})
        )
    };
    client.fetch_json("PUT /logs", json!({"settings": {"index.query.default_field": "message"}})).await;
    let body = String::from_iter(texts.into_iter().enumerate().map(format_item));
    client.fetch_json("POST /logs/_bulk?refresh=wait_for", body).await;
    let (one, both) = (json!(["message"]), json!(["title", "message"]));
    for (name, text, fields, match_type, minimum, expected_ordinals) in [
        ("multi_match", "payment timeout", &both, "cross_fields", "100%", &[0, 2, 3][..]),
        ("multi_match", "card payment timeout search", &both, "cross_fields", "3", &[0, 1]),
        ("query_string", "card timeout", &both, "cross_fields", "100%", &[0, 1]),
        ("query_string", "card payment /time.*/", &both, "cross_fields", "100%", &[0]),
        ("query_string", "card payment", &both, "best_fields", "100%", &[0, 1, 2, 3]),
        ("query_string", "timeout payment-api", &one, "best_fields", "100%", &[0, 2]),
        ("query_string", "timeout payment-api", &json!([]), "best_fields", "100%", &[0, 2]),
        ("query_string", "message:(payment-api other time*)", &both, "best_fields", "3", &[0, 2]),
        ("query_string", "timeout payment-api", &one, "phrase", "100%", &[0]),
        ("query_string", "timeout payment-api", &json!(["message.keyword"]), "best_fields", "100%", &[0]),
    ] {
        let options =
            json!({"query": text, "fields": fields, "type": match_type, "minimum_should_match": minimum});
        assert_matches(&client, "logs", json!({name: options}), expected_ordinals).await;
    }
    let query = json!({"query_string": {"query": "timeout payment-api", "minimum_should_match": "100%"}});
    assert_eq!(client.fetch_json("POST /logs/_delete_by_query", json!({"query": query})).await["deleted"], 2);
}

#[tokio::test]
async fn sloppy_phrase_spans_the_strings_and_numbers_of_an_array() {
    let (_cluster, client) = start_cluster(&[]).await;
    let arrays = [
        json!(["a", 7]),
        json!(["a", "7"]),
        json!(["a", "b", 7]),
        json!([7, "a"]),
        json!(["a", 8]),
        json!(["a", true]),
    ];
    let format_item = |(ordinal, tags)| {
        format!("{}\n{}\n", json!({"index": {}}), json!({"ordinal": ordinal, "tags": tags}))
    };
    let body = String::from_iter(arrays.into_iter().enumerate().map(format_item));
    for (index, properties) in [("dynamic", json!({})), ("declared", json!({"tags": {"type": "text"}}))] {
        client.fetch_json(&format!("PUT /{index}"), json!({"mappings": {"properties": properties}})).await;
        client.fetch_json(&format!("POST /{index}/_bulk?refresh=wait_for"), body.clone()).await;
        for (text, expected_ordinals) in [
            (r#"tags:"a 7"~99"#, &[][..]),
            (r#"tags:"a 7"~100"#, &[0, 1]),
            (r#"tags:"a 7"~150"#, &[0, 1, 3]),
            (r#"ta\*:"a 7"~250"#, &[0, 1, 2, 3]),
            (r#""a true"~150"#, &[5]),
            (r#"NOT tags:"a 7"~250"#, &[4, 5]),
        ] {
            assert_matches(&client, index, json!({"query_string": {"query": text}}), expected_ordinals).await;
        }
        let deletion = json!({"query": {"match_phrase": {"tags": {"query": "a 7", "slop": 100}}}});
        assert_eq!(
            client.fetch_json(&format!("POST /{index}/_delete_by_query"), deletion).await["deleted"],
            2
        );
    }
}

#[tokio::test]
async fn interprets_query_strings_by_field_type() {
    let (_cluster, client) = start_cluster(&[]).await;
    let user_mapping = json!({"type": "text", "fields": {"keyword": {"type": "keyword"}}});
    for (index, properties) in
        [("dynamic", json!({})), ("declared", json!({"user": user_mapping, "cached": {"type": "boolean"}}))]
    {
        create_index(&client, index, json!({"mappings": {"properties": properties}})).await;
        for (text, expected_ordinals) in [
            (r#"status:404 AND user:"-""#, &[0, 1][..]),
            (r#"status:404 AND user.keyword:"-""#, &[0]),
            (r#"status:404 AND "-""#, &[0]),
            (r#"status:404 AND us\*:"-""#, &[0]),
            (r#"status:404 AND user:("-" OR #)^2"#, &[0, 1]),
            (r#"user:"-""#, &[]),
            (r#"NOT user:"-""#, &[]),
            (r#"NOT user.keyword:"-""#, &[1, 3]),
            ("status:200 user:# AND user:ann", &[]),
            ("user:ann status:200 AND user:#", &[2, 3]),
            ("1", &[1]),
            ("user:[A TO B]", &[1]),
            ("<ann>", &[1]),
        ] {
            assert_matches(&client, index, json!({"query_string": {"query": text}}), expected_ordinals).await;
        }
        for (query, expected_ordinals) in [
            (json!({"query_string": {"query": ">200", "default_field": "status"}}), &[0, 1][..]),
            (
                json!({"query_string": {"query": "user:ann user:# status:404", "minimum_should_match": "100%"}}),
                &[1],
            ),
            (json!({"simple_query_string": {"query": "-#", "fields": ["user"]}}), &[]),
            (json!({"simple_query_string": {"query": "ann + # bob", "fields": ["user"]}}), &[]),
            (
                json!({"multi_match": {"query": "/api/cart", "type": "cross_fields", "operator": "and", "fields": ["user", "path.keyword"]}}),
                &[0, 1, 2, 3],
            ),
            (json!({"match_bool_prefix": {"user": "an"}}), &[1]),
            (json!({"match_bool_prefix": {"user": "an!"}}), &[]),
        ] {
            assert_matches(&client, index, query, expected_ordinals).await;
        }
        let negation = json!({"query": {"query_string": {"query": r#"NOT user:"-""#}}});
        let response =
            client.fetch_json(&format!("POST /{index}/_delete_by_query?refresh=true"), negation).await;
        assert_eq!(response["deleted"], 0);
        assert_eq!(client.count_documents(index).await, 4);
    }
    create_index(&client, "default-field", json!({"settings": {"index.query.default_field": "user"}})).await;
    assert_matches(&client, "default-field", json!({"query_string": {"query": r#"NOT "-""#}}), &[]).await;
}

#[tokio::test]
async fn drops_tokenless_clauses_only_on_fields_with_strings() {
    let (_cluster, client) = start_cluster(&[]).await;
    create_index(&client, "logs-text", json!({})).await;
    for (text, expected_ordinals) in [
        (r#"status:404 AND absent:"-""#, &[][..]),
        (r#"status:404 AND ordinal:"-""#, &[]),
        (r#"status:404 AND ab\*t:"-""#, &[]),
        (r#"status:404 AND u\*r:"-""#, &[0, 1]),
        (r#"status:404 AND NOT absent:"-""#, &[0, 1]),
        (r#"(NOT absent:"-") OR @timestamp:<2001-01-01"#, &[0, 1, 2, 3]),
    ] {
        assert_matches(&client, "logs-text", json!({"query_string": {"query": text}}), expected_ordinals)
            .await;
    }
    for (field, expected_ordinals) in [("absent", &[0, 1][..]), ("ordinal", &[])] {
        let query = json!({"query_string": {"query": r#"status:404 AND "-""#, "fields": ["user", field]}});
        assert_matches(&client, "logs-text", query, expected_ordinals).await;
    }
    for field in ["absent", "ordinal"] {
        let body = json!({"query": {"query_string": {"query": format!(r#"status:404 AND {field}:"-""#)}}});
        assert_eq!(client.fetch_json("POST /logs-text/_delete_by_query", body).await["deleted"], 0);
    }

    // In `logs-old`, the only string is in a segment outside the time range.
    client.fetch_json("PUT /logs-old", json!({"settings": {"retention": -1}})).await;
    for (index, source) in [
        ("logs-numeric", json!({"ordinal": 4, "status": 404, "user": 7})),
        ("logs-old", json!({"@timestamp": "2020-01-01T00:00:00Z", "user": "ann"})),
        ("logs-old", json!({"ordinal": 5, "status": 404})),
    ] {
        let body = format!("{}\n{source}\n", json!({"index": {}}));
        client.fetch_json(&format!("POST /{index}/_bulk?refresh=wait_for"), body).await;
    }
    let create_recent_query = |text: &str| json!({"bool": {"must": {"query_string": {"query": text}}, "filter": {"range": {"@timestamp": {"gte": "now-1h"}}}}});
    let query = create_recent_query(r#"status:404 AND user:"-""#);
    assert_matches(&client, "logs-*", query.clone(), &[0, 1, 5]).await;
    let response =
        client.fetch_json("POST /logs-*/_search", json!({"aggs": {"matches": {"filter": query}}})).await;
    assert_eq!(response["aggregations"]["matches"]["doc_count"], 3);
    let body = json!({"query": create_recent_query(r#"NOT user:"-""#)});
    assert_eq!(client.fetch_json("POST /logs-old/_delete_by_query", body).await["deleted"], 0);

    for (parameter, expected_count) in
        [("status:404+AND+user:%22-%22", 3), ("status:404+AND+absent:%22-%22", 0), ("NOT+user:%22-%22", 1)]
    {
        let response = client.fetch_json(&format!("GET /logs-*/_search?q={parameter}"), "").await;
        assert_eq!(response["hits"]["total"]["value"], expected_count, "{parameter}");
        let response = client.fetch_json(&format!("GET /logs-*/_count?q={parameter}"), "").await;
        assert_eq!(response["count"], expected_count, "{parameter}");
    }
}

#[tokio::test]
async fn matches_tokens_only_in_text() {
    let (_cluster, client) = start_cluster(&[]).await;
    for (index, properties) in
        [("dynamic", json!({})), ("declared", json!({"status": {"type": "long"}, "user": {"type": "text"}}))]
    {
        create_index(&client, index, json!({"mappings": {"properties": properties}})).await;
        let sources = [
            json!({"ordinal": 4, "code": [-5, "error 5"], "status": 500}),
            json!({"ordinal": 5, "code": ["-5", "error 5"], "user": "robot 404"}),
            json!({"ordinal": 6, "code": ["-5", "error 6"], "status": "404"}),
            json!({"ordinal": 7, "code": 5}),
        ];
        let body = sources.map(|source| format!("{}\n{source}\n", json!({"index": {}}))).concat();
        client.fetch_json(&format!("POST /{index}/_bulk?refresh=wait_for"), body).await;
        for (text, fields, expected_ordinals) in [
            ("5", &["code"][..], &[4, 5, 7][..]),
            (">404", &["status"], &[4]),
            ("<404", &["status"], &[2, 3]),
            (">200 AND <500", &["status"], &[0, 1, 6]),
            (">404", &["status", "user"], &[4, 5]),
            (">ann", &["user"], &[1]),
        ] {
            let query = json!({"query_string": {"query": text, "fields": fields}});
            assert_matches(&client, index, query, expected_ordinals).await;
        }
        for (text, field, expected_ordinals) in [
            ("ann cart", "path", &[1][..]),
            ("ann 404", "status", &[]),
            ("ann true", "cached.keyword", &[]),
            ("200", "status", &[2, 3]),
        ] {
            let query = json!({"multi_match": {"query": text, "type": "cross_fields", "operator": "and", "fields": ["user", field]}});
            assert_matches(&client, index, query, expected_ordinals).await;
        }
    }
}

#[tokio::test]
async fn matches_fragments_at_punctuation() {
    let (_cluster, client) = start_cluster(&[]).await;
    let lines = [
        ("java.io.IOException: Broken pipe at Pool.take(Pool.java:42)", "api.example.com"),
        ("connect to 10.0.0.1:8080 - UncheckedIOException", "db1a.example.com"),
        ("GET http://localhost:9200/api/v1/users?id=7 from 110.0.0.1:8080", "notexample.com"),
        (
            r"[main] blk_123456 std::vector App\Http\Kernel --force fe80::1 at 12:34:56 Ошибка.Сети",
            "example.com",
        ),
    ];
    for (index, properties) in [("dynamic", json!({})), ("declared", json!({"host": {"type": "keyword"}}))] {
        client.fetch_json(&format!("PUT /{index}"), json!({"mappings": {"properties": properties}})).await;
        let format_item = |(ordinal, (message, host))| {
            format!("{{\"index\":{{}}}}\n{}\n", json!({"ordinal": ordinal, "message": message, "host": host}))
        };
        let body: String = lines.into_iter().enumerate().map(format_item).collect();
        client.fetch_json(&format!("POST /{index}/_bulk?refresh=wait_for"), body).await;
        assert_matches(&client, index, json!({"query_string": {"query": "IOException"}}), &[]).await;
        for (text, expected_ordinals) in [
            ("IOException", &[0][..]),
            ("message:io.ioexception", &[0]),
            ("Exception", &[]),
            ("IOException:", &[0]),
            ("java.io.IOException: Broken pipe", &[0]),
            (r#""IOException: Broken pipe at Pool""#, &[0]),
            ("take(Pool.java:42)", &[0]),
            ("(Pool.java:42)", &[0]),
            ("Pool.java:43", &[]),
            ("example.com", &[0, 1, 3]),
            ("example.com -pipe NOT(connect)", &[3]),
            ("example.com pipe", &[0]),
            ("10.0.0.1:8080", &[1]),
            ("(10.0.0.1:8080 OR localhost:9200) AND ordinal:[1 TO 2]", &[1, 2]),
            ("10.0.0.1:80", &[]),
            ("10.0.0", &[1]),
            ("8080 - UncheckedIOException", &[1]),
            ("http://localhost:9200/api/v1/users?id=7", &[2]),
            ("/api/v1/users", &[2]),
            ("users?id=7", &[2]),
            ("users?id", &[2]),
            ("conn?ct", &[1]),
            ("/api/v1/us*", &[2]),
            ("/conn.ct/ conect~1 conn*", &[1]),
            (r"[main] 123456 std::vector Http\Kernel --force fe80::1 12:34:56 сети", &[3]),
            ("take(Pool", &[0]),
            ("42)", &[0]),
            (r#""Broken pipe"#, &[0]),
            ("pipe ()", &[0]),
            ("8080 -", &[1, 2]),
            ("- -] connect", &[1]),
            ("Broken~pipe~at AND ordinal:0", &[0]),
            ("-[Pool take]", &[0]),
            ("<42", &[0]),
            ("ordinal:2", &[2]),
            ("ordinal:>=2", &[2, 3]),
            ("host:example.com", if index == "declared" { &[3] } else { &[0, 1, 3] }),
        ] {
            let options = json!({"query": text, "default_operator": "AND", "match_fragments": true});
            assert_matches(&client, index, json!({"query_string": options}), expected_ordinals).await;
        }
    }
}
