//! Finds the replica whose cached views meet a session that has read stale views. The others would omit those shards.

use std::time::Duration;

use dunlin_core::{Environment, format_error};
use dunlin_views::Resolved;
use futures::StreamExt;
use futures::stream::FuturesUnordered;

use crate::messages::RootResponse;
use crate::peers::AttemptError;

/// A root that has such views waits 100 ms for a silent owner.
const CALL_INTERVAL: Duration = Duration::from_millis(150);

type RootResult = Result<Resolved<RootResponse>, AttemptError>;

/// Starts `calls` at intervals. Returns the first response that omits no shard, or else the one that omits the fewest.
pub(super) async fn select_complete_response(
    environment: &Environment,
    calls: Vec<impl Future<Output = RootResult>>,
) -> RootResult {
    let count_omissions = |result: &RootResult| match result {
        Ok(Resolved::Current(RootResponse { response })) => {
            response.failures.iter().filter(|failure| failure.stale_age.is_none()).count()
        }
        Ok(Resolved::Stale(_)) => 0,
        Err(_) => usize::MAX,
    };
    let delay_call = |(number, call)| async move {
        if number > 0 {
            environment.sleep(CALL_INTERVAL * number).await;
        }
        call.await
    };
    let mut results: FuturesUnordered<_> = (0..).zip(calls).map(delay_call).collect();
    let mut best = Err(format_error!(Unavailable, "no searcher is available").into());
    while count_omissions(&best) > 0
        && let Some(result) = results.next().await
    {
        best = std::cmp::min_by_key(result, best, count_omissions);
    }
    best
}
