//! Leaves omit the rare keys of `terms`, and the root repeats the pass if one of them may matter.

use std::time::Duration;

use dunlin_query::*;
use dunlin_searcher::SearcherConfig;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn key_that_is_frequent_on_one_leaf_and_rare_on_the_others_is_counted_exactly() {
    // The last is a search by partition.
    for (shards, min_set_index_count) in [(&[1][..], 2), (&[1, 2, 3], 2), (&[1, 2, 3], 1)] {
        let config =
            SearcherConfig { min_pruned_terms_bytes: 0, min_set_index_count, ..create_distributed_config() };
        let (mut cluster, index) = (TestCluster::start(4, config).await, create_index(1, shards));
        cluster.assign_to_all_searchers(&index);
        let value = Literal::from_timestamp(cluster.next_timestamp);
        let lower = Some(RangeBound { value, is_inclusive: true, is_normalized: false });
        let query = Query::from_predicate("@timestamp", Predicate::Range { lower, upper: None });
        for (number, &shard) in (0..12).zip(shards.iter().cycle()) {
            let format_fields = |row| match row {
                0 => r#","user":1"#.to_owned(),
                1..900 if number == 5 => r#","user":1"#.to_owned(),
                900..1_400 => r#","user":2"#.to_owned(),
                1_400..1_450 => r#","user":3"#.to_owned(),
                _ => format!(r#","user":{}"#, 10_000 * (number + 1) + row),
            };
            cluster
                .add_segment_with_fields(&index, (shard, 2_000), Residence::OwnerAndStore, format_fields)
                .await;
        }
        // The later searches find the leaves' responses in the root's cache.
        for size in [2, 2, 1, 3, 2] {
            let terms = TermsAggregation { size, ..TermsAggregation::new(ValueSource::new("user")) };
            let aggregation = Aggregation {
                name: "users".to_owned(),
                kind: AggregationKind::Terms(terms),
                children: Vec::new(),
            };
            let mut call = create_call(&[&index]);
            call.request = SearchRequest {
                query: query.clone(),
                size: 0,
                aggregations: vec![aggregation],
                ..SearchRequest::default()
            };
            let response = cluster.client.search(call).await.unwrap();
            let AggregationResult::Buckets { buckets, other_doc_count, .. } =
                &response.result.aggregations[0]
            else {
                panic!("expected buckets");
            };
            let expected = &[(2, 6_000), (1, 911), (3, 600)]
                .map(|(key, count)| (BucketKey::Value(Value::Integer(key)), count))[..size as usize];
            assert_eq!(
                Vec::from_iter(buckets.iter().map(|bucket| (bucket.key.clone(), bucket.doc_count))),
                expected
            );
            assert_eq!(other_doc_count + expected.iter().map(|entry| entry.1).sum::<u64>(), 24_000);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn search_that_times_out_returns_its_first_pass() {
    let config = SearcherConfig { result_cache_bytes: 0, ..SearcherConfig::default() };
    let (mut cluster, index) = (TestCluster::start(1, config).await, create_index(1, &[1]));
    let value = Literal::from_timestamp(cluster.next_timestamp);
    let lower = Some(RangeBound { value, is_inclusive: true, is_normalized: false });
    // Each segment may have omitted the frequent keys of the other.
    for prefix in ["a", "b"] {
        let format_fields = |row| format!(r#","user":"{prefix}{}""#, if row < 800 { row % 20 } else { row });
        cluster.add_segment_with_fields(&index, (1, 2_000), Residence::Fresh, format_fields).await;
    }
    let kind = AggregationKind::Terms(TermsAggregation::new(ValueSource::new("user")));
    let mut call = create_call(&[&index]);
    call.request.query = Query::from_predicate("@timestamp", Predicate::Range { lower, upper: None });
    call.request.size = 0;
    call.request.aggregations = vec![Aggregation { name: "users".to_owned(), kind, children: Vec::new() }];
    // This loads the chunks of both segments.
    cluster.client.search(call.clone()).await.unwrap();
    cluster.add_segment(&index, 1, 70, Residence::StoreOnly).await;
    (call.options.timeout, call.options.allow_partial_results) = (Some(Duration::from_millis(10)), true);
    let old_count = cluster.sum_statuses(|status| status.executed_segment_count);
    let response = cluster.client.search(call).await.unwrap();
    assert!(response.timed_out);
    // The paused clock would let a second pass search these segments again. A real one ends that pass at its start.
    assert_eq!(cluster.sum_statuses(|status| status.executed_segment_count) - old_count, 2);
    let AggregationResult::Buckets { buckets, other_doc_count, .. } = &response.result.aggregations[0] else {
        panic!("expected buckets");
    };
    assert_eq!(Vec::from_iter(buckets.iter().map(|bucket| bucket.doc_count)), [40; 10]);
    assert_eq!(*other_doc_count, 3_600);
}

#[tokio::test(start_paused = true)]
async fn single_pass_that_fails_on_the_root_reaches_no_leaf() {
    const SEGMENT_COUNT: u64 = 24;
    let config = SearcherConfig {
        result_cache_bytes: 0,
        max_local_rows_per_core: 8_000,
        ..create_distributed_config()
    };
    let (mut cluster, index) = (TestCluster::start(4, config).await, create_index(1, &[1]));
    cluster.assign_to_all_searchers(&index);
    for _ in 0..SEGMENT_COUNT {
        cluster.add_segment(&index, 1, 2_000, Residence::OwnerAndStore).await;
    }
    let create = |kind, children| vec![Aggregation { name: "result".to_owned(), kind, children }];
    let children = create(AggregationKind::Cardinality(ValueSource::new("level")), Vec::new());
    let aggregations =
        create(AggregationKind::Terms(TermsAggregation::new(ValueSource::new("trace"))), children);
    let mut executed_counts = Vec::new();
    // The first searches load the chunks.
    for _ in 0..12 {
        let mut call = create_call(&[&index]);
        call.request =
            SearchRequest { size: 0, aggregations: aggregations.clone(), ..SearchRequest::default() };
        let old_count = cluster.sum_statuses(|status| status.executed_segment_count);
        assert_eq!(cluster.client.search(call).await.unwrap().result.total.unwrap().value, 10_000);
        cluster.sleep_millis(500).await;
        executed_counts.push(cluster.sum_statuses(|status| status.executed_segment_count) - old_count);
    }
    // Two passes, and the segment before the one that ends the single pass.
    assert!(executed_counts[11] <= 2 * SEGMENT_COUNT + 1, "{executed_counts:?}");
}
