//! Routes the owner RPCs to shards.

use std::sync::Arc;

use bytes::Bytes;
use dunlin_cluster::RpcServer;
use dunlin_core::{MonotonicTime, Result, SegmentId, format_error};
use dunlin_protocol::{
    BatchOutcomesRequest, BatchProgressRequest, ChangeIndexesRequest, CheckAdmissionRequest,
    CheckDirectoryRequest, Compressed, DeletionIntentRequest, ExchangeKindsRequest, ExpungeDeletesRequest,
    GetRequest, IndexView, ListDirectoriesRequest, ReadChunksRequest, ReadLeaseRequest, ReadRowsRequest,
    RefreshRequest, RenewLeaseRequest, Rpc, SetViewRequest, SetViewResponse, ShardStatusRequest, ViewRequest,
    ViewResponse, WriteBatch,
};
use futures::future::join_all;

use crate::admission::{check_admission, check_store_progress};
use crate::handover::HandoverRequest;
use crate::node::Node;
use crate::shard::Shard;
use crate::standby::{IdHashPartsRequest, serve_hash_parts};
use crate::upload_monitor::{UploadProbeRequest, answer_probe_request};

fn register_handler<R: Rpc, F>(node: &Arc<Node>, server: &RpcServer, handler: fn(Arc<Node>, R) -> F)
where
    F: Future<Output = Result<R::Response>> + Send + 'static,
{
    register_handler_with_deadline(node, server, move |node, request, _| handler(node, request));
}

/// The handler holds the node weakly, since the node's membership holds the server.
fn register_handler_with_deadline<R: Rpc, F>(
    node: &Arc<Node>,
    server: &RpcServer,
    handler: impl Fn(Arc<Node>, R, MonotonicTime) -> F + Send + Sync + 'static,
) where
    F: Future<Output = Result<R::Response>> + Send + 'static,
{
    let node = Arc::downgrade(node);
    server.register_handler_with_deadline(move |request: R, deadline| {
        let response = node.upgrade().map(|node| handler(node, request, deadline));
        async { response.ok_or_else(|| format_error!(Unavailable, "the indexer has stopped"))?.await }
    });
}

fn serve_new_segments<'a>(
    node: &Node,
    views: impl Iterator<Item = (Option<u64>, &'a IndexView)>,
) -> Compressed<Vec<(SegmentId, Bytes)>> {
    let segments = node.segments.collect_new_segments(views);
    node.metrics.served_chunk_bytes.inc_by(segments.iter().map(|(_, bytes)| bytes.len() as u64).sum());
    segments.into()
}

pub(crate) fn register_handlers(node: &Arc<Node>, server: &RpcServer) {
    register_handler_with_deadline(node, server, |node, mut batch: WriteBatch, deadline| async move {
        if node.get_shard(batch.shard, Shard::is_writable).is_err()
            && node.delayed_bytes.get_bytes() < node.config.max_uncommitted_bytes / 2
        {
            let _reservation = node.delayed_bytes.reserve_bytes(batch.payload.len());
            let start_time = node.get_time();
            node.park_request(&[batch.shard], |&shard| shard, Shard::is_writable).await;
            batch.admission_timeout =
                batch.admission_timeout.map(|timeout| timeout.saturating_sub(node.get_time() - start_time));
        }
        node.get_shard(batch.shard, Shard::is_writable)?.write_batch(batch, deadline).await
    });
    register_handler(node, server, |node, request: CheckAdmissionRequest| async move {
        node.park_request(&[request.shard], |&shard| shard, Shard::is_writable).await;
        let shard = node.get_shard(request.shard, Shard::is_writable)?;
        check_admission(&shard, request.batch).await
    });
    register_handler_with_deadline(
        node,
        server,
        |node, request: BatchProgressRequest, deadline| async move {
            let shard = node.get_shard(request.shard, Shard::is_writable)?;
            shard.running_batches.extend_sender_deadline(request.batch, deadline);
            check_store_progress(&shard).await?;
            Ok(shard.running_batches.get_progress_time(request.batch).map(|time| node.get_time() - time))
        },
    );
    register_handler(node, server, |node, request: BatchOutcomesRequest| async move {
        node.get_shard(request.shard, Shard::is_writable)?.read_outcomes(&request).await
    });
    register_handler(node, server, |node, request: GetRequest| async move {
        node.wait_for_shard(request.shard).await?.get_documents(&request.documents, request.options).await
    });
    register_handler(node, server, |node, request: RefreshRequest| async move {
        let tenant = dunlin_core::get_request_identity().map_or(0, |identity| identity.tenant);
        node.wait_for_shard(request.shard).await?.reveal_acknowledged_writes(tenant, node.get_time()).await
    });
    register_handler(node, server, |node, request: ExpungeDeletesRequest| async move {
        node.wait_for_shard(request.shard).await?.expunge_deletes(&request.indexes).await
    });
    register_handler(node, server, |node, request: ChangeIndexesRequest| async move {
        let shard = node.wait_for_shard(request.shard).await?;
        shard.record_detected_dates(&request.changes).await?;
        shard.change_indexes(request).await
    });
    register_handler_with_deadline(
        node,
        server,
        |node, request: DeletionIntentRequest, deadline| async move {
            node.wait_for_shard(request.shard).await?.log_deletion_intents(&request.indexes, deadline).await
        },
    );
    register_handler(node, server, |node, request: ExchangeKindsRequest| async move {
        node.wait_for_shard(request.shard).await?.answer_exchange(&request).await
    });
    register_handler(node, server, |node, request: RenewLeaseRequest| async move {
        node.wait_for_shard(request.shard).await?.renew_leases(request.objects).await
    });
    register_handler(node, server, |node, request: CheckDirectoryRequest| async move {
        node.wait_for_shard(request.id.shard).await?.check_directory(request.id, request.chunk).await
    });
    register_handler(node, server, |node, request: ListDirectoriesRequest| async move {
        Ok(node.wait_for_shard(request.shard).await?.list_directories(&request.known_ids))
    });
    register_handler(node, server, |node, request: ViewRequest| async move {
        node.metrics.view_checks.inc_by(request.shards.len() as u64);
        let request_interval = node.view_pacer.lock().record_request(node.get_time());
        node.park_request(&request.shards, |request| request.shard, Shard::is_serving).await;
        let views = request
            .shards
            .iter()
            .map(|request| async { node.get_served_shard(request.shard)?.get_view(request).await });
        let views = join_all(views).await;
        let index_views = request.shards.iter().zip(&views).flat_map(|(check, view)| {
            let numbers = check.indexes.iter().map(|index| index.known_segment_number);
            numbers.zip(view.iter().flat_map(|view| &view.indexes))
        });
        let segments = serve_new_segments(&node, index_views);
        Ok(ViewResponse { views, request_interval, segments })
    });
    register_handler(node, server, |node, request: SetViewRequest| async move {
        node.metrics.view_checks.inc_by(request.shards.len() as u64);
        node.park_request(&request.shards, |check| check.shard, Shard::is_serving).await;
        let views = (request.shards.iter())
            .map(|check| async { node.get_served_shard(check.shard)?.get_set_view(&request, check).await });
        let views = join_all(views).await;
        let index_views = request.shards.iter().zip(&views).flat_map(|(check, view)| {
            let numbers = &check.known_segment_numbers;
            view.iter().flat_map(|view| &view.changes).map(|(position, view)| {
                let found = numbers.binary_search_by_key(position, |entry| entry.0);
                (found.ok().map(|found| numbers[found].1), view)
            })
        });
        let segments = serve_new_segments(&node, index_views);
        Ok(SetViewResponse { views, segments })
    });
    register_handler(node, server, |node, request: ReadLeaseRequest| async move {
        node.metrics.view_checks.inc();
        node.wait_for_shard(request.view.shard).await?.grant_read_lease(&request).await
    });
    register_handler(node, server, |node, request: ReadChunksRequest| async move {
        let chunks = node.segments.serve_chunks(&request).await;
        node.metrics.served_chunk_bytes.inc_by(chunks.iter().flatten().map(|bytes| bytes.len() as u64).sum());
        node.metrics.declined_chunks.inc_by(chunks.iter().filter(|chunk| chunk.is_none()).count() as u64);
        Ok(chunks.into())
    });
    register_handler(node, server, |node, request: ReadRowsRequest| async move {
        Ok(node.segments.serve_rows(&request).await.into())
    });
    register_handler(node, server, |node, request: HandoverRequest| async move {
        let Some(shard) = node.shards.read().get(&request.shard).cloned() else { return Ok(None) };
        Ok(shard.wait_for_offer().await)
    });
    register_handler(node, server, |node, request: IdHashPartsRequest| async move {
        Ok(serve_hash_parts(&*node.get_served_shard(request.shard)?, request))
    });
    register_handler(node, server, |node, request: UploadProbeRequest| async move {
        answer_probe_request(&node, request).await
    });
    register_handler(node, server, |node, request: ShardStatusRequest| async move {
        let shards = node.list_shards();
        Ok(shards
            .iter()
            .filter(|shard| shard.is_serving() && shard.has_history())
            .map(|shard| shard.get_status(&request.indexes))
            .collect())
    });
}
