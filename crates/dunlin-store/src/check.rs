//! The start-up check that each store honours conditional writes and lists what was written.
//!
//! It does not test `If-Match` on a missing key, which MinIO accepts: Dunlin never deletes an object that it
//! swaps. Its writes are single attempts, since a hedge could recreate the object after its deletion.

use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{Error, ErrorKind, Result, Timestamp, format_error};

use crate::layout::{CHECKS_PREFIX, ParsedKey, format_check_key, parse_key};
use crate::{BackendError, ETag, ObjectMetadata, PutCondition, Store, StoreBackend};

const MAX_ATTEMPT_COUNT: u32 = 3;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const DELETE_PROBE_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// The age at which the object of an interrupted check is deleted by another check. It is measured by the store's clock,
/// since a node whose clock is ahead would delete the object of a running check.
const ABANDONED_AGE_NANOS: i64 = 600_000_000_000;

fn convert_check_error(error: BackendError, action: &str) -> Error {
    let kind = if error.is_retryable() { ErrorKind::Unavailable } else { ErrorKind::InvalidArgument };
    Error::new(kind, format!("the conditional write check cannot {action}: {error}"))
}

impl Store {
    /// Checks the store of the leader record, as [`Self::check_store_writes`] does.
    pub async fn check_conditional_writes(&self) -> Result<()> {
        self.check_store_writes(self.get_record_store_index()).await
    }

    /// Fails with `Unsupported` if the store at `index` ignores `If-None-Match` or `If-Match` or does not list a new
    /// object, with `InvalidArgument` if it rejects the credentials or the bucket, and with a transient kind if it cannot
    /// be reached. It takes three round trips; its object is deleted by a fourth. Only nodes that write need it.
    pub async fn check_store_writes(&self, index: usize) -> Result<()> {
        let endpoints = self.list_store_backends();
        self.check_endpoint(&*endpoints[index]).await.map_err(|error| match endpoints.len() {
            1 => error,
            _ => error.add_context(format_args!("URL {} of --store", index + 1)),
        })
    }

    async fn check_endpoint(&self, backend: &dyn StoreBackend) -> Result<()> {
        let environment = self.get_environment();
        let mut keys = Vec::new();
        let run_attempts = async {
            let mut transient_error = None;
            loop {
                let key = self.generate_check_key();
                keys.push(key.clone());
                let result =
                    environment.run_with_timeout(ATTEMPT_TIMEOUT, Self::run_check(backend, &key)).await;
                let error = match result {
                    Some(Ok(store_time)) => return Ok(store_time),
                    Some(Err(error)) => error,
                    None => format_error!(Unavailable, "the store did not answer within {ATTEMPT_TIMEOUT:?}"),
                };
                // Only a failure of every attempt is permanent: `key` may have been deleted during a pause of this node.
                if error.kind.is_transient() {
                    transient_error = Some(error.clone());
                }
                if keys.len() as u32 == MAX_ATTEMPT_COUNT {
                    return Err(transient_error.unwrap_or(error));
                }
                environment.sleep(RETRY_DELAY).await;
            }
        };
        let (result, page) = futures::join!(
            run_attempts,
            environment.run_with_timeout(ATTEMPT_TIMEOUT, backend.list_page(CHECKS_PREFIX, None))
        );
        let is_abandoned = |object: &ObjectMetadata| {
            matches!(parse_key(&object.key), Some(ParsedKey::Check { .. }))
                && matches!(result, Ok(time) if time.saturating_sub(object.last_modified) > ABANDONED_AGE_NANOS)
        };
        let objects = page.and_then(|page| page.ok()).into_iter().flat_map(|page| page.objects);
        keys.extend(objects.filter(is_abandoned).map(|object| object.key));
        // A later check deletes whatever this one cannot. A rejection shows in `are_deletes_rejected`.
        keys.truncate(crate::MAX_KEYS_PER_REQUEST);
        environment.run_with_timeout(Duration::from_secs(2), backend.delete_objects(&keys)).await;
        result.map(drop)
    }

    /// While [`Self::are_deletes_rejected`], regularly deletes a missing key, so that an idle node notices the end too.
    pub async fn run_delete_probes(&self) {
        let environment = self.get_environment();
        loop {
            environment.sleep(DELETE_PROBE_INTERVAL).await;
            for backend in self.list_store_backends().iter().filter(|_| self.are_deletes_rejected()) {
                environment
                    .run_with_timeout(ATTEMPT_TIMEOUT, backend.delete_objects(&[self.generate_check_key()]))
                    .await;
            }
        }
    }

    /// A new key for a temporary object. If its writer does not delete it, a later check does.
    pub fn generate_check_key(&self) -> String {
        let environment = self.get_environment();
        let unix_seconds = environment.get_wall_time().max(0) as u64 / 1_000_000_000;
        format_check_key(unix_seconds, environment.generate_random_u64())
    }

    /// Returns the time of its last write, by the store's clock.
    async fn run_check(backend: &dyn StoreBackend, key: &str) -> Result<Timestamp> {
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
        let object = page.objects.iter().find(|object| object.key == key);
        object.map(|object| object.last_modified).ok_or_else(|| {
            format_error!(
                Unsupported,
                "the store does not list the new object [{key}]; Dunlin needs consistent listings to replay the log"
            )
        })
    }
}
