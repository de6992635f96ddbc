//! The start-up check that each store honours conditional writes and lists what was written.
//!
//! It does not test `If-Match` on a missing key, which MinIO accepts: Dunlin never deletes an object that it
//! swaps. Its writes are single attempts, since a hedge could recreate the object after its deletion.

use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{Error, ErrorKind, Result, format_error};
use futures::future::join_all;

use crate::layout::{CHECKS_PREFIX, ParsedKey, format_check_key, parse_key};
use crate::{BackendError, ETag, PutCondition, Store, StoreBackend};

const MAX_ATTEMPT_COUNT: u32 = 3;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The age at which the object of an interrupted check is deleted by another check.
const ABANDONED_AGE_SECONDS: u64 = 600;

fn convert_check_error(error: BackendError, action: &str) -> Error {
    let kind = if error.is_retryable() { ErrorKind::Unavailable } else { ErrorKind::InvalidArgument };
    Error::new(kind, format!("the conditional write check cannot {action}: {error}"))
}

impl Store {
    /// Fails with `Unsupported` if a store ignores `If-None-Match` or `If-Match` or does not list a new object, with
    /// `InvalidArgument` if it rejects the credentials or the bucket, and with a transient kind if it cannot be reached.
    /// It takes three round trips; its object is deleted by a fourth. Only nodes that write need it.
    pub async fn check_conditional_writes(&self) -> Result<()> {
        let endpoints = self.get_backend().list_endpoints();
        if endpoints.is_empty() {
            return self.check_endpoint(&**self.get_backend()).await;
        }
        let results = join_all(endpoints.iter().map(|endpoint| self.check_endpoint(&**endpoint))).await;
        (1..).zip(results).try_for_each(|(position, result)| {
            result.map_err(|error| error.add_context(format_args!("URL {position} of --store")))
        })
    }

    async fn check_endpoint(&self, backend: &dyn StoreBackend) -> Result<()> {
        let environment = self.get_environment();
        let unix_seconds = environment.get_wall_time().max(0) as u64 / 1_000_000_000;
        let mut keys = Vec::new();
        let run_attempts = async {
            loop {
                let key = format_check_key(unix_seconds, environment.generate_random_u64());
                keys.push(key.clone());
                let result =
                    environment.run_with_timeout(ATTEMPT_TIMEOUT, Self::run_check(backend, &key)).await;
                let result = result.unwrap_or_else(|| {
                    Err(format_error!(Unavailable, "the store did not answer within {ATTEMPT_TIMEOUT:?}"))
                });
                // Every failure is retried: a node whose clock is ahead may have deleted `key`.
                if result.is_ok() || keys.len() as u32 == MAX_ATTEMPT_COUNT {
                    return result;
                }
                environment.sleep(RETRY_DELAY).await;
            }
        };
        let (result, page) = futures::join!(
            run_attempts,
            environment.run_with_timeout(ATTEMPT_TIMEOUT, backend.list_page(CHECKS_PREFIX, None))
        );
        let is_abandoned = |key: &String| {
            matches!(parse_key(key), Some(ParsedKey::Check { unix_seconds: start, .. })
                if unix_seconds.saturating_sub(start) > ABANDONED_AGE_SECONDS)
        };
        let objects = page.and_then(|page| page.ok()).into_iter().flat_map(|page| page.objects);
        keys.extend(objects.map(|object| object.key).filter(is_abandoned));
        // A later check deletes whatever this one cannot.
        keys.truncate(crate::MAX_KEYS_PER_REQUEST);
        environment.run_with_timeout(Duration::from_secs(2), backend.delete_objects(&keys)).await;
        result
    }

    async fn run_check(backend: &dyn StoreBackend, key: &str) -> Result<()> {
        let put_version = async |version: u8, condition| match backend
            .put_object(key, vec![Bytes::from(vec![version])], condition)
            .await
        {
            Ok(etag) => Ok(Some(etag)),
            Err(BackendError::PreconditionFailed) => Ok(None),
            Err(error) => Err(convert_check_error(error, &format!("write [{key}]"))),
        };
        let create_refusal = |behaviour: &str| {
            format_error!(
                Unsupported,
                "the store {behaviour}; Dunlin needs conditional writes to fence writers"
            )
        };
        let first_etag = put_version(1, PutCondition::IfAbsent).await?;
        let first_etag: ETag =
            first_etag.ok_or_else(|| create_refusal("refuses If-None-Match on a new key"))?;
        if put_version(2, PutCondition::IfMatch(first_etag.clone())).await?.is_none() {
            return Err(create_refusal("refuses If-Match with the current ETag"));
        }
        let missing_key = format!("{key}-missing");
        let (second_creation, stale_swap, missing_read, page) = futures::join!(
            put_version(3, PutCondition::IfAbsent),
            put_version(4, PutCondition::IfMatch(first_etag)),
            backend.get_object(&missing_key, None),
            backend.list_page(key, None)
        );
        // Without the permission to list, S3 answers 403 for a missing key, so no probe could confirm ownership.
        if let Err(error @ BackendError::Rejected(_)) = missing_read {
            return Err(format_error!(
                InvalidArgument,
                "cannot read a missing key, which needs s3:GetObject and s3:ListBucket: {error}"
            ));
        }
        if second_creation?.is_some() {
            return Err(create_refusal("ignores If-None-Match: it overwrote an existing object"));
        }
        if stale_swap?.is_some() {
            return Err(create_refusal("ignores If-Match: it accepted an outdated ETag"));
        }
        let page = page.map_err(|error| {
            convert_check_error(error, &format!("list [{key}], which needs s3:ListBucket"))
        })?;
        if !page.objects.iter().any(|object| object.key == key) {
            return Err(format_error!(
                Unsupported,
                "the store does not list the new object [{key}]; Dunlin needs consistent listings to replay the log"
            ));
        }
        Ok(())
    }
}
