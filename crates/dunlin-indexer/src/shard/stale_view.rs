//! Views that an owner serves without its ownership lease, to searches that allow stale results.
//!
//! Invariant: such a view holds exactly the operations up to a durable sequence number, which every successor has too.
//! So it may be cached, and its sequence number may enter a session token.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{Result, SequenceNumber, format_error};
use dunlin_protocol::{ShardView, ShardViewRequest};

use super::Shard;
use crate::node::create_not_owner_error;

/// Until then a request waits for a probe, so that a few stalled ones make no answer stale.
const MIN_STALE_AGE: Duration = Duration::from_secs(3);

impl Shard {
    /// The time since the start of the last probe that ruled out a successor. `None` below `MIN_STALE_AGE`.
    pub(crate) fn get_unconfirmed_age(&self) -> Option<Duration> {
        Some(self.node.get_time() - self.log.get_last_confirmation_time()).filter(|age| *age >= MIN_STALE_AGE)
    }

    pub(super) async fn wait_until_stale(&self) {
        while self.get_unconfirmed_age().is_none() {
            self.node.environment.sleep_until(self.log.get_last_confirmation_time() + MIN_STALE_AGE).await;
        }
    }

    pub(super) async fn reveal_stale_sequence(&self, minimum_sequence: SequenceNumber) -> Result<()> {
        if minimum_sequence > self.get_durable_sequence() {
            return Err(format_error!(
                Unavailable,
                "the owner of shard {} cannot reach the object store, and lacks sequence number {minimum_sequence}",
                self.id
            ));
        }
        self.wait_until_visible(minimum_sequence).await
    }

    /// The view at the visible sequence number, which is at least `request.minimum_sequence`.
    pub(super) async fn get_stale_view(self: &Arc<Self>, request: &ShardViewRequest) -> Result<ShardView> {
        self.reveal_stale_sequence(request.minimum_sequence).await?;
        self.views.lock().record_searches(&request.indexes, self.node.get_time());
        loop {
            let confirmation_time = self.log.get_last_confirmation_time();
            let (result, complete_time) = {
                let views = self.views.lock();
                (views.create_view(&request.indexes), views.complete_time)
            };
            // A release advances past the durable sequence number, after it has stopped serving.
            if !self.is_serving() {
                return Err(create_not_owner_error(self.id));
            }
            match result {
                Ok(view) => {
                    let stale_age = Some(self.node.get_time() - confirmation_time.min(complete_time));
                    return Ok(ShardView { stale_age, ..view });
                }
                Err(unrefreshed_indexes) => {
                    self.seed_for_view(&unrefreshed_indexes).await?;
                    self.refresh_for_request(unrefreshed_indexes).await?;
                }
            }
        }
    }
}
