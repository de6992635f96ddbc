//! Runs the searches of a request that needs the results of all.
//!
//! Invariant: the request gets 429 only if a search is refused while none of its others is in progress.

use dunlin_core::{ErrorKind, Result};
use futures::stream::{self, StreamExt, TryStreamExt};
use tokio::sync::RwLock;

/// Returns the result of `search` for each of `parts`, in their order. A refused search is repeated alone, since an
/// overloaded searcher may admit fewer than `concurrency`.
pub(crate) async fn search_parts<Part: Clone, Output, Search: Future<Output = Result<Output>>>(
    parts: Vec<Part>,
    concurrency: usize,
    search: impl Fn(Part) -> Search,
) -> Result<Vec<Output>> {
    let (lock, search, is_concurrent) = (&RwLock::new(()), &search, parts.len().min(concurrency) > 1);
    let search_part = |part: Part| async move {
        if is_concurrent {
            let _shared_guard = lock.read().await;
            match search(part.clone()).await {
                Err(error) if error.kind == ErrorKind::Overloaded => {}
                result => return result,
            }
        }
        let _exclusive_guard = lock.write().await;
        search(part).await
    };
    stream::iter(parts).map(search_part).buffered(concurrency).try_collect().await
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;
    use std::time::Duration;

    use dunlin_core::format_error;
    use tokio::sync::Semaphore;

    use super::*;

    /// Searches 70 parts on a searcher that admits `limit` at once. Also returns the number of calls.
    async fn search_with_limit(limit: usize) -> (Result<Vec<u32>>, usize) {
        let (permits, call_count) = (&Semaphore::new(limit), &Cell::new(0));
        let search = |part| async move {
            call_count.set(call_count.get() + 1);
            let permit = permits.try_acquire();
            tokio::time::sleep(Duration::from_millis(1)).await;
            permit.map(|_| part).map_err(|_| format_error!(Overloaded, "the limit is {limit}"))
        };
        (search_parts((0..70).collect(), 32, search).await, call_count.get())
    }

    #[tokio::test(start_paused = true)]
    async fn searches_of_one_request_do_not_refuse_each_other() {
        for (limit, max_call_count) in [(1, 140), (4, 140), (32, 70)] {
            let (result, call_count) = search_with_limit(limit).await;
            assert_eq!(result.unwrap(), Vec::from_iter(0..70));
            assert!(call_count <= max_call_count, "{call_count} calls with a limit of {limit}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn search_that_is_refused_alone_ends_the_request() {
        let (result, call_count) = search_with_limit(0).await;
        assert_eq!(result.unwrap_err().kind, ErrorKind::Overloaded);
        assert!(call_count <= 34, "{call_count} calls");
    }
}
