//! A searcher that lacks the row groups of its hits gets the rows from their owner.

use dunlin_searcher::SearcherConfig;

use crate::cluster::*;

#[tokio::test(start_paused = true)]
async fn row_group_is_loaded_only_after_its_fetches_have_repeated() {
    let config = SearcherConfig { warm_cache_percent: 0, ..SearcherConfig::default() };
    let (mut cluster, index) = (TestCluster::start(1, config).await, create_index(1, &[1]));
    cluster.add_segment(&index, 1, 25_000, Residence::OwnerAndStore).await;
    let mut counts = Vec::new();
    for _ in 0..18 {
        cluster.assert_search(&[&index]).await;
        cluster.sleep_millis(500).await;
        let owner = cluster.owner.lock();
        counts.push((owner.row_request_count, owner.served_bytes));
    }
    assert_eq!(counts[14], (15, counts[0].1));
    assert!(counts[15].1 > counts[0].1 + (128 << 10), "{counts:?}");
    assert_eq!(counts[17], counts[15]);
}

#[tokio::test(start_paused = true)]
async fn fetch_that_the_owner_declines_loads_its_chunks() {
    let config = SearcherConfig { min_owner_fetch_bytes: 1, ..SearcherConfig::default() };
    let (mut cluster, index) = (TestCluster::start(1, config).await, create_index(1, &[1]));
    cluster.add_segment(&index, 1, 25_000, Residence::StoreOnly).await;
    for _ in 0..2 {
        cluster.assert_search(&[&index]).await;
        assert_eq!(cluster.owner.lock().row_request_count, 1);
    }
}

#[tokio::test(start_paused = true)]
async fn fetch_that_the_owner_never_answers_loads_its_chunks() {
    let config = SearcherConfig { min_owner_fetch_bytes: 1, ..SearcherConfig::default() };
    let (mut cluster, index) = (TestCluster::start(1, config).await, create_index(1, &[1]));
    cluster.add_segment(&index, 1, 25_000, Residence::OwnerAndStore).await;
    cluster.owner.lock().ignores_row_requests = true;
    let (_, duration) = cluster.measure(cluster.assert_search(&[&index])).await;
    assert_eq!(cluster.owner.lock().row_request_count, 1);
    assert!((500..1_000).contains(&duration.as_millis()), "{duration:?}");
}
