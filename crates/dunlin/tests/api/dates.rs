//! Distant years, date spellings, and fractions of a millisecond.

use serde_json::{Value, json};

use crate::client::*;

#[tokio::test]
async fn handles_dates() {
    let (_cluster, client) = start_cluster(&[]).await;
    run_cases!(
        client,
        keeps_distant_years,
        reads_timestamp_spellings,
        detects_date_spellings_in_any_field,
        rounds_bounds_to_the_field_resolution,
        returns_nanoseconds_in_fields,
        pages_in_nanosecond_order,
        sorts_nanoseconds_as_milliseconds_on_request
    );
}

/// Stores each of `values` in `@timestamp` and `time`, with its position as the id.
async fn write_dates(client: &Client, index: &str, field_type: Option<&str>, values: &Value) {
    if let Some(field_type) = field_type {
        let properties = json!({"@timestamp": {"type": field_type}, "time": {"type": field_type}});
        client.fetch_json(&format!("PUT /{index}"), json!({"mappings": {"properties": properties}})).await;
    }
    let format_item = |(id, value): (usize, &Value)| {
        format!("{}\n{}\n", json!({"index": {"_id": id}}), json!({"@timestamp": value, "time": value}))
    };
    let body: String = values.as_array().unwrap().iter().enumerate().map(format_item).collect();
    let response = client.fetch_json(&format!("POST /{index}/_bulk?refresh"), body).await;
    assert_eq!(response["errors"], false, "{}", collect_values(&response["items"], "/index/error/reason"));
}

fn join_ids(response: &Value) -> String {
    response["hits"]["hits"].as_array().unwrap().iter().map(|hit| hit["_id"].as_str().unwrap()).collect()
}

async fn find_ids(client: &Client, index: &str, query: &Value) -> String {
    let search = json!({"query": query, "sort": "@timestamp"});
    join_ids(&client.fetch_json(&format!("POST /{index}/_search"), search).await)
}

async fn keeps_distant_years(client: Client) {
    let dates = json!([
        "0000-01-01T00:00:00.000Z",
        "0001-01-01T00:00:00.000Z",
        "1601-01-01T00:00:00.001Z",
        "2026-01-02T03:04:05.000Z",
        "2262-04-11T23:47:16.854Z",
        "9999-12-31T23:59:59.999Z"
    ]);
    let milliseconds = json!([
        -62_167_219_200_000_i64,
        -62_135_596_800_000_i64,
        -11_644_473_599_999_i64,
        1_767_323_045_000_i64,
        9_223_372_036_854_i64,
        253_402_300_799_999_i64
    ]);
    for (index, field_type) in [("distant", None), ("distant-declared", Some("date"))] {
        write_dates(&client, index, field_type, &dates).await;
        let request_line = format!("POST /{index}/_search");
        for field in ["@timestamp", "time"] {
            let create_histogram = |kind: &str| json!({"date_histogram": {"field": field, kind: "1d", "min_doc_count": 1, "format": "date"}});
            let search = json!({"sort": field, "fields": [field], "aggs": {
                "calendar": create_histogram("calendar_interval"),
                "fixed": create_histogram("fixed_interval"),
                "stats": {"stats": {"field": field}}
            }});
            let response = client.fetch_json(&request_line, search).await;
            let (hits, aggregations) = (&response["hits"]["hits"], &response["aggregations"]);
            assert_eq!(collect_values(hits, "/sort/0"), milliseconds);
            assert_eq!(collect_values(hits, &format!("/fields/{field}/0")), dates);
            assert_eq!(collect_values(hits, &format!("/_source/{field}")), dates);
            for name in ["calendar", "fixed"] {
                assert_eq!(
                    collect_values(&aggregations[name]["buckets"], "/key_as_string"),
                    json!([
                        "0000-01-01",
                        "0001-01-01",
                        "1601-01-01",
                        "2026-01-02",
                        "2262-04-11",
                        "9999-12-31"
                    ])
                );
            }
            assert_eq!(aggregations["stats"]["min_as_string"], dates[0]);
            assert_eq!(aggregations["stats"]["max_as_string"], dates[5]);
            for position in 0..6 {
                let search = json!({"sort": field, "search_after": [milliseconds[position]]});
                assert_eq!(
                    join_ids(&client.fetch_json(&request_line, search).await),
                    "012345"[position + 1..]
                );
                for value in [&dates[position], &milliseconds[position]] {
                    for (query, expected) in [
                        (json!({"term": {field: value}}), position..position + 1),
                        (json!({"range": {field: {"gt": value}}}), position + 1..6),
                        (json!({"range": {field: {"gte": value}}}), position..6),
                        (json!({"range": {field: {"lt": value}}}), 0..position),
                        (json!({"range": {field: {"lte": value}}}), 0..position + 1),
                    ] {
                        assert_eq!(
                            find_ids(&client, index, &query).await,
                            "012345"[expected],
                            "{index}: {query}"
                        );
                    }
                }
            }
            let query = json!({"range": {field: {"gte": "9999-12-30||+1d/d", "lte": "now+9000y"}}});
            assert_eq!(find_ids(&client, index, &query).await, "5");
        }
    }
    write_dates(&client, "distant-epoch", Some("date"), &milliseconds).await;
    let response =
        client.fetch_json("POST /distant-epoch/_search", json!({"sort": ["time", "@timestamp"]})).await;
    for pointer in ["/sort/0", "/sort/1"] {
        assert_eq!(collect_values(&response["hits"]["hits"], pointer), milliseconds);
    }
}

async fn reads_timestamp_spellings(client: Client) {
    let spellings = json!([
        ["2026-01-02T03:04:05Z"],
        ["Fri, 02 Jan 2026 03:04:05 GMT"],
        [1_767_323_045],
        "2026-01-02T03:04:05.000000+00:00Z",
        "2026-01-02 04:04:05 GMT+01:00",
        "2026-01-02 04:04:05 +0100 CET m=+0.5",
        "[02/Jan/2026:04:04:05 +0100]",
        "02/Jan/2026:03:04:05.000",
        "02/Jan/2026 03:04:05",
        "02-Jan-2026 03:04:05.000",
        "02-Jan-2026 03:04:05 UTC",
        "02 Jan 2026 03:04:05.000",
        "2026.01.02 03:04:05.000000",
        "2026-1-2 3:04:05",
        "2026/1/2 3:04:05",
        "Fri Jan 02 03:04:05.000000 2026",
        "Fri Jan  2 03:04:05 UTC 2026",
        "Fri Jan 02 03:04:05 GMT 2026",
        "Fri Jan 02 04:04:05 +0100 2026",
        "Fri Jan 02 2026 04:04:05 GMT+0100 (Central European Standard Time)",
        "Jan 2, 2026 3:04:05 AM",
        "Jan  2 2026 03:04:05"
    ]);
    write_dates(&client, "spellings", None, &spellings).await;
    let response =
        client.fetch_json("POST /spellings/_search", json!({"size": 100, "sort": "@timestamp"})).await;
    let expected = vec![1_767_323_045_000_i64; spellings.as_array().unwrap().len()];
    assert_eq!(collect_values(&response["hits"]["hits"], "/sort/0"), json!(expected));
    for ambiguous in [
        json!("2026-01-02T03:04:05+01:00Z"),
        json!("2026-01-02 03:04:05 CST"),
        json!("2026-01-02 03:04:05 PM"),
        json!("02/01/26 03:04:05"),
        json!("Jan  2 03:04:05"),
        json!(["2026-01-02", "2026-01-03"]),
    ] {
        client
            .assert_error("POST /spellings/_doc", json!({"@timestamp": ambiguous}), 400, "[@timestamp]")
            .await;
    }
}

async fn detects_date_spellings_in_any_field(client: Client) {
    let spellings = json!([
        "2026/01/02 03:04:05",
        "2026/01/02 04:04:05 +0100",
        "2026-01-02 03:04:05 UTC",
        "2026-01-02T03:04:05+00:00Z"
    ]);
    write_dates(&client, "detected", None, &spellings).await;
    for bound in spellings.as_array().unwrap().iter().chain([&json!(1_767_323_045_000_i64)]) {
        let query = json!({"range": {"time": {"gte": bound, "lte": bound}}});
        assert_eq!(find_ids(&client, "detected", &query).await.len(), 4, "{query}");
    }
}

async fn rounds_bounds_to_the_field_resolution(client: Client) {
    let dates = json!(
        ["000", "001", "0015", "001999", "002"].map(|fraction| format!("2026-01-02T03:04:05.{fraction}Z"))
    );
    let bound = "2026-01-02T03:04:05.001500Z";
    for (index, field_type, expected) in [
        ("bounds", None, ["4", "1234", "0", "0123", "123"]),
        ("bounds-date", Some("date"), ["4", "1234", "0", "0123", "123"]),
        ("bounds-nanos", Some("date_nanos"), ["34", "234", "01", "012", "2"]),
    ] {
        write_dates(&client, index, field_type, &dates).await;
        for field in ["@timestamp", "time"] {
            let ranges =
                ["gt", "gte", "lt", "lte"].map(|operator| json!({"range": {field: {operator: bound}}}));
            for (query, expected) in ranges.into_iter().chain([json!({"term": {field: bound}})]).zip(expected)
            {
                assert_eq!(find_ids(&client, index, &query).await, expected, "{index}: {query}");
            }
            let ranges = json!({"date_range": {"field": field, "ranges": [{"to": bound}, {"from": bound}]}});
            let response = client
                .fetch_json(&format!("POST /{index}/_search"), json!({"aggs": {"ranges": ranges}}))
                .await;
            let counts = collect_values(&response["aggregations"]["ranges"]["buckets"], "/doc_count");
            assert_eq!(counts, json!([expected[2].len(), expected[1].len()]), "{index}: {field}");
        }
    }
    let query = json!({"range": {"time": {"gt": "2026-01-02T03:04:05.001Z"}}});
    assert_eq!(find_ids(&client, "bounds-nanos", &query).await, "234");
    assert_eq!(find_ids(&client, "bounds", &query).await, "4");
}

async fn returns_nanoseconds_in_fields(client: Client) {
    write_dates(&client, "precise", None, &json!(["2026-01-02T03:04:05.123456789Z"])).await;
    for (format, expected) in [
        ("strict_date_optional_time_nanos", "2026-01-02T03:04:05.123456789Z"),
        ("strict_date_optional_time", "2026-01-02T03:04:05.123Z"),
        ("epoch_millis", "1767323045123"),
    ] {
        for option in ["fields", "docvalue_fields"] {
            let fields = ["@timestamp", "time"].map(|field| json!({"field": field, "format": format}));
            let response = client.fetch_json("POST /precise/_search", json!({option: fields})).await;
            assert_eq!(
                response["hits"]["hits"][0]["fields"],
                json!({"@timestamp": [expected], "time": [expected]})
            );
        }
    }
}

async fn pages_in_nanosecond_order(client: Client) {
    let fractions = ["1029", "102", "1021", "1025", "1021", "102", "103", "101999999"];
    let dates = json!(fractions.map(|fraction| format!("2026-01-02T03:04:05.{fraction}Z")));
    write_dates(&client, "paged", None, &dates).await;
    let id = client.fetch_json("POST /paged/_pit?keep_alive=5m", "").await["id"].clone();
    for (sort, expected) in [
        (json!([{"@timestamp": "desc"}]), "60342517"),
        (json!([{"@timestamp": "desc"}, {"_doc": "desc"}]), "60342517"),
        (json!([{"@timestamp": "desc"}, {"_doc": "asc"}]), "60324157"),
        (json!(["@timestamp", "_doc", "time"]), "71524306"),
    ] {
        for size in [1, 8] {
            let (mut search, mut ids) =
                (json!({"size": size, "sort": sort, "pit": {"id": id}}), String::new());
            for _ in 0..8 / size {
                let page = client.fetch_json("POST /_search", &search).await;
                ids += &join_ids(&page);
                search["search_after"] = page["hits"]["hits"][size - 1]["sort"].clone();
            }
            ids += &join_ids(&client.fetch_json("POST /_search", &search).await);
            assert_eq!(ids, expected, "{search}");
        }
    }
}

async fn sorts_nanoseconds_as_milliseconds_on_request(client: Client) {
    write_dates(&client, "coarse", Some("date_nanos"), &json!(["2026-01-02T03:04:05.123456789Z"])).await;
    let options = json!({"numeric_type": "date"});
    let response = client
        .fetch_json("POST /coarse/_search", json!({"sort": [{"time": options}, {"@timestamp": options}]}))
        .await;
    assert_eq!(response["hits"]["hits"][0]["sort"], json!(vec![1_767_323_045_123_u64; 2]));
}
