//! Enforces quotas while the ledger cannot be read or written, with a table that includes the unstored counts.
//!
//! Invariant: it makes no store request, and seals no batch.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{MonotonicTime, Result};
use parking_lot::Mutex;

use crate::ledger::Ledger;
use crate::messages::{KeyAmounts, PullKind};
use crate::size_meter::SizeMeter;
use crate::tree::TreeNode;

const PREVIEW_INTERVAL: Duration = Duration::from_secs(2);
/// Above the interval of collections, so that a healthy cluster has no previews.
const MAX_LEDGER_AGE: Duration = Duration::from_secs(7);

/// What the collector's rounds and its previews share.
pub(crate) struct PreviewState {
    /// The latest that this node has read or written.
    pub ledger: Arc<Ledger>,
    /// When `ledger` last received the newest counts of every node that answered.
    pub update_time: MonotonicTime,
    pub provisional_amounts: Arc<KeyAmounts>,
}

pub(crate) async fn run_previews(node: &TreeNode, state: &Mutex<PreviewState>, mut size_meter: SizeMeter) {
    let mut rotation = 0;
    loop {
        node.membership.wait_until(|cluster| node.is_collector(cluster)).await;
        node.environment.sleep(PREVIEW_INTERVAL).await;
        let ledger_age = node.environment.get_monotonic_time() - state.lock().update_time;
        if ledger_age < MAX_LEDGER_AGE || !node.is_collector(&node.membership.get_state()) {
            state.lock().provisional_amounts = Arc::default();
        } else if let Ok(amounts) = compute_amounts(node, state, &mut size_meter, &mut rotation).await {
            state.lock().provisional_amounts = Arc::new(amounts);
        }
    }
}

/// Its pull also publishes the previous result.
async fn compute_amounts(
    node: &TreeNode,
    state: &Mutex<PreviewState>,
    size_meter: &mut SizeMeter,
    rotation: &mut usize,
) -> Result<KeyAmounts> {
    let (ledger, previous_amounts) = {
        let state = state.lock();
        (state.ledger.clone(), state.provisional_amounts.clone())
    };
    let cluster = node.membership.get_state();
    let (_, sum) =
        node.pull_from_members(&cluster, &ledger, previous_amounts, PullKind::Preview, rotation).await?;
    let (sizes, today) =
        (size_meter.measure_sizes(&ledger, &sum, std::future::pending()).await, node.get_today());
    node.run_sized_job(ledger.keys.len(), move || Ok(ledger.preview_amounts(&sum, sizes, today))).await
}
