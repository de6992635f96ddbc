//! A clause on `_index` that names an alias stands for the alias's indexes.

use std::cell::Cell;

use serde_json::{Value, json};

use crate::client::*;
use crate::security::{create_key, start_secured_cluster};

#[tokio::test]
async fn resolves_aliases_in_index_clauses() {
    let (_cluster, client) = start_secured_cluster().await;
    run_cases!(client, excludes_read_only_alias_by_pattern, excludes_alias_in_alias_filter,);
}

#[tokio::test]
#[ignore = "expected failure that depends on timing: see journal/bugs/alias-that-moves-back-escapes-index-clause.md"]
async fn resolves_an_alias_that_moves_back_and_forth() {
    let (_cluster, client) = start_secured_cluster().await;
    run_cases!(client, resolves_clause_and_target_in_one_state,);
}

fn create_exclusion(clause: Value) -> Value {
    json!({"bool": {"must_not": clause}})
}

/// Creates `{prefix}-kept` with `alias`, and `{prefix}-other`, each with 3 documents.
async fn create_indexes(client: &Client, prefix: &str, alias: &str) {
    client.fetch_json(&format!("PUT /{prefix}-kept"), json!({"aliases": {alias: {}}})).await;
    for suffix in ["kept", "other"] {
        client.write_numbers(&format!("{prefix}-{suffix}"), 0..3).await;
    }
}

async fn excludes_read_only_alias_by_pattern(client: Client) {
    create_indexes(&client, "scoped", "hold-1").await;
    let grants = json!([{"names": ["scoped-*"], "privileges": ["all"]}, {"names": ["hold-*"], "privileges": ["read"]}]);
    let (tenant, _) = create_key(&client, json!({"indices": grants}), json!({})).await;
    let query = create_exclusion(json!({"wildcard": {"_index": "hold-*"}}));
    tenant.fetch_json("POST /scoped-*/_delete_by_query", json!({"query": query})).await;
    assert_eq!(client.count_documents("scoped-kept").await, 3);
    assert_eq!(client.count_documents("scoped-other").await, 0);
}

async fn excludes_alias_in_alias_filter(client: Client) {
    create_indexes(&client, "filtered", "archive").await;
    let filter = json!({"query_string": {"query": "* AND NOT _index:archive"}});
    client.fetch_json("PUT /filtered-*/_alias/unarchived", json!({"filter": filter})).await;
    assert_eq!(client.count_documents("unarchived").await, 3);
    client.fetch_json("POST /unarchived/_delete_by_query", json!({"query": {"match_all": {}}})).await;
    assert_eq!(client.count_documents("filtered-kept").await, 3);
    assert_eq!(client.count_documents("filtered-other").await, 0);
}

async fn resolves_clause_and_target_in_one_state(client: Client) {
    create_indexes(&client, "swapped", "active").await;
    let is_swapping = Cell::new(true);
    let swap_alias = async {
        for index in ["swapped-other", "swapped-kept"].repeat(30) {
            let removal = json!({"remove": {"index": "swapped-*", "alias": "active"}});
            let actions = json!([removal, {"add": {"index": index, "alias": "active"}}]);
            client.fetch_json("POST /_aliases", json!({"actions": actions})).await;
        }
        is_swapping.set(false);
    };
    let body = json!({"query": create_exclusion(json!({"term": {"_index": "active"}}))});
    let assert_no_match = async |request_line: &str, member: &str| {
        while is_swapping.get() {
            assert_eq!(client.fetch_json(request_line, &body).await[member], 0, "{request_line}");
        }
    };
    tokio::join!(
        swap_alias,
        assert_no_match("POST /active/_count", "count"),
        assert_no_match("POST /active/_delete_by_query", "deleted"),
    );
}
