//! Sends index changes to the owners of their shards.
//!
//! Invariant: a request has at most `MAX_REQUEST_MAPPING_BYTES` of mappings, or one mapping, so every change that the
//! catalog accepted fits in a message. The mappings of all requests in flight have a limit too.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::Membership;
use dunlin_core::codec::measure_message;
use dunlin_core::{Environment, Error, ErrorKind, HashSet, IndexUuid, MonotonicTime, Result, ShardId};
use dunlin_protocol::{ChangeIndexesRequest, DeletionIntentRequest, IndexChange};
use tokio::sync::Semaphore;

use super::state::CatalogState;
use crate::limits::MAX_DEFINITION_BYTES;
use crate::records::{IndexRecord, build_metadata};

const MAX_REQUEST_MAPPING_BYTES: usize = 2 << 20;
const MAX_IN_FLIGHT_MAPPING_BYTES: usize = 4 * MAX_DEFINITION_BYTES;
/// A request with fewer bytes of mappings never waits behind the large ones.
const UNCOUNTED_MAPPING_BYTES: usize = 4 << 10;
const MAX_INTENT_INDEX_COUNT: usize = 16_384;
const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);

/// A request, with the encoded length of its distinct mappings.
type DeliveryPart = (ChangeIndexesRequest, usize);

/// The requests for each shard on which a changed index is placed.
pub(super) type DeliveryPlan = BTreeMap<ShardId, Vec<DeliveryPart>>;

pub(super) fn group_changes(state: &CatalogState, records: &[Arc<IndexRecord>]) -> Result<DeliveryPlan> {
    let mut records_by_schema = BTreeMap::<_, Vec<_>>::new();
    for record in records {
        let schema = (!record.is_deleting).then(|| record.get_latest_version().schema);
        records_by_schema.entry(schema).or_default().push(record);
    }
    let mut plan = DeliveryPlan::new();
    for (schema, records) in records_by_schema {
        let mapping = schema.map(|key| state.get_schema(key).map(|schema| &schema.mapping)).transpose()?;
        let mut changes_by_shard = BTreeMap::<ShardId, (Vec<IndexChange>, BTreeMap<_, _>)>::new();
        for record in records {
            let version = record.get_latest_version();
            let change = mapping.map_or(IndexChange::Delete(record.identity.uuid), |mapping| {
                IndexChange::Update(build_metadata(record.identity.clone(), version.clone(), mapping.clone()))
            });
            let limit = record.get_max_replaced_retention().map(|seconds| (record.identity.uuid, seconds));
            for &shard in &version.shards {
                let (changes, max_replaced_retentions) = changes_by_shard.entry(shard).or_default();
                changes.push(change.clone());
                max_replaced_retentions.extend(limit);
            }
        }
        let mapping_bytes = measure_message(&mapping)?;
        for (shard, (changes, max_replaced_retentions)) in changes_by_shard {
            append_changes(
                plan.entry(shard).or_default(),
                ChangeIndexesRequest { shard, changes, max_replaced_retentions },
                mapping_bytes,
            );
        }
    }
    Ok(plan)
}

/// Requests without changes, which fail on each shard of `record` that has a retention that the catalog has lost.
pub(super) fn plan_retention_checks(record: &IndexRecord) -> DeliveryPlan {
    let Some(seconds) = record.get_max_delivered_retention() else { return DeliveryPlan::new() };
    let create_parts = |&shard: &ShardId| {
        let max_replaced_retentions = [(record.identity.uuid, seconds)].into();
        (shard, vec![(ChangeIndexesRequest { shard, changes: Vec::new(), max_replaced_retentions }, 0)])
    };
    record.get_latest_version().shards.iter().map(create_parts).collect()
}

/// All changes of `addition` have one mapping of `mapping_bytes`.
fn append_changes(parts: &mut Vec<DeliveryPart>, addition: ChangeIndexesRequest, mapping_bytes: usize) {
    match parts.last_mut() {
        Some((request, byte_count)) if *byte_count + mapping_bytes <= MAX_REQUEST_MAPPING_BYTES => {
            request.changes.extend(addition.changes);
            request.max_replaced_retentions.extend(addition.max_replaced_retentions);
            *byte_count += mapping_bytes;
        }
        _ => parts.push((addition, mapping_bytes)),
    }
}

pub(super) struct ChangeSender {
    environment: Environment,
    membership: Membership,
    /// One permit for each byte.
    mapping_permits: Semaphore,
}

impl ChangeSender {
    pub fn new(environment: Environment, membership: Membership) -> Self {
        Self { environment, membership, mapping_permits: Semaphore::new(MAX_IN_FLIGHT_MAPPING_BYTES) }
    }

    /// Returns the indexes whose change some shard has not confirmed, and the first error.
    pub async fn send_changes(&self, plan: DeliveryPlan) -> (HashSet<IndexUuid>, Option<Error>) {
        let results = futures::future::join_all(plan.values().map(|parts| self.send_parts(parts))).await;
        let (mut unconfirmed_indexes, mut first_error) = (HashSet::default(), None);
        for (parts, error) in results.into_iter().filter_map(|result| result.err()) {
            let changes = parts.iter().flat_map(|(request, _)| &request.changes);
            unconfirmed_indexes.extend(changes.map(|change| match change {
                IndexChange::Update(metadata) => metadata.uuid,
                IndexChange::Delete(uuid) => *uuid,
            }));
            first_error.get_or_insert(error);
        }
        (unconfirmed_indexes, first_error)
    }

    /// Returns once the shard of each of `placements` has logged that its index may be deleted by `deadline`.
    pub async fn send_deletion_intents(
        &self,
        placements: &BTreeSet<(ShardId, IndexUuid)>,
        deadline: MonotonicTime,
    ) -> Result<()> {
        let placements = Vec::from_iter(placements.iter().copied());
        let shard_groups = placements.chunk_by(|left, right| left.0 == right.0);
        let calls =
            shard_groups.flat_map(|group| group.chunks(MAX_INTENT_INDEX_COUNT)).map(|part| async move {
                let (shard, indexes) = (part[0].0, part.iter().map(|(_, uuid)| *uuid).collect());
                self.membership
                    .call_shard_owner(shard, &DeletionIntentRequest { shard, indexes }, deadline)
                    .await
            });
        // The deletion is not decided, so its sender may repeat it.
        futures::future::try_join_all(Vec::from_iter(calls))
            .await
            .map(drop)
            .map_err(|error| Error { kind: ErrorKind::Unavailable, ..error })
    }

    /// Sends one shard's requests in turn. An error comes with the requests that are unconfirmed.
    async fn send_parts<'a>(&self, parts: &'a [DeliveryPart]) -> Result<(), (&'a [DeliveryPart], Error)> {
        for (position, (request, mapping_bytes)) in parts.iter().enumerate() {
            let counted_bytes = mapping_bytes.saturating_sub(UNCOUNTED_MAPPING_BYTES);
            let permit_count = counted_bytes.min(MAX_IN_FLIGHT_MAPPING_BYTES) as u32;
            let _permit = self.mapping_permits.acquire_many(permit_count).await;
            let deadline = self.environment.get_monotonic_time() + DELIVERY_TIMEOUT;
            let result = self.membership.call_shard_owner(request.shard, request, deadline).await;
            result.map_err(|error| (&parts[position..], error))?;
        }
        Ok(())
    }
}
