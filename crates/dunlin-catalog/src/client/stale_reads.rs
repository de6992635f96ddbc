//! Reads for searches that allow stale results, while shard 0 cannot confirm its ownership. See `journal/stale-results.md`.
//!
//! Invariants: an owner that holds its lease gives no stale answer. A cached expression is used only if the owner does
//! not answer at all. A stale answer is never an error, and its age is recorded in the handle that asked.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{ErrorKind, MonotonicTime, Result, ShardId, format_error};
use dunlin_protocol::Rpc;
use parking_lot::Mutex;

use super::cache::Resolution;
use super::{CallOptions, CatalogClient};
use crate::messages::{ExclusiveLookupRequest, Lookup, ReadResourcesRequest, StaleRead};

/// A stale read is sent once the confirmed one has taken this long.
const STALE_READ_DELAY: Duration = Duration::from_millis(40);
/// Between the stale reads of one call, while the owner holds its lease.
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A stale answer serves further searches for this long, which bounds the reads of each node.
pub const STALE_READ_INTERVAL: Duration = Duration::from_secs(1);
/// How long the owner gets before a cached answer is used. It outlasts a failover.
const OWNER_TIMEOUT: Duration = Duration::from_secs(5);
/// Replaces `OWNER_TIMEOUT` if there is a cached answer, and confirmed reads have timed out or none has succeeded since it
/// became stale.
const OUTAGE_OWNER_TIMEOUT: Duration = Duration::from_millis(60);

/// What a caller uses if the owner does not answer its stale read.
#[derive(Clone, Copy)]
pub enum CachedAnswer {
    Confirmed,
    Stale { read_time: MonotonicTime },
}

pub(super) struct StaleReads {
    max_age: Duration,
    /// The earliest confirmation time of the stale answers that the handle has returned.
    confirmation_time: Mutex<Option<MonotonicTime>>,
}

impl CatalogClient {
    /// A handle whose look-ups of names and expressions may return a state that was last confirmed `max_age` ago.
    pub fn with_stale_reads(&self, max_age: Duration) -> Self {
        let stale_reads = StaleReads { max_age, confirmation_time: Mutex::default() };
        Self(self.0.clone(), CallOptions { stale_reads: Some(Arc::new(stale_reads)), ..self.1.clone() })
    }

    /// The age of the oldest stale answer of this handle and of those that were derived from it.
    pub fn get_stale_age(&self) -> Option<Duration> {
        let confirmation_time = (*self.1.stale_reads.as_ref()?.confirmation_time.lock())?;
        Some(self.0.environment.get_monotonic_time() - confirmation_time)
    }

    /// As [`Self::get_resource`], with the time at which the value was last confirmed. It does not return while shard 0
    /// holds its lease, so the caller runs it beside a confirmed read. A `fallback` can shorten the timeout.
    pub async fn get_stale_resource(
        &self,
        namespace: &str,
        key: &str,
        fallback: Option<CachedAnswer>,
    ) -> Result<(Option<Bytes>, MonotonicTime)> {
        let request = ReadResourcesRequest { namespace: namespace.to_owned(), key: Some(key.to_owned()) };
        let (mut values, confirmation_time) = self.read_stale_state(request, fallback).await?;
        Ok((values.pop().map(|(_, value)| value), confirmation_time))
    }

    async fn read_stale_state<R: Rpc>(
        &self,
        request: R,
        fallback: Option<CachedAnswer>,
    ) -> Result<(R::Response, MonotonicTime)> {
        let (environment, request) = (&self.0.environment, StaleRead(request));
        environment.sleep(STALE_READ_DELAY).await;
        let is_outage = match fallback {
            None => false,
            Some(CachedAnswer::Stale { read_time }) if *self.0.confirmation_time.lock() <= read_time => true,
            Some(_) => self.is_in_outage(),
        };
        loop {
            let send_time = environment.get_monotonic_time();
            let deadline = send_time + if is_outage { OUTAGE_OWNER_TIMEOUT } else { OWNER_TIMEOUT };
            match self.0.membership.read_from_shard_owner(ShardId::CATALOG, &request, deadline).await? {
                Some((_, age)) if age > send_time.0 => {
                    return Err(format_error!(
                        Unavailable,
                        "the catalog was last confirmed before this node started"
                    ));
                }
                Some((response, age)) => return Ok((response, send_time - age)),
                None => environment.sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Returns the result of `confirmed_read`, unless this handle allows a stale one and that comes first.
    pub(super) async fn run_with_stale_fallback(
        &self,
        confirmed_read: impl Future<Output = Result<Resolution>>,
        create_lookup: impl FnOnce() -> Lookup,
    ) -> Result<Resolution> {
        let Some(stale_reads) = self.1.stale_reads.as_ref().filter(|reads| !reads.max_age.is_zero()) else {
            return confirmed_read.await;
        };
        let start_time = self.0.environment.get_monotonic_time();
        let mut stale_read = Box::pin(async {
            let resolution = self.look_up_stale_resolution(create_lookup()).await?;
            let age = self.0.environment.get_monotonic_time() - resolution.confirmation_time;
            (age <= stale_reads.max_age).then_some(resolution)
        });
        let (mut confirmed_read, mut is_stale_read_running) = (Box::pin(confirmed_read), true);
        let resolution = loop {
            tokio::select! {
                biased;
                resolution = &mut stale_read, if is_stale_read_running => match resolution {
                    Some(resolution) => break resolution,
                    None => is_stale_read_running = false,
                },
                result = &mut confirmed_read => match result {
                    Err(error) if error.kind.is_transient() && is_stale_read_running => {
                        let mut deadline = self.0.environment.get_monotonic_time() + STALE_READ_INTERVAL;
                        if error.kind == ErrorKind::Unavailable {
                            deadline = deadline.max(start_time + OWNER_TIMEOUT);
                        }
                        let resolution = self.0.environment.run_until(deadline, stale_read).await;
                        break resolution.flatten().ok_or(error)?;
                    }
                    result => return result,
                },
            }
        };
        let earliest_time = &mut *stale_reads.confirmation_time.lock();
        *earliest_time = earliest_time.iter().copied().chain([resolution.confirmation_time]).min();
        Ok(resolution)
    }

    async fn look_up_stale_resolution(&self, lookup: Lookup) -> Option<Resolution> {
        let (now, known) =
            (self.0.environment.get_monotonic_time(), self.0.cache.lock().get_expression(&lookup));
        let read_time = known.as_ref().and_then(|known| known.stale_read_time);
        if read_time.is_some_and(|time| now - time < STALE_READ_INTERVAL) {
            return known;
        }
        let known_tag = known.as_ref().map(|known| known.tag);
        let request = ExclusiveLookupRequest { lookup: lookup.clone(), known_tag, tenant: self.1.tenant };
        let fallback = read_time
            .map(|read_time| CachedAnswer::Stale { read_time })
            .or(known_tag.map(|_| CachedAnswer::Confirmed));
        let result = self.read_stale_state(request, fallback).await;
        let stale_read_time = Some(self.0.environment.get_monotonic_time());
        match result {
            Ok((response, time)) => {
                self.cache_response(vec![lookup], vec![known], response, (time, stale_read_time)).pop()?.ok()
            }
            Err(_) => {
                let cache = &mut self.0.cache.lock();
                let resolution = Resolution { stale_read_time, ..cache.get_expression(&lookup)? };
                cache.insert_expression(lookup, resolution.clone());
                Some(resolution)
            }
        }
    }
}
