//! Ends a search's wait for the check of its API key at its `timeout`. That check precedes the parsing of the search.
//!
//! Invariant: a key that is not confirmed lets a request only read its body. Every request is checked again after that.

use std::sync::Arc;
use std::time::{Duration, Instant};

use dunlin_core::limits::SEARCH_GRACE_PERIOD;
use dunlin_core::{Result, format_error};
use dunlin_dsl::json::{Json, Node, parse_duration, read_duration};
use dunlin_dsl::{Parameters, find_parameter};
use http::HeaderMap;

use super::Request;
use super::routes::Endpoint;
use super::server::Api;
use super::stale_results::StalePreference;
use crate::security::{Access, Principal, Privileges};

/// The body is inspected for a `timeout` only after a check has taken this long.
const SLOW_CHECK_DURATION: Duration = Duration::from_millis(300);
/// Allows for a read of the catalog on a slow store.
const MIN_FINAL_CHECK_DURATION: Duration = Duration::from_secs(1);
/// A longer body is not parsed on the I/O thread.
const MAX_INSPECTED_BODY_BYTES: usize = 64 << 10;

/// The handler reports an invalid timeout.
fn find_timeout(parameters: &Parameters, body: &[u8]) -> Option<Duration> {
    if let Some(text) = find_parameter(parameters, "timeout") {
        return parse_duration(text).ok();
    }
    let json = Json::parse(Some(body).filter(|body| body.len() <= MAX_INSPECTED_BODY_BYTES)?).ok()?;
    read_duration(Node::from_root(&json).read_object().ok()?.take_node("timeout")?).ok()
}

pub(super) struct KeyCheck<'a> {
    pub api: &'a Api,
    pub endpoint: &'a Endpoint,
    pub parameters: &'a Parameters,
    pub start_time: Instant,
}

impl KeyCheck<'_> {
    /// Completes once the check has been slow, and only for a search.
    async fn wait_until_slow(&self) {
        match self.endpoint.access {
            Access::Index(Privileges::READ) => tokio::time::sleep(SLOW_CHECK_DURATION).await,
            _ => std::future::pending().await,
        }
    }

    async fn run_within_timeout<T>(&self, body: &[u8], check: impl Future<Output = Result<T>>) -> Result<T> {
        let wait_for_timeout = async {
            self.wait_until_slow().await;
            let Some(timeout) = find_timeout(self.parameters, body) else {
                return std::future::pending().await;
            };
            let duration = timeout.saturating_add(SEARCH_GRACE_PERIOD);
            tokio::time::sleep(duration.saturating_sub(self.start_time.elapsed())).await;
            format_error!(
                Unavailable,
                "the catalog did not confirm the API key within the timeout of {timeout:?}"
            )
        };
        tokio::select! {
            biased;
            result = check => result,
            error = wait_for_timeout => Err(error),
        }
    }

    /// If the check is slow, it returns the key's cached state, so that the `timeout` of the body becomes known.
    pub(super) async fn authenticate_request(
        &self,
        headers: &HeaderMap,
        preference: StalePreference,
    ) -> Result<Arc<Principal>> {
        let authenticator = &self.api.authenticator;
        let find_cached_principal = async {
            self.wait_until_slow().await;
            let principal = authenticator.find_unconfirmed_principal(headers);
            principal.filter(|principal| principal.check_access(self.endpoint.access).is_ok())
        };
        tokio::select! {
            biased;
            result = self.run_within_timeout(b"", authenticator.authenticate_request(headers, preference)) => result,
            Some(principal) = find_cached_principal => Ok(principal),
        }
    }

    /// For the end of a search, which may have used its whole timeout.
    pub(super) async fn confirm_key(&self, request: &Request<'_>) -> Result<()> {
        let mut check = std::pin::pin!(request.check_key_validity());
        match self.api.environment.run_with_timeout(MIN_FINAL_CHECK_DURATION, &mut check).await {
            Some(result) => result,
            None => self.run_within_timeout(&request.body, check).await,
        }
    }

    pub(super) async fn revalidate_principal(
        &self,
        principal: &Principal,
        preference: StalePreference,
        body: &[u8],
    ) -> Result<Option<Arc<Principal>>> {
        self.run_within_timeout(body, self.api.authenticator.revalidate_principal(principal, preference))
            .await
    }
}
