use dunlin_cluster::{CellId, Role};
use dunlin_core::{ChunkRange, HashMap, TimeRange};

use super::*;
use crate::routing::{LoadEstimator, ReplicaPreference, SearchCost, Spread, rank_roots};

const SECOND: Timestamp = 1_000_000_000;
const SURGE_TIME: Timestamp = 1_000 * SECOND;
const KEY_COUNT: u64 = 20_000;

/// `old_count` warm searchers, and `new_count` that joined at `SURGE_TIME`, in cells of 32.
fn build_topology(old_count: u64, new_count: u64, wall_time: Timestamp) -> Topology {
    let mut state = ClusterState::default();
    for number in 0..old_count + new_count {
        let member = Member {
            cell: Some(CellId((number / 32) as u32)),
            join_number: number,
            join_time: if number < old_count { 0 } else { SURGE_TIME },
            ..Member::new(NodeId(number), Role::Searcher, "unused".into())
        };
        state.members.insert(member.id, Arc::new(member));
    }
    state.rebuild_cells();
    let local_node = NodeId(old_count + new_count - 1);
    Topology::build(
        &state,
        &SearcherConfig::default(),
        local_node,
        wall_time,
        MonotonicTime::default(),
        &HashMap::default(),
    )
}

fn list_homes(layout: &Layout) -> Vec<u64> {
    let find_home = |key| layout.rank_cells(key)[0].find_home(key).id.0;
    (0..KEY_COUNT).map(|index| find_home(hash_index(IndexUuid(index)))).collect()
}

#[test]
fn new_searchers_take_keys_gradually_and_old_ones_exchange_none() {
    for (old_count, new_count) in [(3, 19), (192, 1_308)] {
        let before = list_homes(&build_topology(old_count, 0, SURGE_TIME).current);
        let mut shares = Vec::new();
        for elapsed in [0, 4 * SECOND, 15 * SECOND] {
            let topology = build_topology(old_count, new_count, SURGE_TIME + elapsed);
            let homes = list_homes(&topology.current);
            assert!(homes.iter().zip(&before).all(|(home, old_home)| home == old_home || *home >= old_count));
            shares.push(homes.iter().filter(|home| **home >= old_count).count() as f64 / KEY_COUNT as f64);
        }
        let full_share = new_count as f64 / (old_count + new_count) as f64;
        assert!(shares[0] < 0.01 && (0.1..0.5).contains(&shares[1]), "{shares:?}");
        assert!((shares[2] - full_share).abs() < 0.02, "{shares:?}");
    }
}

#[test]
fn searches_spread_evenly_over_exactly_the_roots_of_a_spread() {
    let topology = build_topology(96, 0, SURGE_TIME);
    for (cell_count, roots_per_cell) in [(1, 1), (1, 5), (1, 32), (3, 4)] {
        let (spread, root_count) =
            (Spread { cell_count, roots_per_cell }, u64::from(cell_count * roots_per_cell));
        let mut counts = HashMap::<NodeId, u64>::default();
        for number in 0..KEY_COUNT {
            let preference = ReplicaPreference {
                local_node: None,
                search_hash: mix_hashes(number, 1),
                random: mix_hashes(number, 2),
            };
            *counts.entry(rank_roots(&topology.current, 7, spread, &preference)[0].id).or_default() += 1;
        }
        assert_eq!(counts.len() as u64, root_count);
        assert!(counts.values().all(|count| *count < KEY_COUNT * 13 / 10 / root_count));
    }
}

#[test]
fn roots_cells_and_replicas_follow_the_load() {
    let (topology, estimator) = (build_topology(1_500, 0, SURGE_TIME), LoadEstimator::new(1));
    let (mut spread, mut now) = (Spread::SINGLE_ROOT, MonotonicTime::default());
    // Each root sees its share of `rate` searches a second, of 10 M rows and 1 ms on the root each.
    let mut offer_load = |rate: u32, seconds: u64, leaf_millis: u64, loaded_bytes: u64| {
        let end_time = now + Duration::from_secs(seconds);
        let cost = SearchCost {
            root_cpu_time: Duration::from_micros(850),
            leaf_cpu_time: Duration::from_millis(leaf_millis),
            recent_size: Some([10_000_000, 100]),
            loaded_bytes,
            ..SearchCost::default()
        };
        while now < end_time {
            now = now + Duration::from_secs((spread.cell_count * spread.roots_per_cell).into()) / rate;
            estimator.record_arrival(7, spread, now, &topology.current);
            spread = estimator.record_cost(7, cost, now, &topology.current);
        }
        (spread.cell_count, spread.roots_per_cell, estimator.count_replicas(7, [1_000_000, 10], now))
    };
    assert_eq!(offer_load(5, 20, 9, 0), (1, 1, 1));
    // Loading 100 KB costs as much as a search, so no root can get a ratio of 4, and each gets the largest share.
    assert!(matches!(offer_load(1_000, 6, 0, 100_000), (1, 4..=7, 2)));
    assert!(matches!(offer_load(1_000, 120, 0, 0), (1, 20..=22, 2)));
    // The work of leaves adds cells and replicas, but no roots.
    assert!(matches!(offer_load(1_000, 20, 9, 0), (8, 3, 2)));
    assert!(matches!(offer_load(20_000, 20, 9, 0), (47, 8..=10, 4)));
    assert_eq!(offer_load(5, 200, 9, 0), (1, 1, 1));
}

#[test]
fn root_redirects_within_a_moment_of_a_rise_although_no_search_finishes() {
    let (topology, estimator) = (build_topology(150, 0, SURGE_TIME), LoadEstimator::new(1));
    let get_time = |millis| MonotonicTime::default() + Duration::from_millis(millis);
    let record_arrival =
        |millis| estimator.record_arrival(7, Spread::SINGLE_ROOT, get_time(millis), &topology.current);
    let cost = SearchCost { root_cpu_time: Duration::from_millis(1), ..SearchCost::default() };
    for millis in (0..10_000).step_by(100) {
        assert_eq!(record_arrival(millis), None);
        estimator.record_cost(7, cost, get_time(millis), &topology.current);
    }
    assert!((10_000..10_200).step_by(2).any(|millis| record_arrival(millis).is_some()));
}

#[test]
fn adjacent_segments_share_a_partition_of_bounded_size() {
    let mut row_counts = HashMap::<u64, u64>::default();
    for number in 0..1_000 {
        let summary = SegmentSummary {
            id: SegmentId { number: number as u64, ..SegmentId::default() },
            row_count: 100_000,
            byte_count: 0,
            time_range: TimeRange { start: number * 10 * SECOND, end: (number + 1) * 10 * SECOND - 1 },
            min_sequence: Default::default(),
            max_sequence: Default::default(),
            footer: ChunkRange { offset: 0, length: 0 },
            client_id_count: 0,
            filter_chunk_length: 0,
            filter_chunk_count: 0,
        };
        *row_counts.entry(hash_partition(IndexUuid(7), &summary, 1_000_000)).or_default() += 100_000;
    }
    assert!((50..=100).contains(&row_counts.len()), "{}", row_counts.len());
    assert!(row_counts.values().all(|count| *count <= 2_000_000));
}
