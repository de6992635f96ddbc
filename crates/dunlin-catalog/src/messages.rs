//! What catalog clients and the service exchange. Every request may be repeated.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{IndexUuid, Result};
use dunlin_protocol::{IndexMetadata, Rpc, declare_rpc};
use dunlin_schema::Mapping;
use serde::{Deserialize, Serialize};

use crate::records::{IndexIdentity, IndexRecord, IndexVersion, Schema, SchemaKey};
use crate::types::*;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Lookup {
    Index(String),
    WriteTarget(String),
    /// As `WriteTarget`. A [`CreationRequest`] first creates the name if it is unknown.
    Creation(String, AutoCreate, Option<Arc<IndexQuota>>),
    Expression(String, ResolveOptions, Option<Arc<NameScope>>),
}

/// Identifies the result of a look-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ResultTag {
    /// Of the catalog state that gave it. While that is the same, the look-up is not even evaluated.
    pub generation: Generation,
    pub digest: u128,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Generation {
    /// Drawn when the catalog is loaded.
    pub ownership_id: u64,
    pub index_change_count: u64,
}

/// Each look-up comes with the tag of the caller's cached result, and succeeds or fails by itself.
#[derive(Serialize, Deserialize)]
pub(crate) struct LookupRequest(pub Vec<(Lookup, Option<ResultTag>)>);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct LookupResponse {
    pub results: Vec<Result<LookupResult>>,
    pub mappings: BTreeMap<SchemaKey, Arc<Mapping>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct LookupResult {
    pub tag: ResultTag,
    /// `None` if the caller's cached result is still right.
    pub indexes: Option<Vec<FoundIndex>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct FoundIndex {
    pub identity: IndexIdentity,
    pub version: IndexVersion,
    pub alias_filters: Vec<Bytes>,
}

declare_rpc!(200, LookupRequest => LookupResponse);

/// Look-ups of which some are creations. It is answered after a write, so it is as confirmed as a [`ConfirmedRead`].
#[derive(Serialize, Deserialize)]
pub(crate) struct CreationRequest {
    /// As in [`MutationRequest`]. A repeat creates nothing.
    pub id: u64,
    pub tenant: u64,
    pub lookups: LookupRequest,
}

declare_rpc!(208, CreationRequest => LookupResponse, is_change = true);

/// One expression that failed with `LimitExceeded` in a [`LookupRequest`], or is too large for one.
#[derive(Serialize, Deserialize)]
pub(crate) struct ExclusiveLookupRequest {
    pub lookup: Lookup,
    pub known_tag: Option<ResultTag>,
    pub tenant: u64,
}

declare_rpc!(216, ExclusiveLookupRequest => LookupResponse);

#[derive(Serialize, Deserialize)]
pub(crate) struct MutationRequest {
    /// Drawn by the caller, and the same in every repeat.
    pub id: u64,
    /// Whose share of the recorded decisions the request uses.
    pub tenant: u64,
    pub mutation: Mutation,
    pub quota: Option<Arc<IndexQuota>>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Mutation {
    CreateIndex {
        name: String,
        definition: IndexDefinition,
        is_data_stream: bool,
    },
    DeleteIndexes(Vec<IndexUuid>),
    UpdateMapping {
        indexes: Vec<IndexUuid>,
        mapping: Mapping,
        source: Bytes,
        /// Applied first, each to some of `indexes`.
        declarations: Vec<(Vec<IndexUuid>, Mapping, Bytes)>,
    },
    UpdateSettings {
        indexes: Vec<IndexUuid>,
        settings: IndexSettings,
    },
    /// Has no effect if the index already has more than `known_shard_count` shards.
    GrowIndex {
        index: IndexUuid,
        known_shard_count: usize,
        is_newest_shard_hot: bool,
    },
    UpdateAliases {
        actions: Vec<AliasAction>,
        wildcards: Vec<RemovalWildcard>,
        scope: Option<Arc<NameScope>>,
    },
    PutTemplate {
        template: Arc<Template>,
        required_components: Vec<String>,
        must_be_new: bool,
    },
    DeleteTemplates {
        kind: TemplateKind,
        pattern: String,
    },
    PutPolicy(Arc<LifecyclePolicy>),
    DeletePolicy(String),
    PutResources(Vec<ResourceWrite>),
    DeleteResources {
        namespace: String,
        keys: Vec<String>,
        /// Applied in the same transaction.
        writes: Vec<ResourceWrite>,
    },
}

/// The namespace, the key, the new value, and the condition on the stored value.
pub type ResourceWrite = (String, String, Bytes, ResourceCondition);

declare_rpc!(201, MutationRequest => (), is_change = true);

#[derive(Serialize, Deserialize)]
pub(crate) struct DescribeRequest {
    pub expression: String,
    pub options: ResolveOptions,
    pub scope: Option<Arc<NameScope>>,
    pub tenant: u64,
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct DescribeResponse {
    pub records: Vec<Arc<IndexRecord>>,
    pub schemas: BTreeMap<SchemaKey, Arc<Schema>>,
}

declare_rpc!(202, DescribeRequest => DescribeResponse, policy = Retained);

#[derive(Serialize, Deserialize)]
pub(crate) struct ListTemplatesRequest(pub TemplateKind, pub String);

declare_rpc!(203, ListTemplatesRequest => Vec<Template>, policy = Retained);

#[derive(Serialize, Deserialize)]
pub(crate) struct ListPoliciesRequest(pub String);

declare_rpc!(204, ListPoliciesRequest => Vec<LifecyclePolicy>, policy = Retained);

/// Reads one key of a namespace, or all of them.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadResourcesRequest {
    pub namespace: String,
    pub key: Option<String>,
}

declare_rpc!(205, ReadResourcesRequest => Vec<(String, Bytes)>, policy = Retained);

/// Lists the namespaces that start with this prefix and have a resource.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListNamespacesRequest(pub String);

declare_rpc!(215, ListNamespacesRequest => Vec<String>, policy = Retained);

/// A shard that lost its log, or got an older head, lacks changes that the catalog considers delivered.
#[derive(Serialize, Deserialize)]
pub struct RedeliveryRequest {
    pub shard: dunlin_core::ShardId,
    /// The version that the shard has of each index.
    pub versions: Vec<(IndexUuid, u64)>,
}

declare_rpc!(219, RedeliveryRequest => ());

/// Asks for the latest version of each index, and its shards. `None` for an index that the catalog lacks.
#[derive(Serialize, Deserialize)]
pub struct ListShardsRequest(pub Vec<IndexUuid>);

declare_rpc!(222, ListShardsRequest => Vec<Option<(u64, Vec<dunlin_core::ShardId>)>>);

/// Asks which of these indexes are being deleted. It is as confirmed as a [`ConfirmedRead`].
#[derive(Serialize, Deserialize)]
pub struct ListDeletionsRequest(pub Vec<IndexUuid>);

declare_rpc!(223, ListDeletionsRequest => Vec<IndexUuid>);

/// Asks a searcher for the index of this exact name, and whether it is a data stream. The answer may be stale.
#[derive(Serialize, Deserialize)]
pub(crate) struct CachedIndexRequest(pub String);

declare_rpc!(206, CachedIndexRequest => Option<(Arc<IndexMetadata>, bool)>);

/// Asks a searcher to include these look-ups in its next batch to shard 0.
#[derive(Serialize, Deserialize)]
pub(crate) struct RelayedLookupRequest(pub LookupRequest);

declare_rpc!(207, RelayedLookupRequest => LookupResponse);

/// A read that only an owner without its ownership lease answers, with the time since its ownership was last confirmed.
/// An owner that holds the lease returns `None`, and answers `R`. Its method is that of `R` plus 25.
#[derive(Serialize, Deserialize)]
pub(crate) struct StaleRead<R>(pub R);

impl<R: Rpc> Rpc for StaleRead<R> {
    const METHOD: u16 = R::METHOD + 25;
    const NAME: &str = "StaleRead";
    const MESSAGE_POLICY: dunlin_protocol::MessagePolicy = R::MESSAGE_POLICY;
    type Response = Option<(R::Response, Duration)>;
}

/// A read that is answered only after the store has confirmed the ownership of shard 0, so it trusts no clock.
/// Its method is that of `R` plus 50.
#[derive(Serialize, Deserialize)]
pub(crate) struct ConfirmedRead<R>(pub R);

impl<R: Rpc> Rpc for ConfirmedRead<R> {
    const METHOD: u16 = R::METHOD + 50;
    const NAME: &str = "ConfirmedRead";
    const MESSAGE_POLICY: dunlin_protocol::MessagePolicy = R::MESSAGE_POLICY;
    type Response = R::Response;
}
