//! The planner in a seeded model of a surge: Zipf loads with noise, scale-out, a change of the hot indexes, and scale-in.
//! It counts the bytes that each phase copies.

use std::ops::Range;

use dunlin_core::HashMap;

use super::*;
use crate::Address;

const PHASES: [(&str, Range<u32>); 6] = [
    ("normal", 0..60),
    ("ramp", 60..210),
    ("plateau", 210..270),
    ("hot change", 270..320),
    ("late plateau", 320..360),
    ("scale-in", 360..420),
];
const SEARCHED_BYTES_PER_ROW: f32 = 58.0;
const BYTES_PER_ROW: f32 = 87.0;
const LOADED_BYTES_PER_SECOND: f32 = 60e6;

#[derive(Default)]
struct ModelUnit {
    /// The ranks of its indexes, each with the share of its searches that call the unit.
    rank_shares: Vec<(usize, f32)>,
    searched_bytes: f32,
    bytes: f32,
    request_seconds: f32,
}

#[derive(Clone, Copy, Debug, Default)]
struct PhaseCounts {
    /// Of the replicas that started to load on a searcher that was not in their unit's list.
    copied_gigabytes: f32,
    copy_count: usize,
    changed_entry_count: usize,
    /// The mean over time of the busiest searcher's load, without noise.
    max_busy_cores: f32,
    /// The mean share of the load that the first searchers have.
    first_searcher_share: f32,
}

struct Random(u64);

impl Random {
    /// From 0 to 1.
    fn generate_fraction(&mut self) -> f32 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        ((self.0 >> 40) as f32 + 0.5) / (1 << 24) as f32
    }

    fn generate_normal(&mut self) -> f32 {
        (-2.0 * self.generate_fraction().ln()).sqrt()
            * (std::f32::consts::TAU * self.generate_fraction()).cos()
    }

    /// Approximates a Poisson distribution.
    fn generate_count(&mut self, mean: f32) -> f32 {
        (mean + mean.sqrt().min(mean) * self.generate_normal() + self.generate_fraction()).floor().max(0.0)
    }
}

/// `scale` times 4,000 indexes with 720 M rows.
fn create_units(scale: usize, weights: &[f32]) -> BTreeMap<UnitKey, ModelUnit> {
    let mut units = BTreeMap::<UnitKey, ModelUnit>::new();
    let mut add_rows =
        |hash: usize, is_shard_unit, rank, row_count: f32, search_share, bytes_per_row: f32| {
            let key = UnitKey::new((hash as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15), is_shard_unit);
            let unit = units.entry(key).or_default();
            unit.rank_shares.push((rank, search_share));
            unit.searched_bytes += row_count * SEARCHED_BYTES_PER_ROW;
            unit.bytes += row_count * bytes_per_row;
            unit.request_seconds = if is_shard_unit { 0.005 } else { 0.003 };
        };
    for (rank, weight) in weights.iter().enumerate() {
        let row_count = weight * 720e6 * scale as f32;
        if row_count < 300_000.0 {
            add_rows(10_000 + rank % (80 * scale), false, rank, row_count, 1.0, BYTES_PER_ROW);
            continue;
        }
        add_rows(rank, true, rank, row_count.min(1e6), 1.0, SEARCHED_BYTES_PER_ROW);
        let home_count = (row_count / 1.5e6).ceil() as usize;
        for number in 0..home_count {
            let search_share =
                [1.0, 0.6, 0.3, 0.3][number * 4 / home_count] * (8.0 / home_count as f32).min(1.0);
            let slot = (rank * 7_919 + number * 31) % 2_048;
            add_rows(slot, false, rank, row_count / home_count as f32, search_share, BYTES_PER_ROW);
        }
    }
    // The partitions of wide searches, which are 0.5% of all.
    for number in 0..48 {
        let rank_shares = (0..weights.len().min(400)).map(|rank| (rank, 0.005 / scale as f32)).collect();
        let unit = ModelUnit { rank_shares, searched_bytes: 250e6, bytes: 300e6, request_seconds: 0.01 };
        units.insert(UnitKey::new((20_000u64 + number).wrapping_mul(0x9e37_79b9_7f4a_7c15), false), unit);
    }
    units
}

/// Runs the timeline on `scale` times 20 to 150 searchers. Returns the counts of `PHASES`, and the searched gigabytes.
fn run_surge(scale: usize, seed: u64) -> ([PhaseCounts; 6], f32) {
    let weight_sum: f32 = (1..=4_000 * scale).map(|rank| 1.0 / rank as f32).sum();
    let weights: Vec<_> = (1..=4_000 * scale).map(|rank| 1.0 / rank as f32 / weight_sum).collect();
    let (units, mut random) = (create_units(scale, &weights), Random(seed));
    let (first_count, searcher_count) = (20 * scale as u64, 150 * scale as u64);
    let (mut planner, mut table, mut members) =
        (ReplicaPlanner::default(), Arc::<AssignmentTable>::default(), BTreeMap::new());
    let (mut counts, mut load_end_times) =
        ([PhaseCounts::default(); 6], BTreeMap::<(UnitKey, NodeId), f32>::new());
    let mut cost_noise = HashMap::<(UnitKey, NodeId), f32>::default();
    let mut steal_noise = vec![0.0; searcher_count as usize];
    for second in 0..420 {
        for id in (0..searcher_count).map(NodeId) {
            let is_first = id.0 < first_count;
            let drain_second =
                408 - (id.0.saturating_sub(first_count) * 48 / (searcher_count - first_count)) as u32;
            if second == if is_first { 0 } else { 60 } {
                let member = Member::new(id, Role::Searcher, Address::new("searcher"));
                let join_time = i64::from(second) * 1_000_000_000;
                members.insert(id, Arc::new(Member { join_number: id.0, join_time, ..member }));
            } else if !is_first && second == drain_second {
                Arc::make_mut(members.get_mut(&id).unwrap()).status = MemberStatus::Draining;
            } else if !is_first && second == drain_second + 5 {
                members.remove(&id);
            }
        }
        let surge_level =
            ((second as f32 - 60.0) / 120.0).min((408.0 - second as f32) / 48.0).clamp(0.0, 1.0);
        let (normal_rate, added_rate) = (400.0 * scale as f32, 2_600.0 * scale as f32 * surge_level);
        let hot_ranks = if second < 270 { [2, 9, 29, 99, 299] } else { [3, 10, 30, 100, 300] };
        let compute_rate = |&(rank, share): &(usize, f32)| {
            let hot_rate = if hot_ranks.contains(&rank) { 0.16 * added_rate } else { 0.0 };
            share * (weights[rank] * (normal_rate + 0.2 * added_rate) + hot_rate)
        };
        let create_report =
            |id: &NodeId| (*id, ReplicaReport { cache_bytes: 2_761_000_000, ..Default::default() });
        let mut reports: BTreeMap<_, _> = members.keys().map(create_report).collect();
        let mut busy_cores = vec![0.0; searcher_count as usize];
        // A host that takes a searcher's CPU raises the elapsed time of its requests, for tens of seconds.
        steal_noise.iter_mut().for_each(|noise| *noise = 0.97 * *noise + 0.24 * random.generate_normal());
        for (key, unit) in &units {
            let default_replica = [Replica { node: NodeId((key.0 >> 20) % first_count), state: Serving }];
            let replicas = table.units.get(key).map_or(&default_replica[..], |replicas| replicas);
            let serving_count = replicas.iter().filter(|replica| replica.state.is_serving()).count();
            let rate = unit.rank_shares.iter().map(compute_rate).sum::<f32>() / serving_count as f32;
            for Replica { node, state } in replicas {
                let Some(report) = reports.get_mut(node) else { continue };
                if state.is_serving() {
                    let requests_per_second = random.generate_count(rate);
                    // A meter's mean cost changes with each request, and a new replica reports only what it has read.
                    let (noise, retained_share) =
                        (cost_noise.entry((*key, *node)).or_insert(0.0), 64.0 / (64.0 + requests_per_second));
                    *noise = *noise * retained_share
                        + (1.0 - retained_share.powi(2)).sqrt() * random.generate_normal();
                    let age =
                        load_end_times.get(&(*key, *node)).map_or(f32::MAX, |time| second as f32 - time);
                    let reported_share = (0.3 + age / 60.0).clamp(0.3, 1.0);
                    let load = UnitLoad {
                        requests_per_second,
                        busy_cores: requests_per_second
                            * unit.request_seconds
                            * (0.35 * *noise + 0.4 * f32::max(steal_noise[node.0 as usize], 0.0)).exp(),
                        working_set_bytes: (unit.bytes * reported_share) as u64,
                        searched_bytes: (unit.searched_bytes * reported_share) as u64,
                    };
                    report.loads.push((*key, load));
                    busy_cores[node.0 as usize] += rate * unit.request_seconds;
                } else if *state == Loading && load_end_times[&(*key, *node)] <= second as f32 {
                    report.loaded_units.push(*key);
                }
            }
        }
        let (now, old_table) =
            (MonotonicTime::default() + Duration::from_secs(1 + u64::from(second)), table.clone());
        for (node, report) in &mut reports {
            report.busy_cores = 0.12
                + busy_cores[node.0 as usize] * (1.0 + 0.15 * random.generate_normal())
                + 0.04 * random.generate_normal();
        }
        reports.into_iter().for_each(|(node, report)| planner.record_report(node, report, now));
        planner.update_table(&mut table, &members, &[], now);
        let phase_index = PHASES.iter().position(|(_, seconds)| seconds.contains(&second)).unwrap();
        let (counts, duration) = (&mut counts[phase_index], PHASES[phase_index].1.len() as f32);
        for (key, replicas) in &table.units {
            let Some(old_replicas) = old_table.units.get(key).filter(|old| *old != replicas) else {
                continue;
            };
            counts.changed_entry_count += 1;
            for Replica { node, .. } in replicas.iter() {
                if old_replicas.iter().all(|old| old.node != *node) {
                    let byte_count = units[key].searched_bytes;
                    load_end_times
                        .insert((*key, *node), second as f32 + byte_count / LOADED_BYTES_PER_SECOND);
                    counts.copied_gigabytes += byte_count / 1e9;
                    counts.copy_count += 1;
                }
            }
        }
        // A first replica has no load of its own.
        for (key, replicas) in table.units.iter().filter(|(key, _)| !old_table.units.contains_key(key)) {
            load_end_times.extend(replicas.iter().map(|replica| ((*key, replica.node), 0.0)));
        }
        counts.max_busy_cores += busy_cores.iter().copied().fold(0.0, f32::max) / duration;
        counts.first_searcher_share += busy_cores[..first_count as usize].iter().sum::<f32>()
            / busy_cores.iter().sum::<f32>()
            / duration;
    }
    let replica_count: usize = table.units.values().map(|replicas| replicas.len()).sum();
    println!("scale {scale}, seed {seed}: {} units, {replica_count} replicas at the end", table.units.len());
    PHASES.iter().zip(&counts).for_each(|((name, _), counts)| println!("{name}: {counts:.2?}"));
    (counts, units.values().map(|unit| unit.searched_bytes / 1e9).sum())
}

fn check_surge(scale: usize, seed: u64) {
    let (phases, searched_gigabytes) = run_surge(scale, seed);
    println!("{searched_gigabytes} GB are searched");
    for (counts, max_share) in phases.iter().zip([0.02, 1.4, 0.09, 0.6, 0.06, 0.15]) {
        assert!(counts.copied_gigabytes <= max_share * searched_gigabytes, "{counts:?}");
    }
    let [_, _, plateau, _, late_plateau, _] = phases;
    for counts in [plateau, late_plateau] {
        assert!(counts.max_busy_cores <= 0.5 && counts.first_searcher_share <= 0.3, "{counts:?}");
    }
}

#[test]
fn steady_tier_and_scale_in_copy_little_with_150_searchers() {
    (0..2).for_each(|seed| check_surge(1, seed));
}

#[test]
#[ignore = "takes 10 s in a release build"]
fn steady_tier_and_scale_in_copy_little_with_1500_searchers() {
    check_surge(10, 2);
}
