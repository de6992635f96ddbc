//! The client's bounded caches.
//!
//! Invariants: an entry by name may be stale, which the index's shards reveal. A cached expression is never used
//! without a check, except by a stale read. It lets that check be answered with "unchanged".

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use dunlin_core::{HashMap, HashSet, IndexUuid, MonotonicTime, Result, format_error};
use dunlin_protocol::IndexMetadata;
use dunlin_schema::Mapping;
use foldhash::fast::FixedState;
use quick_cache::unsync::{Cache, DefaultLifecycle};
use quick_cache::{UnitWeighter, Weighter};

use crate::limits::MAX_TOTAL_DEFINITION_BYTES;
use crate::messages::{FoundIndex, Lookup, ResultTag};
use crate::records::{SchemaKey, build_metadata};
use crate::{AutoCreate, ResolvedIndex, WriteTarget};

const MAX_NAME_COUNT: usize = 100_000;
const MAX_OUTDATED_COUNT: u64 = 10_000;
/// The total weight of the cached expressions, in indexes.
const MAX_EXPRESSION_WEIGHT: u64 = 200_000;
const EXPRESSION_BASE_WEIGHT: u64 = 8;
const FILTER_BYTES_PER_WEIGHT: usize = 256;

/// The result of a look-up.
#[derive(Clone)]
pub(super) struct Resolution {
    pub tag: ResultTag,
    pub indexes: Arc<[ResolvedIndex]>,
    /// Whether each of `indexes` is a data stream.
    pub data_stream_flags: Arc<[bool]>,
    /// It reflects every change that was acknowledged before this time.
    pub confirmation_time: MonotonicTime,
    /// Set if it is stale: when shard 0 was last asked for a newer one.
    pub stale_read_time: Option<MonotonicTime>,
}

#[derive(Clone)]
struct ExpressionWeighter;

impl Weighter<Lookup, Resolution> for ExpressionWeighter {
    fn weight(&self, lookup: &Lookup, resolution: &Resolution) -> u64 {
        let text_length = match lookup {
            Lookup::Expression(expression, _, scope) => {
                let patterns = scope
                    .iter()
                    .flat_map(|scope| scope.granted_patterns.iter().chain(&scope.visible_patterns));
                expression.len() + patterns.map(|pattern| size_of::<String>() + pattern.len()).sum::<usize>()
            }
            _ => 0,
        };
        let filters = resolution.indexes.iter().flat_map(|index| &index.alias_filters);
        let filter_bytes: usize = filters.map(|filter| size_of_val(filter) + filter.len()).sum();
        EXPRESSION_BASE_WEIGHT
            + (resolution.indexes.len() + text_length / 32 + filter_bytes / FILTER_BYTES_PER_WEIGHT) as u64
    }
}

pub(super) struct CatalogCache {
    /// By `hash_name`. Two names with one hash evict each other.
    indexes: Cache<u64, WriteTarget, UnitWeighter, FixedState>,
    expressions: Cache<Lookup, Resolution, ExpressionWeighter, FixedState>,
    /// The indexes that were removed from `indexes` as outdated.
    outdated_indexes: Cache<IndexUuid, (), UnitWeighter, FixedState>,
    /// By address, the mappings that entries may hold, with their memory. `mapping_bytes` is the total.
    mappings: HashMap<usize, (Weak<Mapping>, usize)>,
    mapping_bytes: usize,
    max_mapping_bytes: usize,
}

fn hash_name(name: &str) -> u64 {
    xxhash_rust::xxh3::xxh3_64(name.as_bytes())
}

impl CatalogCache {
    /// The mappings get what a searcher with a memory budget of `budget_bytes` has beside that and its cache.
    pub fn new(budget_bytes: usize) -> Self {
        let hasher = FixedState::default;
        Self {
            indexes: Cache::with(MAX_NAME_COUNT as u64, UnitWeighter, hasher(), DefaultLifecycle::default()),
            expressions: Cache::with(
                MAX_EXPRESSION_WEIGHT,
                ExpressionWeighter,
                hasher(),
                DefaultLifecycle::default(),
            ),
            outdated_indexes: Cache::with(
                MAX_OUTDATED_COUNT,
                UnitWeighter,
                hasher(),
                DefaultLifecycle::default(),
            ),
            mappings: HashMap::default(),
            mapping_bytes: 0,
            max_mapping_bytes: MAX_TOTAL_DEFINITION_BYTES.min(budget_bytes / 3 * 2),
        }
    }

    pub fn get_index(&self, name: &str) -> Option<&WriteTarget> {
        self.indexes.get(&hash_name(name)).filter(|cached| cached.metadata.name == name)
    }

    /// [`Self::get_index`] of each name whose entry meets its requirement. Each pass is a short loop, so that the CPU
    /// overlaps its cache misses.
    pub fn get_indexes(&self, targets: &[(&str, AutoCreate)]) -> Vec<Option<Arc<IndexMetadata>>> {
        let hashes: Vec<u64> = targets.iter().map(|(name, _)| hash_name(name)).collect();
        let find_candidate = |(hash, &(_, auto_create)): (&u64, &(&str, AutoCreate))| {
            let cached = self.indexes.get(hash)?;
            cached.satisfies(auto_create).then_some(&cached.metadata)
        };
        let candidates: Vec<_> = hashes.iter().zip(targets).map(find_candidate).collect();
        candidates.iter().flatten().for_each(|metadata| metadata.prefetch());
        let matches = candidates.into_iter().zip(targets);
        matches
            .map(|(metadata, (name, _))| metadata.filter(|metadata| metadata.name == *name).cloned())
            .collect()
    }

    /// Keeps a newer version, and another index of the same name.
    pub fn remove_index(&mut self, index: &IndexMetadata) {
        self.outdated_indexes.insert(index.uuid, ());
        self.indexes.remove_if(&hash_name(&index.name), |cached| {
            cached.metadata.uuid == index.uuid && cached.metadata.version <= index.version
        });
    }

    pub fn remove_uuids(&mut self, uuids: &[IndexUuid]) {
        uuids.iter().for_each(|uuid| self.outdated_indexes.insert(*uuid, ()));
        let uuids: HashSet<_> = uuids.iter().collect();
        self.indexes.retain(|_, cached| !uuids.contains(&cached.metadata.uuid));
    }

    pub fn remove_name(&mut self, name: &str) {
        self.indexes.remove(&hash_name(name));
    }

    pub fn get_expression(&self, lookup: &Lookup) -> Option<Resolution> {
        self.expressions.get(lookup).cloned()
    }

    pub fn insert_expression(&mut self, lookup: Lookup, resolution: Resolution) {
        self.expressions.insert(lookup, resolution);
    }

    /// Counts the memory of an interned mapping that is about to be cached.
    fn track_mapping(&mut self, mapping: &Arc<Mapping>) {
        if self.mappings.contains_key(&Arc::as_ptr(mapping).addr()) {
            return;
        }
        if self.mappings.len() == self.mappings.capacity() || self.mapping_bytes > self.max_mapping_bytes {
            self.mappings.retain(|_, (mapping, _)| mapping.strong_count() > 0);
            self.mapping_bytes = self.mappings.values().map(|(_, byte_count)| byte_count).sum();
        }
        if self.mapping_bytes > self.max_mapping_bytes {
            self.evict_large_mappings();
        }
        let byte_count = mapping.estimate_memory_bytes();
        self.mapping_bytes += byte_count;
        self.mappings.insert(Arc::as_ptr(mapping).addr(), (Arc::downgrade(mapping), byte_count));
    }

    /// Removes the entries with a mapping of at least the mean size. Stale entries hold mappings that the catalog no
    /// longer counts.
    fn evict_large_mappings(&mut self) {
        let mean_bytes = self.mapping_bytes / self.mappings.len();
        self.mappings.retain(|_, (_, byte_count)| *byte_count < mean_bytes);
        self.mapping_bytes = self.mappings.values().map(|(_, byte_count)| byte_count).sum();
        let is_kept =
            |metadata: &IndexMetadata| self.mappings.contains_key(&Arc::as_ptr(&metadata.mapping).addr());
        self.indexes.retain(|_, cached| is_kept(&cached.metadata));
        self.expressions.retain(|_, cached| cached.indexes.iter().all(|index| is_kept(&index.metadata)));
    }

    /// Does nothing if the name is cached, or if the index was found outdated before.
    pub fn insert_peer_index(&mut self, metadata: Arc<IndexMetadata>, is_data_stream: bool) {
        if self.outdated_indexes.get(&metadata.uuid).is_none() && self.get_index(&metadata.name).is_none() {
            self.track_mapping(&metadata.mapping);
            self.indexes
                .insert(hash_name(&metadata.name), WriteTarget { metadata, is_alias: false, is_data_stream });
        }
    }

    /// Caches `found` by name, and returns it or the newer version that was cached.
    pub fn insert_index(
        &mut self,
        found: FoundIndex,
        mappings: &BTreeMap<SchemaKey, Arc<Mapping>>,
    ) -> Result<ResolvedIndex> {
        let FoundIndex { identity, version, alias_filters } = found;
        let cached = self.get_index(&identity.name).map(|cached| &cached.metadata);
        if let Some(metadata) =
            cached.filter(|cached| cached.uuid == identity.uuid && cached.version >= version.number)
        {
            return Ok(ResolvedIndex { metadata: metadata.clone(), alias_filters });
        }
        let mapping = mappings.get(&version.schema);
        let mapping = mapping
            .ok_or_else(|| format_error!(Internal, "the catalog sent no mapping for [{}]", identity.name))?;
        self.track_mapping(mapping);
        let is_data_stream = identity.is_data_stream;
        let metadata = build_metadata(identity, version, mapping.clone());
        self.indexes.insert(
            hash_name(&metadata.name),
            WriteTarget { metadata: metadata.clone(), is_alias: false, is_data_stream },
        );
        Ok(ResolvedIndex { metadata, alias_filters })
    }
}
