//! Measures for how long each object is garbage. An idle cluster keeps creating some, through merges and rewrites of bundles.

use std::collections::BTreeMap;
use std::time::Duration;

use dunlin_catalog::AutoCreate;
use dunlin_core::{Result, format_error};
use dunlin_protocol::WriteCondition;
use dunlin_router::{BulkWrite, ItemAction, TargetName, WriteItem};

use super::{Client, ERASURE_TIMEOUT};
use crate::check::BucketObserver;

const INDEX_COUNT: usize = 12;
const OBSERVATION_INTERVAL: Duration = Duration::from_secs(10);
const LOAD_ROUND_COUNT: usize = 24;
/// It includes the rewrite of every bundle that holds a dropped segment.
const IDLE_DURATION: Duration = Duration::from_secs(150 * 60);

impl Client {
    /// The last two indexes are new in each `round`, so their segments outlive the others in their bundle.
    async fn write_mixed_bulk(&self, round: usize) -> Result<()> {
        let executor = &self.cluster.executor;
        let create_target = |number| TargetName {
            name: format!("logs-{number}-{}", if number + 2 < INDEX_COUNT { 0 } else { round }),
            auto_create: AutoCreate::Index,
        };
        let create_item = |_| WriteItem {
            target: executor.draw_index(0..INDEX_COUNT),
            action: ItemAction::Index,
            condition: WriteCondition::None,
            id: executor.draw_bool(0.3).then(|| executor.draw_index(0..50).to_string()),
            source: r#"{"message":"a line"}"#.into(),
        };
        let (targets, items) =
            ((0..INDEX_COUNT).map(create_target).collect(), (0..40).map(create_item).collect());
        self.send_bulk(BulkWrite { targets, items, ..BulkWrite::default() }).await
    }

    pub(super) async fn check_garbage_ages(&self) -> Result<()> {
        let (cluster, executor) = (&self.cluster, &self.cluster.executor);
        for round in 0..LOAD_ROUND_COUNT {
            self.write_mixed_bulk(round).await?;
            executor.sleep(executor.draw_duration(0.0..10.0)).await;
            if round == LOAD_ROUND_COUNT - 3 {
                let indexer = self.get_indexer().process;
                cluster.kill_node(&indexer);
                cluster.start_node(indexer.machine);
                self.wait_until_ready().await?;
            }
        }
        let (mut observer, start_time) = (BucketObserver::new(cluster), executor.get_time());
        let mut garbage_times = BTreeMap::new();
        while executor.get_time() < start_time + IDLE_DURATION {
            let (keys, now) = (observer.list_garbage(), executor.get_time());
            tracing::info!(idle_seconds = (now - start_time).as_secs(), count = keys.len(), "garbage");
            garbage_times.retain(|key, _| keys.contains(key));
            for key in keys {
                let age = now - *garbage_times.entry(key.clone()).or_insert(now);
                if age > ERASURE_TIMEOUT {
                    return Err(format_error!(Internal, "{key} has been garbage for {age:.0?} at {now:.0?}"));
                }
            }
            executor.sleep(OBSERVATION_INTERVAL).await;
        }
        Ok(())
    }
}
