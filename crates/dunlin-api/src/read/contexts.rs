//! The open scrolls and points in time of each API key.
//!
//! Searchers hold the snapshots. The catalog holds one record for each, so that any node can count, list and
//! close a key's contexts. A record outlives an expired snapshot until the key reaches its limit or lists them.

use std::time::Duration;

use bytes::Bytes;
use dunlin_catalog::ResourceCondition;
use dunlin_core::codec::RecordFormat;
use dunlin_core::{Environment, ErrorKind, Result, Timestamp, format_error};
use dunlin_node::NodeClients;
use dunlin_query::{Hit, Query, SearchRequest, TrackTotalHits};
use dunlin_searcher::{SearchCall, SearchTarget};
use futures::future::{BoxFuture, try_join_all};
use serde::{Deserialize, Serialize};

use crate::transport::Request;
use crate::transport::response::create_missing_context_error;

/// The snapshot must outlast the write of its record, which precedes its first use.
const MIN_INITIAL_KEEP_ALIVE: Duration = Duration::from_secs(5);
const RECORD_FORMAT: RecordFormat = RecordFormat { name: "search context", magic: *b"DLSC", version: 1 };

/// Variants are stored by position.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ContextKind {
    Scroll,
    PointInTime,
    /// Held by a request in progress.
    Internal,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SearchContext {
    pub kind: ContextKind,
    /// The searchers' id, which is never given to a client unsigned.
    pub point_in_time_id: String,
    pub creation_time: Timestamp,
    pub keep_alive: Duration,
    pub shard_count: u32,
    /// The last hit that a scroll returned for its first id, once that id was used.
    pub last_hit: Option<Hit>,
}

fn format_namespace(request: &Request) -> String {
    format!("search_contexts/{}", request.principal.key_id.as_deref().unwrap_or_default())
}

async fn close_context(clients: &NodeClients, namespace: &str, point_in_time_id: &str) -> Result<bool> {
    let was_open = clients.search.close_point_in_time(point_in_time_id).await?;
    match clients.catalog.delete_resource(namespace, point_in_time_id).await {
        Err(error) if error.kind != ErrorKind::NotFound => Err(error),
        _ => Ok(was_open),
    }
}

/// Closes a context in the background when it is dropped, as it is when the client disconnects.
pub(crate) struct ContextGuard {
    environment: Environment,
    closing: Option<BoxFuture<'static, ()>>,
}

impl ContextGuard {
    fn new(request: &Request<'_>, point_in_time_id: &str) -> Result<Self> {
        let (clients, namespace) = (request.api.get_clients()?.clone(), format_namespace(request));
        let id = point_in_time_id.to_owned();
        // After a failure, the context expires.
        let closing = async move { drop(close_context(&clients, &namespace, &id).await) };
        Ok(Self { environment: request.api.environment.clone(), closing: Some(Box::pin(closing)) })
    }

    pub async fn close_context(mut self) {
        if let Some(closing) = &mut self.closing {
            closing.await;
        }
        self.closing = None;
    }
}

impl Drop for ContextGuard {
    fn drop(&mut self) {
        if let Some(closing) = self.closing.take() {
            self.environment.spawn_task(closing);
        }
    }
}

impl SearchContext {
    /// Opens a snapshot of the request's indexes, which outlives the request.
    pub async fn open(request: &Request<'_>, kind: ContextKind, keep_alive: Duration) -> Result<Self> {
        let (context, mut guard) = Self::open_guarded(request, kind, keep_alive).await?;
        guard.closing = None;
        Ok(context)
    }

    /// Opens a snapshot of the request's indexes, which is closed with the guard.
    pub async fn open_guarded(
        request: &Request<'_>,
        kind: ContextKind,
        keep_alive: Duration,
    ) -> Result<(Self, ContextGuard)> {
        request.admit_search()?;
        let target = request.create_search_target(request.get_expression(), request.parameters).await?;
        let client = &request.api.get_clients()?.search;
        let open = || {
            client.open_point_in_time(
                target.clone(),
                request.create_search_options(),
                keep_alive.max(MIN_INITIAL_KEEP_ALIVE),
            )
        };
        let opened = match open().await {
            Err(error) if request.session.discard_foreign_cookie(&error) => open().await?,
            result => result?,
        };
        let guard = ContextGuard::new(request, &opened.id)?;
        let context = Self {
            kind,
            point_in_time_id: opened.id,
            creation_time: request.get_wall_time(),
            keep_alive,
            shard_count: opened.shard_count,
            last_hit: None,
        };
        if let Err(error) = context.register(request).await {
            guard.close_context().await;
            return Err(error);
        }
        Ok((context, guard))
    }

    /// Counting after the write makes the limit hold for concurrent requests too.
    async fn register(&self, request: &Request<'_>) -> Result<()> {
        self.store(request, ResourceCondition::None).await?;
        let limit = request.principal.limits.max_open_scrolls as usize;
        let record_count = request.get_catalog()?.list_resources(&format_namespace(request)).await?.len();
        if record_count > limit && Self::list_open(request).await?.len() > limit {
            return Err(format_error!(
                Overloaded,
                "[{}] has its [max_open_scrolls] of {limit} scrolls and points in time; close some",
                request.principal.name
            ));
        }
        Ok(())
    }

    pub async fn store(&self, request: &Request<'_>, condition: ResourceCondition) -> Result<()> {
        let value = RECORD_FORMAT.encode_record(self)?.into();
        request
            .get_catalog()?
            .put_resource(&format_namespace(request), &self.point_in_time_id, value, condition)
            .await
    }

    /// Also returns the stored bytes, for a conditional `store`.
    pub async fn fetch(request: &Request<'_>, point_in_time_id: &str) -> Result<(Self, Bytes)> {
        let bytes = request.get_catalog()?.get_resource(&format_namespace(request), point_in_time_id).await?;
        let bytes = bytes.ok_or_else(|| create_missing_context_error("it has expired or was closed"))?;
        Ok((RECORD_FORMAT.decode_record(&bytes)?, bytes))
    }

    /// Removes the records of expired snapshots, and returns the others.
    pub async fn list_open(request: &Request<'_>) -> Result<Vec<Self>> {
        let records = request.get_catalog()?.list_resources(&format_namespace(request)).await?;
        let checks = records.into_iter().map(|(id, bytes)| async move {
            let call = SearchCall {
                target: SearchTarget::PointInTime { id: id.clone(), keep_alive: None },
                request: SearchRequest {
                    query: Query::MatchNone,
                    size: 0,
                    track_total_hits: TrackTotalHits::Disabled,
                    ..SearchRequest::default()
                },
                options: Default::default(),
            };
            match request.api.get_clients()?.search.search(call).await {
                Err(error) if error.kind == ErrorKind::NotFound => {
                    Self::close(request, &id).await.map(|_| None)
                }
                _ => RECORD_FORMAT.decode_record(&bytes).map(Some),
            }
        });
        Ok(try_join_all(checks).await?.into_iter().flatten().collect())
    }

    /// Returns whether the snapshot was open.
    pub async fn close(request: &Request<'_>, point_in_time_id: &str) -> Result<bool> {
        close_context(request.api.get_clients()?, &format_namespace(request), point_in_time_id).await
    }

    pub async fn list_open_of_kind(request: &Request<'_>, kind: ContextKind) -> Result<Vec<Self>> {
        Ok(Self::list_open(request).await?.into_iter().filter(|context| context.kind == kind).collect())
    }

    /// Returns whether each was open.
    pub async fn close_all(request: &Request<'_>, point_in_time_ids: &[String]) -> Result<Vec<bool>> {
        try_join_all(point_in_time_ids.iter().map(|id| Self::close(request, id))).await
    }
}
