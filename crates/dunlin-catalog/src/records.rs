//! The entries that the catalog stores in shard 0.
//!
//! Invariants: an entry's value holds its key, so keys are never parsed. A schema is stored once under the hash
//! of its content, however many indexes use it. The types are stored by position: append enum variants, and
//! raise [`ENTRY_FORMAT`]'s version for any other change.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::codec::{RecordFormat, encode_message, measure_message};
use dunlin_core::{ErrorKind, IndexUuid, Result, ShardId, Timestamp, format_error};
use dunlin_protocol::IndexMetadata;
use dunlin_schema::Mapping;
pub(crate) use dunlin_schema::Schema;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use crate::limits::MAX_DEFINITION_BYTES;
use crate::{AliasDefinition, IndexSettings, LifecyclePolicy, Template, TemplateKind};

pub(crate) const ENTRY_FORMAT: RecordFormat =
    RecordFormat { name: "catalog entry", magic: *b"DLCA", version: 1 };

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum EntryKey {
    Index(String),
    Schema(SchemaKey),
    Template(TemplateKind, String),
    Policy(String),
    /// The namespace and the key.
    Resource(String, String),
    /// At most the `number` of its [`CompletedRequest`].
    Request(u64),
}

impl fmt::Display for EntryKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Index(name) => write!(formatter, "index/{name}"),
            Self::Schema(SchemaKey(hash)) => write!(formatter, "schema/{hash:032x}"),
            Self::Template(kind, name) => write!(formatter, "template/{}/{name}", *kind as u8),
            Self::Policy(name) => write!(formatter, "policy/{name}"),
            Self::Resource(namespace, key) => {
                write!(formatter, "resource/{}/{namespace}/{key}", namespace.len())
            }
            Self::Request(slot) => write!(formatter, "request/{slot}"),
        }
    }
}

/// Whether `key` names the record of a scroll or point in time of a release up to 0.3.0. Its snapshot did not survive
/// the upgrade, and its value may hold megabytes of a document. The value is never read, and the entry is deleted.
pub fn is_obsolete_entry(key: &str) -> bool {
    let length_and_namespace = key.strip_prefix("resource/").and_then(|rest| rest.split_once('/'));
    length_and_namespace.is_some_and(|(_, namespace)| namespace.starts_with("search_contexts/"))
}

/// What `dunlin verify` compares with an index's shards.
pub struct StoredIndex {
    pub uuid: IndexUuid,
    pub name: String,
    /// No shard has a higher one.
    pub latest_version: u64,
    pub retention_seconds: Option<u64>,
    pub shards: Vec<ShardId>,
    pub is_deleting: bool,
}

/// `None` for any entry but that of an index.
pub fn decode_stored_index(key: &str, value: &[u8]) -> Result<Option<StoredIndex>> {
    if is_obsolete_entry(key) {
        return Ok(None);
    }
    let (_, entry): (EntryKey, Entry) =
        ENTRY_FORMAT.decode_record(value).map_err(|error| error.add_context(key))?;
    let Entry::Index(record) = entry else { return Ok(None) };
    Ok(Some(StoredIndex {
        uuid: record.identity.uuid,
        name: record.identity.name.clone(),
        latest_version: record.get_latest_version().number,
        retention_seconds: record.get_latest_version().retention_seconds,
        shards: record.get_latest_version().shards.clone(),
        is_deleting: record.is_deleting,
    }))
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Entry {
    Index(Arc<IndexRecord>),
    Schema(Arc<Schema>),
    Template(Arc<Template>),
    Policy(Arc<LifecyclePolicy>),
    Resource(Bytes),
    Request(CompletedRequest),
    RefusedRequest(CompletedRequest, ErrorKind),
}

impl Entry {
    pub fn get_decision(&self) -> Option<(CompletedRequest, Result<(), ErrorKind>)> {
        match *self {
            Self::Request(request) => Some((request, Ok(()))),
            Self::RefusedRequest(request, kind) => Some((request, Err(kind))),
            _ => None,
        }
    }
}

/// Gives a repeat of an administrative request its first outcome, even after a failover.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct CompletedRequest {
    pub id: u64,
    /// Counts the completed requests.
    pub number: u64,
}

/// The first half of a schema's SHA-256.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct SchemaKey(pub u128);

/// Lets an ordinary index be created at any total. `MAX_INDEX_COUNT` bounds these bytes.
const UNCOUNTED_DEFINITION_BYTES: usize = 1 << 10;
/// The same for the memory that an index's settings and aliases take beyond their encoding.
const UNCOUNTED_OVERHEAD_BYTES: usize = 8 << 10;
/// The B-tree nodes of an alias in its record and in both copies of `CatalogState`, without the names.
const ALIAS_OVERHEAD_BYTES: usize = 1 << 10;
/// A B-tree entry and two allocations.
const SETTING_OVERHEAD_BYTES: usize = 128;

/// A schema's part of `MAX_TOTAL_DEFINITION_BYTES`.
pub(crate) fn count_schema_bytes(schema: &Schema) -> usize {
    let source_bytes: usize = schema.mapping_sources.iter().map(Bytes::len).sum();
    (schema.mapping.estimate_memory_bytes() + source_bytes).saturating_sub(UNCOUNTED_DEFINITION_BYTES)
}

impl SchemaKey {
    pub fn from_schema(schema: &Schema) -> Result<Self> {
        let hash = Sha256::digest(encode_definition("mapping", schema)?);
        Ok(Self(hash[..16].iter().fold(0, |key, &byte| key << 8 | u128::from(byte))))
    }
}

impl Template {
    /// Its part of `MAX_TOTAL_DEFINITION_BYTES`.
    pub(crate) fn count_definition_bytes(&self) -> usize {
        let Self { patterns, composed_of, definition, source, .. } = self;
        let texts = (
            patterns,
            composed_of,
            source,
            &definition.mapping_source,
            &definition.settings,
            &definition.aliases,
        );
        let entry_count =
            patterns.len() + composed_of.len() + definition.settings.other.len() + definition.aliases.len();
        let byte_count = definition.mapping.estimate_memory_bytes()
            + measure_message(&texts).unwrap_or_default()
            + entry_count * SETTING_OVERHEAD_BYTES;
        byte_count.saturating_sub(UNCOUNTED_DEFINITION_BYTES)
    }
}

impl LifecyclePolicy {
    /// Its part of `MAX_TOTAL_DEFINITION_BYTES`.
    pub(crate) fn count_definition_bytes(&self) -> usize {
        self.source.len().saturating_sub(UNCOUNTED_DEFINITION_BYTES)
    }
}

/// Encodes `value`, and fails if it is too large to store.
pub(crate) fn encode_definition(noun: &str, value: &impl Serialize) -> Result<Vec<u8>> {
    check_definition_size(noun, value)?;
    encode_message(value)
}

/// Allocates nothing, since `value` may refer to one large filter many times.
pub(crate) fn check_definition_size(noun: &str, value: &impl Serialize) -> Result<()> {
    let byte_count = measure_message(value)?;
    if byte_count > MAX_DEFINITION_BYTES {
        return Err(format_error!(
            LimitExceeded,
            "the {noun} takes {byte_count} bytes, above the limit of {MAX_DEFINITION_BYTES}"
        ));
    }
    Ok(())
}

/// What never changes in an index.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct IndexIdentity {
    pub uuid: IndexUuid,
    pub name: String,
    pub home_shard_count: u16,
    pub creation_time: Timestamp,
    pub is_data_stream: bool,
}

/// What shard owners must learn of before it takes effect.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct IndexVersion {
    pub number: u64,
    pub shards: Vec<ShardId>,
    pub retention_seconds: Option<u64>,
    pub id_window_seconds: Option<u32>,
    pub schema: SchemaKey,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct IndexRecord {
    pub identity: IndexIdentity,
    /// The version that names resolve to.
    pub current: IndexVersion,
    /// A later version, which becomes current once all its shards have logged it.
    pub pending: Option<Box<IndexVersion>>,
    /// The record is removed once all its shards have logged the deletion. Until then its name still resolves.
    pub is_deleting: bool,
    pub template_name: Option<Box<str>>,
    pub settings: IndexSettings,
    pub aliases: BTreeMap<String, AliasDefinition>,
}

impl IndexRecord {
    /// Its part of `MAX_TOTAL_DEFINITION_BYTES`, without its schemas.
    pub fn count_definition_bytes(&self) -> usize {
        let byte_count = measure_message(&(&self.settings, &self.aliases)).unwrap_or_default();
        // Each copy of the state repeats an alias's name up to twice, and the index's name once.
        let count_alias_bytes =
            |alias: &String| ALIAS_OVERHEAD_BYTES + 4 * alias.len() + 2 * self.identity.name.len();
        let overhead_bytes = self.aliases.keys().map(count_alias_bytes).sum::<usize>()
            + self.settings.other.len() * SETTING_OVERHEAD_BYTES;
        byte_count.saturating_sub(UNCOUNTED_DEFINITION_BYTES)
            + overhead_bytes.saturating_sub(UNCOUNTED_OVERHEAD_BYTES)
    }

    pub fn get_latest_version(&self) -> &IndexVersion {
        self.pending.as_deref().unwrap_or(&self.current)
    }

    /// Makes the result of `change` the pending version, unless it changes nothing. A version below `min_number` is always
    /// replaced, since its shards may have a later one that the catalog has lost.
    pub fn change_version(&mut self, min_number: u64, change: impl FnOnce(&mut IndexVersion)) {
        let mut version = self.get_latest_version().clone();
        change(&mut version);
        if version != *self.get_latest_version() || version.number < min_number {
            version.number = min_number.max(version.number + 1);
            self.pending = Some(Box::new(version));
        }
    }
}

/// The inverse of [`build_metadata`].
pub(crate) fn split_metadata(
    metadata: &IndexMetadata,
    is_data_stream: bool,
    schema: SchemaKey,
) -> (IndexIdentity, IndexVersion) {
    let IndexMetadata {
        uuid,
        name,
        version,
        shards,
        home_shard_count,
        mapping: _,
        retention_seconds,
        id_window_seconds,
        creation_time,
    } = metadata.clone();
    (
        IndexIdentity { uuid, name, home_shard_count, creation_time, is_data_stream },
        IndexVersion { number: version, shards, retention_seconds, id_window_seconds, schema },
    )
}

pub(crate) fn build_metadata(
    identity: IndexIdentity,
    version: IndexVersion,
    mapping: Arc<Mapping>,
) -> Arc<IndexMetadata> {
    Arc::new(IndexMetadata {
        uuid: identity.uuid,
        name: identity.name,
        version: version.number,
        shards: version.shards,
        home_shard_count: identity.home_shard_count,
        mapping,
        retention_seconds: version.retention_seconds,
        id_window_seconds: version.id_window_seconds,
        creation_time: identity.creation_time,
    })
}
