//! Runs one async search in the background, and stores its preliminary and final responses.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{Error, ErrorKind, Result, format_error};
use dunlin_dsl::{ParsedSearch, ResponseMetadata};
use dunlin_searcher::{ProgressReceiver, ProgressReport, SearchCall, SearchResponse};
use tokio::sync::mpsc;

use super::deletion_check::DeletionCheck;
use super::registry::SearchHandle;
use crate::transport::Request;
use crate::transport::detached::DetachedRequest;

/// Elasticsearch's default.
const MAX_RESPONSE_BYTES: usize = 10 << 20;
const KEY_CHECK_INTERVAL: Duration = Duration::from_secs(5);

pub(super) struct BackgroundSearch {
    pub request: DetachedRequest,
    pub search: Arc<ParsedSearch>,
    pub handle: Arc<SearchHandle>,
}

fn create_size_error() -> Error {
    format_error!(
        LimitExceeded,
        "the response of an async search exceeds the limit of {MAX_RESPONSE_BYTES} bytes; ask for fewer hits or buckets"
    )
}

/// Returns once the request's API key has expired or was invalidated.
async fn wait_for_key_error(request: &Request<'_>) -> Error {
    loop {
        request.api.environment.sleep(KEY_CHECK_INTERVAL).await;
        match request.check_key_validity().await {
            Err(error) if !error.kind.is_transient() => return error,
            _ => {}
        }
    }
}

impl BackgroundSearch {
    pub async fn run_search(
        &self,
        mut call: SearchCall,
        reports: mpsc::Receiver<ProgressReport>,
    ) -> Result<()> {
        let request = &self.request.borrow_request()?;
        let address = request.api.membership.get_rpc_client().get_local_address().clone();
        call.options.progress_receiver =
            Some(Box::new(ProgressReceiver { address, search_number: self.handle.search_number }));
        call.options.max_source_bytes = Some(MAX_RESPONSE_BYTES);
        let result = tokio::select! {
            biased;
            result = request.run_search(call) => result,
            error = wait_for_key_error(request) => Err(error),
            () = self.store_reports(request, reports) => Err(format_error!(Cancelled, "the async search was deleted")),
        };
        let response = result.map_err(|error| {
            if error.kind == ErrorKind::BodyTooLarge { create_size_error() } else { error }
        })?;
        let (shard_count, failed_shard_count) = (response.shard_count, response.failures.len() as u32);
        let is_complete = failed_shard_count == 0 && !response.timed_out;
        // A point in time keeps its deleted documents.
        let deletion_check = DeletionCheck::new(request, &response, self.search.point_in_time.is_none())?;
        let body = self.write_response(request, response, false).await?;
        self.handle.reserve_response(body.len() + deletion_check.count_bytes())?;
        self.handle.deletion_check.get_or_init(|| deletion_check);
        self.handle.state.send_modify(|state| {
            (state.shard_count, state.failed_shard_count, state.is_complete) =
                (shard_count, failed_shard_count, is_complete);
            (state.response, state.session) = (Some(body), request.connection.session.get_token());
            (state.progress, state.completion_time) = (None, Some(request.get_wall_time()));
        });
        Ok(())
    }

    /// Returns once the search's entry is removed.
    async fn store_reports(&self, request: &Request<'_>, mut reports: mpsc::Receiver<ProgressReport>) {
        while let Some(ProgressReport { progress, response, .. }) = reports.recv().await {
            let (shard_count, body) = match response {
                // A preliminary response that cannot be stored does not fail the search.
                Some(response) => {
                    (response.shard_count, self.write_response(request, response, true).await.ok())
                }
                None => (0, None),
            };
            self.handle.state.send_modify(|state| {
                (state.progress, state.shard_count, state.response) = (Some(progress), shard_count, body);
            });
        }
    }

    async fn write_response(
        &self,
        request: &Request<'_>,
        response: SearchResponse,
        is_preliminary: bool,
    ) -> Result<Bytes> {
        let metadata = ResponseMetadata { is_preliminary, ..ResponseMetadata::default() };
        let (body, _memory) =
            request.write_search_body(self.search.clone(), response, None, metadata).await?;
        if body.len() > MAX_RESPONSE_BYTES {
            return Err(create_size_error());
        }
        self.handle.reserve_response(body.len())?;
        Ok(body.into_boxed_slice().into())
    }
}
