//! Deletes the writer's own committed slots, under rule 4 of the crate.

use std::time::Duration;

use dunlin_core::Result;
use dunlin_store::layout;
use futures::future::join_all;

use crate::fencing::{delete_slots, list_stripe};
use crate::writer::Stream;

/// Between passes. It exceeds the timeout of a small upload, so the last pass also finds uploads that landed late.
const PASS_INTERVAL: Duration = Duration::from_secs(12);
/// Each deleted slot is listed by this many further passes, since a versioned bucket is slow to list past delete
/// markers. An upload that lands later still is deleted after a full listing.
const RELISTING_PASS_COUNT: usize = 10;
const FULL_LISTING_INTERVAL: Duration = Duration::from_secs(150);

pub(crate) async fn run_truncation(stream: &Stream) {
    futures::join!(run_signalled_passes(stream), run_full_passes(stream));
}

async fn run_full_passes(stream: &Stream) {
    loop {
        stream.environment.sleep(FULL_LISTING_INTERVAL).await;
        let truncated_slot = stream.state.lock().truncated_slot;
        if truncated_slot > 0
            && let Err(error) = delete_below(stream, 0, truncated_slot).await
        {
            tracing::info!(stream = %stream.id, %error, "cannot delete late uploads of the log");
        }
    }
}

async fn run_signalled_passes(stream: &Stream) {
    // The truncated slots of the last passes, oldest first.
    let mut earlier_slots = [0; RELISTING_PASS_COUNT + 1];
    loop {
        stream.truncation_signal.notified().await;
        let mut previous_slot = None;
        loop {
            let truncated_slot = stream.state.lock().truncated_slot;
            let result = delete_below(stream, earlier_slots[0], truncated_slot).await;
            if result.is_ok() {
                earlier_slots[0] = truncated_slot;
                earlier_slots.rotate_left(1);
            }
            match result {
                Ok(()) if previous_slot == Some(truncated_slot) => break,
                Ok(()) => previous_slot = Some(truncated_slot),
                Err(error) => tracing::info!(stream = %stream.id, %error, "cannot truncate the log"),
            }
            stream.environment.sleep(PASS_INTERVAL).await;
        }
    }
}

/// `confirmed_slot` was confirmed before this call, and is kept.
async fn delete_below(stream: &Stream, first_slot: u64, confirmed_slot: u64) -> Result<()> {
    stream.confirm_ownership(stream.environment.get_monotonic_time()).await?;
    let truncate_stripe = |stripe| async move {
        let slots = list_stripe(&stream.store, stream.id, stripe, first_slot).await?.data.into_keys();
        delete_slots(&stream.store, stream.id, slots.filter(|&slot| slot < confirmed_slot)).await
    };
    join_all(layout::list_stripes(stream.id).map(truncate_stripe)).await.into_iter().collect()
}
