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
