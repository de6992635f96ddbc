//! Chooses one of an index's shards for documents with generated ids.

use std::time::Duration;

use dunlin_cluster::{ClusterState, Zone};
use dunlin_core::{HashMap, HashSet, MonotonicTime, ShardId};
use parking_lot::Mutex;

/// From this CPU load on, an indexer's requests queue noticeably.
const BUSY_LOAD_PERCENT: u8 = 70;
/// The accuracy of a reported load.
const MIN_LOAD_DIFFERENCE_PERCENT: u8 = 15;

/// A shard is avoided for `AVOIDANCE_PERIOD` after a batch took longer than this, or failed.
const SLOW_BATCH_DURATION: Duration = Duration::from_millis(600);
/// About the time that the coordinator takes to eject a slow owner.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(5);

/// Until when this node avoids each shard.
#[derive(Default)]
pub(crate) struct SlowShards(Mutex<HashMap<ShardId, MonotonicTime>>);

impl SlowShards {
    /// `duration` is `None` for a batch that failed.
    pub fn record_batch(&self, shard: ShardId, duration: Option<Duration>, now: MonotonicTime) {
        if duration.is_none_or(|duration| duration > SLOW_BATCH_DURATION) {
            self.0.lock().insert(shard, now + AVOIDANCE_PERIOD);
        }
    }

    pub fn list_shards(&self, now: MonotonicTime) -> HashSet<ShardId> {
        let mut end_times = self.0.lock();
        end_times.retain(|_, end_time| *end_time > now);
        end_times.keys().copied().collect()
    }
}

/// Leaves out `slow_shards` if they are at most half of `shards`. Otherwise the rest would be overloaded.
pub(crate) fn choose_shard(
    shards: &[ShardId],
    slow_shards: &HashSet<ShardId>,
    random_number: u64,
    cluster: &ClusterState,
    local_zone: Option<&Zone>,
) -> Option<ShardId> {
    let slow_count = shards.iter().filter(|shard| slow_shards.contains(shard)).count();
    if slow_count == 0 || 2 * slow_count > shards.len() {
        return draw_shard(shards, random_number, cluster, local_zone);
    }
    let other_shards: Vec<_> = shards.iter().copied().filter(|shard| !slow_shards.contains(shard)).collect();
    draw_shard(&other_shards, random_number, cluster, local_zone)
}

/// A random shard whose owner is in `local_zone`. A zone with less than its share of `shards` keeps only that fraction of
/// its writes, and returns `None` for the rest.
fn draw_local_shard(
    shards: &[ShardId],
    draw: u32,
    cluster: &ClusterState,
    local_zone: &Zone,
) -> Option<ShardId> {
    let (mut zones, mut local_shards) = (Vec::new(), Vec::new());
    for (shard, owner) in shards.iter().filter_map(|shard| Some((*shard, cluster.get_shard_owner(*shard)?))) {
        zones.extend((!zones.contains(&&owner.zone)).then_some(&owner.zone));
        local_shards.extend((owner.zone == *local_zone).then_some(shard));
    }
    let is_kept = zones.len() > 1 && (draw >> 16) as usize % shards.len() < local_shards.len() * zones.len();
    is_kept.then(|| local_shards[draw as usize % local_shards.len()])
}

/// A random shard, preferably in `local_zone`, or a second random one if the first one's owner is busy and the second one's has less load.
/// That relieves an indexer without a shard move, and at most doubles another shard's share.
fn draw_shard(
    shards: &[ShardId],
    random_number: u64,
    cluster: &ClusterState,
    local_zone: Option<&Zone>,
) -> Option<ShardId> {
    if shards.len() <= 1 {
        return shards.first().copied();
    }
    let [first, second] =
        [random_number as u32, (random_number >> 32) as u32].map(|draw| shards[draw as usize % shards.len()]);
    let first = local_zone
        .and_then(|zone| draw_local_shard(shards, random_number as u32, cluster, zone))
        .unwrap_or(first);
    let get_load_percent = |shard| cluster.get_shard_owner(shard).map(|owner| owner.load_percent);
    let prefers_second =
        get_load_percent(first).zip(get_load_percent(second)).is_some_and(|(first, second)| {
            first >= BUSY_LOAD_PERCENT && first.saturating_sub(second) >= MIN_LOAD_DIFFERENCE_PERCENT
        });
    Some(if prefers_second { second } else { first })
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use dunlin_cluster::{Address, Member, Role};
    use dunlin_core::NodeId;

    use super::*;

    #[test]
    fn avoids_slow_minority_of_shards_for_a_period() {
        let (slow_shards, now) = (SlowShards::default(), MonotonicTime::default());
        let list_choices = |time| {
            let (shards, slow_shards) = ([0, 1, 2].map(ShardId), slow_shards.list_shards(time));
            [0, 1, 2].map(|draw| {
                choose_shard(&shards, &slow_shards, draw, &ClusterState::default(), None).unwrap().0
            })
        };
        slow_shards.record_batch(ShardId(0), Some(Duration::from_secs(1)), now);
        slow_shards.record_batch(ShardId(1), Some(Duration::from_millis(300)), now);
        assert_eq!(list_choices(now), [1, 2, 1]);
        assert_eq!(list_choices(now + AVOIDANCE_PERIOD), [0, 1, 2]);
        [0, 1].into_iter().for_each(|shard| slow_shards.record_batch(ShardId(shard), None, now));
        assert_eq!(list_choices(now), [0, 1, 2]);
    }

    #[tokio::test]
    async fn prefers_local_zone_within_its_share_and_capacity() {
        let environment = dunlin_core::Environment::create_seeded(1);
        for (zone_names, local_load_percent, expected_percents) in
            [("abc", 10, 100..=100), ("abbbcc", 10, 53..=63), ("abc", 90, 28..=38), ("bc", 10, 0..=0)]
        {
            let (mut cluster, local_zone) = (ClusterState::default(), Zone::new("a"));
            for (id, name) in (0..).map(NodeId).zip(zone_names.chars()) {
                let (zone, load_percent) =
                    (Zone::new(&name.to_string()), if name == 'a' { local_load_percent } else { 10 });
                let member =
                    Member { zone, load_percent, ..Member::new(id, Role::Indexer, Address::new("indexer")) };
                cluster.members.insert(id, Arc::new(member));
                cluster.shard_owners.push(Some(id));
            }
            let shards: Vec<_> = (0..zone_names.len() as u16).map(ShardId).collect();
            let is_draw_local = |_: &u32| {
                let shard =
                    draw_shard(&shards, environment.generate_random_u64(), &cluster, Some(&local_zone));
                cluster.get_shard_owner(shard.unwrap()).unwrap().zone == local_zone
            };
            let local_percent = (0..10_000).filter(is_draw_local).count() / 100;
            assert!(expected_percents.contains(&local_percent), "{zone_names}: {local_percent}");
        }
    }

    #[test]
    fn avoids_only_busy_owner_with_less_loaded_alternative() {
        for (load_percents, expected_counts) in
            [([60, 10, 10], [3, 3, 3]), ([90, 80, 80], [3, 3, 3]), ([90, 40, 40], [1, 4, 4])]
        {
            let mut cluster = ClusterState::default();
            for (id, load_percent) in (0..).map(NodeId).zip(load_percents) {
                let member =
                    Member { load_percent, ..Member::new(id, Role::Indexer, Address::new("indexer")) };
                cluster.members.insert(id, Arc::new(member));
                cluster.shard_owners.push(Some(id));
            }
            let mut counts = [0; 3];
            for draw in 0..9 {
                let shard =
                    draw_shard(&[0, 1, 2].map(ShardId), (draw / 3) << 32 | (draw % 3), &cluster, None);
                counts[usize::from(shard.unwrap().0)] += 1;
            }
            assert_eq!(counts, expected_counts);
        }
    }
}
