//! Real-time gets by id, answered by shard owners.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use dunlin_catalog::ResolveOptions;
use dunlin_core::limits::VIEW_TIMEOUT;
use dunlin_core::{ErrorKind, Result, SessionToken, ShardId, format_error};
use dunlin_protocol::{GetOptions, GetRequest, IndexMetadata, StoredDocument};
use futures::future::join_all;

use crate::Router;
use crate::write::{MAX_ROUTING_ROUNDS, find_shard};

#[derive(Clone, Debug)]
pub struct GetItem {
    /// An index, or an alias of one index.
    pub target: String,
    pub id: String,
}

#[derive(Clone, Debug)]
pub struct GetResult {
    pub index: Arc<IndexMetadata>,
    pub document: Option<StoredDocument>,
}

#[derive(Clone, Debug, Default)]
pub struct GetOutcome {
    /// In the order of the items.
    pub items: Vec<Result<GetResult>>,
    pub session: SessionToken,
}

impl Router {
    /// Each result is the version that was acknowledged last before the call, or a newer one.
    pub async fn get_documents(&self, items: &[GetItem]) -> GetOutcome {
        self.get_documents_with(items, GetOptions::default()).await
    }

    /// Gets as many of the first `items` as fit in `options.max_source_bytes`, to within a factor of 4, and at least one.
    pub async fn get_leading_documents(&self, mut items: &[GetItem], options: GetOptions) -> GetOutcome {
        while items.len() > 1 {
            let outcome = self.get_documents_with(items, options).await;
            let mut errors = outcome.items.iter().filter_map(|result| result.as_ref().err());
            if !errors.any(|error| matches!(error.kind, ErrorKind::BodyTooLarge | ErrorKind::LimitExceeded)) {
                return outcome;
            }
            items = &items[..items.len().div_ceil(4)];
        }
        self.get_documents_with(items, GetOptions { max_source_bytes: None, ..options }).await
    }

    async fn get_documents_with(&self, items: &[GetItem], options: GetOptions) -> GetOutcome {
        let mut session = SessionToken::default();
        let mut results = self.read_documents(items.iter().collect(), false, options, &mut session).await;
        let is_stale =
            |result: &Result<_>| result.as_ref().is_err_and(|error| error.kind == ErrorKind::StaleCatalog);
        for _ in 1..MAX_ROUTING_ROUNDS {
            let stale_positions: Vec<usize> =
                (0..items.len()).filter(|&position| is_stale(&results[position])).collect();
            if stale_positions.is_empty() {
                break;
            }
            let stale_items = stale_positions.iter().map(|&position| &items[position]).collect();
            let retried = self.read_documents(stale_items, true, options, &mut session).await;
            for (position, result) in stale_positions.into_iter().zip(retried) {
                results[position] = result;
            }
        }
        GetOutcome { items: results, session }
    }

    /// An item fails with `StaleCatalog` after its index was dropped from the catalog cache.
    async fn read_documents(
        &self,
        items: Vec<&GetItem>,
        is_catalog_refreshed: bool,
        options: GetOptions,
        session: &mut SessionToken,
    ) -> Vec<Result<GetResult>> {
        // The items with one name read one index, even while an alias moves.
        let names: BTreeSet<&str> = items.iter().map(|item| item.target.as_str()).collect();
        let indexes =
            join_all(names.iter().map(|name| self.resolve_single_index(name, is_catalog_refreshed))).await;
        let indexes: BTreeMap<_, _> = names.into_iter().zip(indexes).collect();
        let create_result = |item: &&GetItem| {
            indexes[item.target.as_str()].clone().map(|index| GetResult { index, document: None })
        };
        let mut results: Vec<Result<GetResult>> = items.iter().map(create_result).collect();
        let mut requests = BTreeMap::<ShardId, (Vec<usize>, GetRequest)>::new();
        let mut failures = Vec::new();
        for (position, (item, result)) in items.iter().zip(&results).enumerate() {
            let Ok(GetResult { index, .. }) = result else { continue };
            match find_shard(index, &item.id) {
                Some(shard) => {
                    let create_request =
                        || (Vec::new(), GetRequest { shard, documents: Vec::new(), options });
                    let (positions, request) = requests.entry(shard).or_insert_with(create_request);
                    positions.push(position);
                    request.documents.push((index.uuid, item.id.clone()));
                }
                None if is_catalog_refreshed => {}
                None => {
                    failures.push((position, format_error!(StaleCatalog, "index [{}] has grown", index.name)))
                }
            }
        }
        let max_source_bytes = options.max_source_bytes.map(|byte_count| byte_count / requests.len().max(1));
        requests.values_mut().for_each(|(_, request)| request.options.max_source_bytes = max_source_bytes);
        let deadline = self.environment.get_monotonic_time() + VIEW_TIMEOUT;
        let calls = requests
            .values()
            .map(|(_, request)| self.membership.read_from_shard_owner(request.shard, request, deadline));
        for ((positions, request), response) in requests.values().zip(join_all(calls).await) {
            let documents = match response {
                Ok(response) if response.documents.len() == positions.len() => {
                    session.advance_shard(request.shard, response.sequence);
                    response.documents
                }
                Ok(_) => vec![
                    Err(format_error!(Internal, "shard {} omitted documents", request.shard));
                    positions.len()
                ],
                Err(error) => vec![Err(error); positions.len()],
            };
            for (&position, document) in positions.iter().zip(documents) {
                match (document, &mut results[position]) {
                    (Ok(document), Ok(result)) => result.document = document,
                    (document, _) => failures.extend(document.err().map(|error| (position, error))),
                }
            }
        }
        // The catalog still has these indexes, so their deletion has not reached all their shards.
        let deleting_indexes: BTreeMap<_, _> = (failures.iter())
            .filter(|(_, error)| is_catalog_refreshed && error.kind == ErrorKind::StaleCatalog)
            .filter_map(|(position, _)| results[*position].as_ref().ok())
            .map(|result| (result.index.uuid, result.index.clone()))
            .collect();
        if !deleting_indexes.is_empty() {
            let indexes = Vec::from_iter(deleting_indexes.into_values());
            // Another round would only repeat this wait.
            if Box::pin(self.catalog.wait_for_deletions(&indexes)).await.is_err() {
                for (_, error) in
                    failures.iter_mut().filter(|(_, error)| error.kind == ErrorKind::StaleCatalog)
                {
                    error.kind = ErrorKind::Unavailable;
                }
            }
        }
        for (position, error) in failures {
            if let (ErrorKind::StaleCatalog, Ok(result)) = (error.kind, &results[position]) {
                self.catalog.invalidate_index(&result.index);
            }
            results[position] = Err(error);
        }
        results
    }

    async fn resolve_single_index(&self, target: &str, bypasses_cache: bool) -> Result<Arc<IndexMetadata>> {
        if target.is_empty() || target == "_all" || target.contains(['*', ',']) {
            return Err(format_error!(IndexNotFound, "no such index [{target}]"));
        }
        let indexes = match bypasses_cache {
            true => self.catalog.fetch_expression(target, ResolveOptions::default()).await?,
            false => self.catalog.resolve_expression(target, ResolveOptions::default()).await?,
        };
        match &*indexes {
            [] => Err(format_error!(IndexNotFound, "no such index [{target}]")),
            [index] => Ok(index.metadata.clone()),
            indexes => Err(format_error!(
                InvalidArgument,
                "alias [{target}] has {} indexes, and a get by id needs exactly one",
                indexes.len()
            )),
        }
    }
}
