//! Reads the `_source` that updates return: each document once, in batches of bounded size.
//!
//! Invariant: a failure is reported beside its item's success, since a client would repeat a failed update.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::limits::MAX_DOCUMENT_BYTES;
use dunlin_core::{MemoryReservation, Result, format_error};
use dunlin_dsl::{SourceFilter, apply_mapping_filter};
use dunlin_protocol::{GetOptions, IndexMetadata, StoredDocument};
use dunlin_router::{GetItem, GetResult};

use crate::transport::Request;

const MAX_BATCH_SIZE: usize = 4_096;

pub(super) struct SourceRequest {
    pub index: Arc<IndexMetadata>,
    pub id: String,
    pub filter: Arc<SourceFilter>,
}

/// Returns one filtered document for each of `sources`. `memory` covers them, and their copy in the response.
pub(super) async fn fetch_updated_sources(
    request: &Request<'_>,
    sources: Vec<SourceRequest>,
    memory: &MemoryReservation,
) -> Vec<Result<StoredDocument>> {
    let mut documents = vec![None; sources.len()];
    let result = read_sources(request, &sources, memory, &mut documents).await;
    let error = result.err().unwrap_or_else(|| format_error!(Internal, "the get has no outcome"));
    documents.into_iter().map(|document| document.unwrap_or_else(|| Err(error.clone()))).collect()
}

/// Stops at a transient error, for which each later batch would wait again.
async fn read_sources(
    request: &Request<'_>,
    sources: &[SourceRequest],
    memory: &MemoryReservation,
    documents: &mut [Option<Result<StoredDocument>>],
) -> Result<()> {
    let mut positions_by_document = BTreeMap::<_, Vec<usize>>::new();
    for (position, source) in sources.iter().enumerate() {
        positions_by_document.entry((&source.index.name, &source.id)).or_default().push(position);
    }
    let items = Vec::from_iter(
        positions_by_document.keys().map(|&(name, id)| GetItem { target: name.clone(), id: id.clone() }),
    );
    let options = GetOptions {
        tenant: request.get_tenant(),
        omits_sources: false,
        max_source_bytes: Some(request.compute_buffer_limit().min(MAX_DOCUMENT_BYTES)),
    };
    let mut remaining_positions = positions_by_document.into_values();
    let (mut batch_size, mut byte_count) = (MAX_BATCH_SIZE, 0);
    while let Some(batch) = items[items.len() - remaining_positions.len()..].chunks(batch_size).next() {
        let outcome = request.api.get_clients()?.router.get_leading_documents(batch, options).await;
        request.session.record_read(&outcome.session);
        batch_size = MAX_BATCH_SIZE.min(2 * outcome.items.len());
        let mut errors = outcome.items.iter().filter_map(|result| result.as_ref().err());
        let transient_error = errors.find(|error| error.kind.is_transient()).cloned();
        for (result, positions) in outcome.items.into_iter().zip(&mut remaining_positions) {
            for position in positions {
                let document = filter_document(request, &sources[position], result.clone()).await;
                byte_count += document.as_ref().map_or(0, |document| document.source.len());
                memory.grow_to(2 * byte_count)?;
                documents[position] = Some(document);
                tokio::task::consume_budget().await;
            }
        }
        transient_error.map_or(Ok(()), Err)?;
    }
    Ok(())
}

async fn filter_document(
    request: &Request<'_>,
    source: &SourceRequest,
    result: Result<GetResult>,
) -> Result<StoredDocument> {
    let GetResult { index, document } = result?;
    // Another index may have taken the name since the write.
    let document = document
        .filter(|_| index.uuid == source.index.uuid)
        .ok_or_else(|| format_error!(DocumentMissing, "[{}]: deleted after the update", source.id))?;
    let (filter, cost) =
        (source.filter.clone(), document.source.len() * (1 + source.filter.estimate_weight()));
    let apply_filter = move || {
        let mut output = Vec::new();
        filter.write_source(&mut output, &apply_mapping_filter(&index.mapping, &document.source)?)?;
        Ok(StoredDocument { source: output.into_boxed_slice().into(), ..document })
    };
    request.run_sized_job(cost, apply_filter).await
}
