//! `_write_index`, and bulks with its pin.

use serde_json::{Value, json};

use crate::client::*;
use crate::pipelines::put_pipeline;
use crate::security::{create_key, start_secured_cluster};

#[tokio::test]
async fn pin_reaches_a_former_write_index_only_while_the_key_may_write_it() {
    let (_cluster, administrator) = start_secured_cluster().await;
    let role = json!({"indices": [{"names": ["app"], "privileges": ["write"]}]});
    let (shipper, _) = create_key(&administrator, role.clone(), json!({})).await;
    let (other_shipper, _) = create_key(&administrator, role, json!({})).await;
    administrator.fetch_json("PUT /app-1", json!({"aliases": {"app": {}}})).await;
    let write_index = shipper.fetch_json("POST /app/_write_index", "").await;
    let request_line = format!("POST /app/_bulk?write_index_pin={}", write_index["pin"].as_str().unwrap());
    let format_bulk = |action: &str, id: &str| format!("{}\n{{}}\n", json!({action: {"_id": id}}));
    let create_document =
        async |id| list_item_statuses(&shipper.fetch_json(&request_line, format_bulk("create", id)).await);
    assert_eq!(create_document("1").await, json!([201]));

    administrator.fetch_json("PUT /app-2", json!({"aliases": {"app": {"is_write_index": true}}})).await;
    assert_eq!(create_document("1").await, json!([409]));
    assert_eq!(create_document("2").await, json!([201]));
    administrator.fetch_json("GET /app-1/_doc/2", "").await;
    shipper.assert_error(&request_line, format_bulk("index", "1"), 400, "add a document").await;
    other_shipper.assert_error(&request_line, format_bulk("create", "3"), 404, "not issued").await;

    administrator.fetch_json("DELETE /app-1/_alias/app", "").await;
    assert_eq!(create_document("3").await, json!([404]));
    administrator.fetch_json("DELETE /app-1", "").await;
    assert_eq!(create_document("3").await, json!([404]));
    administrator.assert_error("GET /app-1", "", 404, "no such index").await;
    assert_eq!(administrator.count_documents("app-2").await, 0);

    let write_index =
        administrator.fetch_json("POST /%3Cdaily-%7Bnow%7Byyyy%7D%7D%3E/_write_index", "").await;
    assert_eq!(
        (write_index["name"].as_str().unwrap().len(), &write_index["pin"]),
        ("daily-2026".len(), &Value::Null)
    );
}

#[tokio::test]
async fn route_pin_fixes_the_indexes_that_a_pipeline_chooses() {
    let (_cluster, client) = start_secured_cluster().await;
    let redaction = json!({"remove": {"field": "secret", "if": "ctx._index == 'app'"}});
    put_pipeline(&client, "redact", json!([redaction])).await;
    put_pipeline(&client, "route", json!([{"set": {"field": "_index", "copy_from": "target"}}])).await;
    client
        .fetch_json("PUT /app-1", json!({"aliases": {"app": {}}, "settings": {"final_pipeline": "redact"}}))
        .await;
    client.fetch_json("PUT /entry", json!({"settings": {"default_pipeline": "route"}})).await;
    let format_line =
        |target| format!("{}\n{}\n", json!({"create": {"_id": "1"}}), json!({"target": target, "secret": 1}));
    let bulk = ["app", "<timed-{now{HHmmssSSS}}>"].map(format_line).concat();
    let send_bulk = async |pin| {
        client.with_header("x-dunlin-route-pin", pin).fetch_json("POST /entry/_bulk", &bulk).await
    };
    let response = send_bulk("none").await;
    let pin = response["route_pin"].as_str().unwrap();
    assert_eq!(client.count_documents("*").await, 0);
    assert_eq!(list_item_statuses(&send_bulk(pin).await), json!([201, 201]));
    assert_eq!(client.fetch_json("GET /app-1/_source/1", "").await, json!({"target": "app"}));

    client.fetch_json("DELETE /app-1/_alias/app", "").await;
    client.fetch_json("PUT /app-2", json!({"aliases": {"app": {}}})).await;
    assert_eq!(list_item_statuses(&send_bulk(pin).await), json!([409, 409]));
}

#[tokio::test]
async fn route_pin_in_the_body_covers_hundreds_of_aliases() {
    const ALIAS_COUNT: usize = 300;
    let (_cluster, client) = start_secured_cluster().await;
    put_pipeline(&client, "route", json!([{"set": {"field": "_index", "copy_from": "target"}}])).await;
    let names = Vec::from_iter((0..ALIAS_COUNT).map(|number| format!("service-{number}")));
    let aliases = Value::from_iter(names.iter().map(|name| (name.clone(), json!({}))));
    client.fetch_json("PUT /app-1", json!({"aliases": aliases})).await;
    client.fetch_json("PUT /entry", json!({"settings": {"default_pipeline": "route"}})).await;
    let format_line = |name| format!("{}\n{}\n", json!({"create": {"_id": name}}), json!({"target": name}));
    let bulk = String::from_iter(names.iter().map(format_line));
    let send_bulk = async |header, body: &String| {
        client.with_header("x-dunlin-route-pin", header).fetch_json("POST /entry/_bulk", body).await
    };
    let pinned_bulk = format!("{}\n{bulk}", send_bulk("none", &bulk).await["route_pin"].as_str().unwrap());
    assert_eq!(list_item_statuses(&send_bulk("body", &pinned_bulk).await), json!(vec![201; ALIAS_COUNT]));

    client.fetch_json("DELETE /app-1/_alias/service-*", "").await;
    client.fetch_json("PUT /app-2", json!({"aliases": aliases})).await;
    assert_eq!(list_item_statuses(&send_bulk("body", &pinned_bulk).await), json!(vec![409; ALIAS_COUNT]));
}
