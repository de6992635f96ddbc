//! Aggregations whose result depends on a field's type, its format or an enclosing bucket.

use serde_json::{Value, json};

use crate::client::*;

#[tokio::test]
async fn computes_aggregations() {
    let (_cluster, client) = start_cluster(&[]).await;
    run_cases!(
        client,
        compares_ranges_by_type,
        lists_terms_outside_the_time_range,
        reads_bounds_in_declared_format,
        counts_exact_ranks,
        weights_buckets_by_doc_count,
        keeps_epoch_numbers_beyond_the_range_of_dates,
        reads_strings_of_top_metrics,
        computes_nested_rates
    );
}

pub async fn create_index(client: &Client, index: &str, mappings: Value, sources: &[Value]) {
    client.fetch_json(&format!("PUT /{index}"), json!({"mappings": mappings})).await;
    let body: String = sources.iter().map(|source| format!("{{\"index\":{{}}}}\n{source}\n")).collect();
    let response = client.fetch_json(&format!("POST /{index}/_bulk?refresh=wait_for"), body).await;
    assert_eq!(response["errors"], false, "{response}");
}

pub async fn run_aggregation(client: &Client, index: &str, aggregation: Value) -> Value {
    let search = json!({"size": 0, "aggs": {"result": aggregation}});
    client.fetch_json(&format!("POST /{index}/_search"), search).await["aggregations"]["result"].take()
}

pub async fn assert_refusal(client: &Client, index: &str, aggregation: Value, fragment: &str) {
    let search = json!({"size": 0, "aggs": {"result": aggregation}});
    client.assert_error(&format!("POST /{index}/_search"), search, 400, fragment).await;
}

async fn compares_ranges_by_type(client: Client) {
    let template = json!({"strings": {"match_mapping_type": "string", "mapping": {"type": "keyword"}}});
    let mappings = json!({"dynamic_templates": [template], "properties": {"tag": {"type": "keyword"}}});
    let sources = [
        json!({"client": "10.0.0.9", "size": "90", "tag": "1"}),
        json!({"client": "10.0.0.200", "size": "1000"}),
        json!({"client": "unknown"}),
        json!({}),
    ];
    create_index(&client, "ranges", mappings, &sources).await;
    let masks = json!([{"mask": "10.0.0.0/25"}, {"mask": "10.0.0.128/25"}]);
    for (aggregation, expected) in [
        (json!({"ip_range": {"field": "client", "ranges": masks}}), json!([1, 1])),
        (json!({"ip_range": {"field": "client", "ranges": [{"mask": "::/0"}]}}), json!([2])),
        (json!({"ip_range": {"field": "client", "ranges": masks, "missing": "10.0.0.20"}}), json!([2, 1])),
        (json!({"range": {"field": "size", "ranges": [{"to": 500}, {"from": 500}]}}), json!([1, 1])),
    ] {
        let result = run_aggregation(&client, "ranges", aggregation).await;
        assert_eq!(collect_values(&result["buckets"], "/doc_count"), expected);
    }
    for (aggregation, fragment) in [
        (json!({"ip_range": {"field": "tag", "ranges": masks}}), "not of type ip"),
        (json!({"range": {"field": "tag", "ranges": [{"to": 5}]}}), "of type keyword"),
        (json!({"date_range": {"field": "tag", "ranges": [{"to": "now"}]}}), "of type keyword"),
        (json!({"range": {"field": "size", "ranges": [{"to": "abc"}]}}), "not a number"),
    ] {
        assert_refusal(&client, "ranges", aggregation, fragment).await;
    }
}

async fn reads_bounds_in_declared_format(client: Client) {
    let date = json!({"type": "date", "format": "ddMMyyyy||strict_date_optional_time"});
    let mappings = json!({"properties": {"day": date, "@timestamp": date}});
    create_index(&client, "bounds", mappings, &[json!({"day": "01022026", "@timestamp": "2026-02-01"})])
        .await;
    for field in ["day", "@timestamp"] {
        let create_histogram = |min: Value, max: &str| {
            let bounds = json!({"min": min, "max": max});
            json!({"date_histogram": {"field": field, "calendar_interval": "1d", "extended_bounds": bounds}})
        };
        for min in [json!("30012026"), json!("31012026||-1d"), json!(1_769_731_200_000_i64)] {
            let result = run_aggregation(&client, "bounds", create_histogram(min, "02022026")).await;
            assert_eq!(collect_values(&result["buckets"], "/doc_count"), json!([0, 0, 1, 0]));
        }
        assert_refusal(
            &client,
            "bounds",
            create_histogram(json!("02022026"), "30012026"),
            "cannot be greater",
        )
        .await;
        assert_refusal(&client, "bounds", create_histogram(json!("soon"), "30012026"), "[soon]").await;
    }
}

async fn counts_exact_ranks(client: Client) {
    let sources: Vec<_> =
        (0..1_000).map(|step| json!({"took": if step == 0 { 0 } else { 1_000_000 + step }})).collect();
    create_index(&client, "ranks", json!({}), &sources).await;
    for (values, expected) in
        [(json!([-1, 1_000_100, 1_000_499.5]), json!([0.0, 10.05, 50.0])), (json!([2e6]), json!([100.0]))]
    {
        let ranks = json!({"percentile_ranks": {"field": "took", "values": values, "keyed": false}});
        assert_eq!(
            collect_values(&run_aggregation(&client, "ranks", ranks).await["values"], "/value"),
            expected
        );
    }
}

async fn reads_strings_of_top_metrics(client: Client) {
    let sources = [
        json!({"host": "a"}),
        json!({"host": "b", "state": "up", "address": "10.0.0.9", "healthy": true}),
        json!({"host": "c", "state": "down", "address": "10.0.0.10", "healthy": false}),
    ];
    create_index(&client, "top", json!({"properties": {"address": {"type": "ip"}}}), &sources).await;
    let metrics = json!([{"field": "state"}, {"field": "address"}, {"field": "healthy"}]);
    let latest = json!({"top_metrics": {"metrics": metrics, "sort": {"@timestamp": "desc"}}});
    for (path, expected) in [
        ("latest.state", json!(["c", "b", "a"])),
        ("latest.address", json!(["b", "c", "a"])),
        ("latest.healthy", json!(["c", "b", "a"])),
    ] {
        let terms = json!({"terms": {"field": "host", "order": {path: "asc"}}, "aggs": {"latest": latest}});
        assert_eq!(
            collect_values(&run_aggregation(&client, "top", terms).await["buckets"], "/key"),
            expected
        );
    }
    let children = json!({"latest": latest, "sorted": {"bucket_sort": {"sort": "latest.state"}}});
    assert_refusal(&client, "top", json!({"terms": {"field": "host"}, "aggs": children}), "needs numbers")
        .await;
    let hosts = json!({"terms": {"field": "host"}, "aggs": {"latest": latest}});
    let children = json!({"hosts": hosts, "max": {"max_bucket": {"buckets_path": "hosts>latest.state"}}});
    assert_refusal(&client, "top", json!({"filter": {"match_all": {}}, "aggs": children}), "needs numbers")
        .await;
}

async fn computes_nested_rates(client: Client) {
    let sources = [("a", 28), ("b", 56)]
        .map(|(host, size)| json!({"@timestamp": "2026-02-03", "host": host, "size": size}));
    create_index(&client, "rates", json!({}), &sources).await;
    let months = json!({"field": "@timestamp", "calendar_interval": "1M"});
    let rate = json!({"rate": {"rate": {"field": "size", "unit": "day"}}});
    let filtered = json!({"all": {"filter": {"match_all": {}}, "aggs": rate}});
    let hosts = json!({"terms": {"field": "host", "order": {"all>rate": "desc"}}, "aggs": filtered});
    let result =
        run_aggregation(&client, "rates", json!({"date_histogram": months, "aggs": {"hosts": hosts}})).await;
    assert_eq!(
        collect_values(&result["buckets"][0]["hosts"]["buckets"], "/all/rate/value"),
        json!([2.0, 1.0])
    );

    let create_composite = |first_source: Value| json!({"composite": {"sources": [{"first": first_source}, {"month": {"date_histogram": months}}]}, "aggs": rate});
    let result =
        run_aggregation(&client, "rates", create_composite(json!({"terms": {"field": "host"}}))).await;
    assert_eq!(collect_values(&result["buckets"], "/rate/value"), json!([1.0, 2.0]));
    assert_refusal(&client, "rates", create_composite(json!({"date_histogram": months})), "exactly one")
        .await;
    assert_refusal(&client, "rates", hosts, "inside a date_histogram").await;
}

async fn weights_buckets_by_doc_count(client: Client) {
    let (mut weighted, mut repeated) = (Vec::new(), Vec::new());
    for number in 0..60 {
        let (weight, count) =
            [(json!(7), 7), (Value::Null, 1), (json!(-3), 1), (json!("x"), 1), (json!(2), 2)][number % 5]
                .clone();
        let mut source = json!({"@timestamp": 1_900_000_000_000 + number * 100, "a": format!("a{}", number % 7), "b": number % 4});
        repeated.extend(vec![source.clone(); count]);
        source["_doc_count"] = weight;
        weighted.push(source);
    }
    create_index(&client, "weighted", json!({}), &weighted).await;
    create_index(&client, "repeated", json!({}), &repeated).await;
    let create_terms = |field| json!({"terms": {"field": field, "size": 2}});
    for parent in [
        create_terms("a"),
        json!({"multi_terms": {"terms": [{"field": "a"}, {"field": "b"}], "size": 3}}),
        json!({"date_histogram": {"field": "@timestamp", "fixed_interval": "1d"}}),
        json!({"range": {"field": "b", "ranges": [{"to": 2}, {"from": 9}]}}),
        json!({"composite": {"size": 3, "sources": [{"a": {"terms": {"field": "a"}}}]}}),
    ] {
        for children in [json!({}), json!({"child": create_terms("b")})] {
            let mut search = json!({"size": 0, "aggs": {"parent": parent}});
            search["aggs"]["parent"]["aggs"] = children;
            let expected = client.fetch_json("POST /repeated/_search", &search).await;
            let actual = client.fetch_json("POST /weighted/_search", &search).await;
            assert_eq!(actual["aggregations"], expected["aggregations"], "{search}");
            assert_eq!(actual["hits"]["total"]["value"], 60);
        }
    }
}

async fn keeps_epoch_numbers_beyond_the_range_of_dates(client: Client) {
    let times = [1_767_323_045_000, 1_767_323_045_000_001, 1_767_323_045_000_000_001, i64::MAX];
    let mappings = json!({"properties": {"end": {"type": "date"}}});
    create_index(&client, "distant", mappings, &times.map(|time| json!({"end": time}))).await;
    let histogram =
        json!({"date_histogram": {"field": "end", "calendar_interval": "1y", "min_doc_count": 1}});
    let mut search = json!({"size": 1, "sort": "end", "aggs": {"a": histogram, "b": {"terms": {"field": "end"}}, "c": {"stats": {"field": "end"}}}});
    for time in times {
        let response = client.fetch_json("POST /distant/_search", &search).await;
        search["search_after"] = response["hits"]["hits"][0]["sort"].clone();
        assert_eq!(search["search_after"][0], time);
        assert_eq!(collect_values(&response["aggregations"]["b"]["buckets"], "/key"), json!(times));
    }
}

async fn lists_terms_outside_the_time_range(client: Client) {
    let lines = [("a", 1), ("b", 1), ("b", 2), ("c", 2), ("c", 2), ("d", 1), ("e", 3)]
        .map(|(host, day)| json!({"@timestamp": format!("2026-01-0{day}"), "host": host}));
    create_index(&client, "silent", json!({"properties": {"host": {"type": "keyword"}}}), &lines).await;
    let query = json!({"range": {"@timestamp": {"gte": "2026-01-02", "lt": "2026-01-03"}}});
    for (mut terms, expected_keys, expected_counts) in [
        (json!({}), json!(["c", "b", "a", "d", "e"]), json!([2, 1, 0, 0, 0])),
        (json!({"size": 3}), json!(["c", "b", "a"]), json!([2, 1, 0])),
        (json!({"size": 2, "order": {"_key": "desc"}}), json!(["e", "d"]), json!([0, 0])),
        (json!({"size": 2, "order": {"_count": "asc"}}), json!(["a", "d"]), json!([0, 0])),
        (json!({"size": 2, "exclude": ["a", "c"]}), json!(["b", "d"]), json!([1, 0])),
    ] {
        (terms["field"], terms["min_doc_count"]) = ("host".into(), 0.into());
        let nested = json!({"terms": {"field": "_index"}, "aggs": {"hosts": {"terms": terms}}});
        let search = json!({"query": query, "aggs": {"hosts": {"terms": terms}, "nested": nested}});
        let results = &client.fetch_json("POST /silent/_search", &search).await["aggregations"];
        for parent in [results, &results["nested"]["buckets"][0]] {
            assert_eq!(collect_values(&parent["hosts"]["buckets"], "/key"), expected_keys, "{terms}");
            assert_eq!(collect_values(&parent["hosts"]["buckets"], "/doc_count"), expected_counts, "{terms}");
        }
    }
}
