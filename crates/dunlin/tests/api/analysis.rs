//! Patterns, significant terms, automatic intervals, value scripts, `terminate_after` and null clauses.

use serde_json::{Value, json};

use crate::aggregations::{assert_refusal, create_index, run_aggregation};
use crate::client::*;

#[tokio::test]
async fn analyzes_logs() {
    let (_cluster, client) = start_cluster(&[]).await;
    run_cases!(
        client,
        groups_messages_by_pattern,
        scores_terms_against_all_times,
        chooses_the_interval_of_a_histogram,
        applies_scripts_to_each_value,
        terminates_after_a_count,
        skips_null_clauses_except_in_a_deletion,
    );
}

async fn groups_messages_by_pattern(client: Client) {
    let messages =
        ["z.a took 1ms", "9 disk is full", "z.a took 22ms", "z.a took 3ms", "1 retry", "2 disk is full", ""];
    let sources =
        Vec::from_iter((0..).zip(messages).map(|(id, message)| json!({"id": id, "message": message})));
    create_index(&client, "patterns", json!({}), &sources).await;
    let aggregation =
        json!({"categorize_text": {"field": "message", "size": 2}, "aggs": {"id": {"max": {"field": "id"}}}});
    let expected = json!({"buckets": [
        {"key": "z.a took", "regex": r".*?z\.a.+?took.*?", "doc_count": 3, "id": {"value": 3.0}},
        {"key": "disk is full", "regex": ".*?disk.+?is.+?full.*?", "doc_count": 2, "id": {"value": 5.0}},
    ]});
    assert_eq!(run_aggregation(&client, "patterns", aggregation).await, expected);
    let aggregation = json!({"categorize_text": {"field": "message", "similarity_threshold": 70}});
    assert_refusal(&client, "patterns", aggregation, "similarity_threshold").await;
    for (value, expected_count) in [(r".*?z\.a.+?took.*?", 3), (".*?disk.*?", 0), (".*?", 1)] {
        let query = json!({"query": {"category": {"fields": ["absent", "message", "id"], "value": value}}});
        assert_eq!(
            client.fetch_json("POST /patterns/_count", query).await["count"],
            expected_count,
            "{value}"
        );
    }
    let query = json!({"query": {"category": {"fields": [], "value": ""}}});
    client.assert_error("POST /patterns/_count", query, 400, "1 to 16").await;
}

async fn scores_terms_against_all_times(client: Client) {
    let create_sources = |day: u32, host: &str, count| {
        vec![json!({"@timestamp": format!("2026-01-0{day}T00:00:00Z"), "host": host, "day": day}); count]
    };
    let sources = [(1, "a", 24), (2, "b", 8), (3, "a", 3), (3, "b", 3), (3, "c", 2)]
        .map(|(day, host, count)| create_sources(day, host, count));
    create_index(&client, "significant", json!({}), &sources.concat()).await;
    let search = async |options: Value| {
        let query = json!({"range": {"@timestamp": {"gte": "2026-01-03"}}});
        let search =
            json!({"query": query, "track_total_hits": false, "aggs": {"a": {"significant_terms": options}}});
        client.fetch_json("POST /significant/_search?typed_keys", search).await["aggregations"]["sigsterms#a"]
            .take()
    };
    let score = (3.0 / 8.0 - 11.0 / 40.0) * ((3.0 / 8.0) / (11.0 / 40.0));
    let mut result = search(json!({"field": "host"})).await;
    assert!((result["buckets"][0]["score"].take().as_f64().unwrap() - score).abs() < 1e-12);
    let buckets = json!([{"key": "b", "doc_count": 3, "score": null, "bg_count": 11}]);
    assert_eq!(result, json!({"doc_count": 8, "bg_count": 40, "buckets": buckets}));
    let filter = json!({"range": {"@timestamp": {"gte": "2026-01-02", "lt": "2026-01-03"}}});
    let result = search(json!({"field": "host", "min_doc_count": 1, "background_filter": filter})).await;
    assert_eq!(
        (&result["bg_count"], collect_values(&result["buckets"], "/key")),
        (&json!(8), json!(["a", "c"]))
    );
    let alias = json!({"filter": {"range": {"day": {"gte": 2}}}});
    client.fetch_json("PUT /significant/_alias/significant-recent", alias).await;
    let scores = json!({"significant_terms": {"field": "host"}});
    let nested = json!({"filter": {"term": {"day": 3}}, "aggs": {"a": scores}});
    let result = run_aggregation(&client, "significant-recent", nested).await["a"].take();
    assert_eq!((&result["bg_count"], &result["buckets"][0]["key"]), (&json!(16), &json!("a")));
    assert_eq!(collect_values(&result["buckets"], "/bg_count"), json!([3]));
    let nested = json!({"terms": {"field": "day"}, "aggs": {"a": {"significant_terms": {"field": "host"}}}});
    let buckets = run_aggregation(&client, "significant", nested).await["buckets"].take();
    assert_eq!(collect_values(&buckets, "/a/buckets/0/key"), json!(["a", "b", "b"]));
    assert_eq!(collect_values(&buckets, "/a/doc_count"), json!([24, 8, 8]));
}

async fn chooses_the_interval_of_a_histogram(client: Client) {
    let times =
        ["2026-03-20T10:00:07Z", "2026-03-20T10:00:20Z", "2026-03-21T09:00:00Z", "2026-04-03T22:30:00Z"];
    let sources = Vec::from_iter((1..).zip(times).map(|(n, time)| json!({"@timestamp": time, "n": n})));
    create_index(&client, "automatic", json!({}), &sources).await;
    let search = async |max_n: u32, mut options: Value| {
        (options["field"], options["format"]) = ("@timestamp".into(), "MM-dd HH:mm:ss".into());
        let aggregation = json!({"auto_date_histogram": options, "aggs": {"n": {"sum": {"field": "n"}}}});
        let search = json!({"query": {"range": {"n": {"lte": max_n}}}, "aggs": {"a": aggregation}});
        let result = client.fetch_json("POST /automatic/_search", search).await["aggregations"]["a"].take();
        let [keys, sums] =
            ["/key_as_string", "/n/value"].map(|path| collect_values(&result["buckets"], path));
        json!([result["interval"], keys, sums])
    };
    assert_eq!(search(0, json!({})).await, json!(["1s", [], []]));
    let expected = json!(["5s", ["03-20 10:00:07", "03-20 10:00:12", "03-20 10:00:17"], [1.0, 0.0, 2.0]]);
    assert_eq!(search(2, json!({})).await, expected);
    assert_eq!(
        search(2, json!({"minimum_interval": "hour"})).await,
        json!(["1h", ["03-20 10:00:00"], [3.0]])
    );
    assert_eq!(
        search(3, json!({"buckets": 2})).await,
        json!(["12h", ["03-20 10:00:00", "03-20 22:00:00"], [3.0, 3.0]])
    );
    // The offset of this zone changes on March 29.
    let expected = json!(["7d", ["03-20 00:00:00", "03-27 00:00:00", "04-03 00:00:00"], [6.0, 0.0, 4.0]]);
    assert_eq!(search(4, json!({"time_zone": "Europe/Paris"})).await, expected);
    let aggregation = json!({"auto_date_histogram": {"field": "@timestamp", "buckets": 3_000}});
    assert_refusal(&client, "automatic", aggregation, "[buckets] must be").await;
}

async fn applies_scripts_to_each_value(client: Client) {
    let sources = [json!({"n": 1, "k": "a"}), json!({"n": [3, 0], "k": "a"}), json!({"k": "b"})];
    create_index(&client, "scripted", json!({"properties": {"n": {"type": "long"}}}), &sources).await;
    for (options, expected) in [
        (json!({"script": "_value / 2"}), 2.0),
        (json!({"script": {"source": "_value * params.k + 7 / 2", "params": {"k": 10}}}), 49.0),
        (json!({"script": {"inline": "_value * (7 / 2)", "lang": "expression"}}), 14.0),
        (json!({"script": "3 / _value"}), 4.0),
        (json!({"script": "_value * 8", "missing": 100}), 132.0),
    ] {
        let mut aggregation = json!({"sum": options});
        aggregation["sum"]["field"] = "n".into();
        assert_eq!(
            run_aggregation(&client, "scripted", aggregation.clone()).await["value"],
            expected,
            "{aggregation}"
        );
    }
    let nested =
        json!({"terms": {"field": "k"}, "aggs": {"a": {"min": {"field": "n", "script": "-_value"}}}});
    let buckets = run_aggregation(&client, "scripted", nested).await["buckets"].take();
    assert_eq!(collect_values(&buckets, "/a/value"), json!([-3.0, null]));
    let histogram = json!({"histogram": {"field": "n", "script": "_value * 10", "interval": 20}});
    let buckets = run_aggregation(&client, "scripted", histogram).await["buckets"].take();
    assert_eq!(collect_values(&buckets, "/key"), json!([0.0, 20.0]));
    for (script, fragment) in [("_value + 1 / 0", "by zero"), ("doc['n'].value", "may only have")] {
        assert_refusal(&client, "scripted", json!({"sum": {"field": "n", "script": script}}), fragment).await;
    }
}

async fn terminates_after_a_count(client: Client) {
    client.write_numbers("terminated", 0..5).await;
    for (search, expected) in [
        (json!({"terminate_after": 2}), json!([true, 2, 2])),
        (json!({"terminate_after": 2, "from": 1, "track_total_hits": false}), json!([true, null, 1])),
        (json!({"terminate_after": 5}), json!([false, 5, 5])),
        (json!({"terminate_after": 0}), json!([null, 5, 5])),
        (json!({"terminate_after": 2, "aggs": {"a": {"max": {"field": "number"}}}}), json!([false, 5, 5])),
    ] {
        let response = client.fetch_json("POST /terminated/_search", &search).await;
        let hit_count = response["hits"]["hits"].as_array().unwrap().len();
        assert_eq!(
            json!([response["terminated_early"], response["hits"]["total"]["value"], hit_count]),
            expected,
            "{search}"
        );
    }
    let response = client.fetch_json("GET /terminated/_count?terminate_after=1", "").await;
    assert_eq!(json!([response["count"], response["terminated_early"]]), json!([1, true]));
    client
        .assert_error("POST /terminated/_delete_by_query?q=*&terminate_after=1", "", 400, "terminate_after")
        .await;
}

async fn skips_null_clauses_except_in_a_deletion(client: Client) {
    client.write_numbers("nulls", 0..3).await;
    let body = json!({"query": {"bool": {"filter": [null, {"term": {"number": 1}}], "must_not": [null]}}});
    assert_eq!(client.fetch_json("POST /nulls/_search", &body).await["hits"]["total"]["value"], 1);
    assert_eq!(client.fetch_json("POST /nulls/_count", &body).await["count"], 1);
    client.assert_error("POST /nulls/_delete_by_query", &body, 400, "null").await;
}
