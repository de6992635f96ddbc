//! The administrative calls. None reads the cache, and each change is applied once however often it is retried.

use std::sync::Arc;

use bytes::Bytes;
use dunlin_cluster::run_change;
use dunlin_core::{ErrorKind, IndexUuid, Result, ShardId, format_error};
use dunlin_protocol::IndexMetadata;
use dunlin_schema::Mapping;

use super::{CatalogClient, READ_TIMEOUT};
use crate::limits::MUTATION_TIMEOUT;
use crate::messages::*;
use crate::names::check_expression_size;
use crate::records::{IndexRecord, build_metadata};
use crate::types::*;

impl CatalogClient {
    pub(super) async fn send_mutation(&self, mutation: Mutation) -> Result<()> {
        let request = MutationRequest {
            id: self.0.environment.generate_random_u64(),
            tenant: self.1.tenant,
            mutation,
            quota: self.1.quota.clone(),
        };
        let deadline = self.0.environment.get_monotonic_time() + MUTATION_TIMEOUT;
        let attempts = Box::pin(self.0.membership.call_shard_owner(ShardId::CATALOG, &request, deadline));
        run_change(&self.0.environment, attempts).await
    }

    /// Sends a mutation of `indexes`, and drops them from the cache.
    async fn send_index_mutation(&self, indexes: &[IndexUuid], mutation: Mutation) -> Result<()> {
        let result = self.send_mutation(mutation).await;
        self.0.cache.lock().remove_uuids(indexes);
        result
    }

    /// In name order.
    pub async fn describe_indexes(
        &self,
        expression: &str,
        options: ResolveOptions,
    ) -> Result<Vec<IndexDescription>> {
        let (scope, tenant) = (self.1.scope.clone(), self.1.tenant);
        check_expression_size(expression, scope.as_deref())?;
        let request = DescribeRequest { expression: expression.to_owned(), options, scope, tenant };
        let DescribeResponse { records, schemas } = self.read_catalog(request).await?;
        let describe_index = |record: Arc<IndexRecord>| {
            let IndexRecord { identity, current, template_name, settings, aliases, .. } =
                Arc::unwrap_or_clone(record);
            let schema = schemas.get(&current.schema);
            let schema = schema.ok_or_else(|| {
                format_error!(Internal, "the catalog sent no mapping for [{}]", identity.name)
            })?;
            Ok(IndexDescription {
                is_data_stream: identity.is_data_stream,
                metadata: build_metadata(identity, current, schema.mapping.clone()),
                template_name: template_name.map(String::from),
                settings,
                aliases,
                mapping_sources: schema.mapping_sources.clone(),
            })
        };
        records.into_iter().map(describe_index).collect()
    }

    /// Applies `definition` over the matching templates. Fails with `IndexAlreadyExists` or `InvalidIndexName`.
    pub async fn create_index(&self, name: &str, definition: IndexDefinition) -> Result<Arc<IndexMetadata>> {
        self.send_creation(name, definition, false).await
    }

    /// Needs no matching template.
    pub async fn create_data_stream(&self, name: &str) -> Result<Arc<IndexMetadata>> {
        self.send_creation(name, IndexDefinition::default(), true).await
    }

    async fn send_creation(
        &self,
        name: &str,
        definition: IndexDefinition,
        is_data_stream: bool,
    ) -> Result<Arc<IndexMetadata>> {
        self.send_mutation(Mutation::CreateIndex { name: name.to_owned(), definition, is_data_stream })
            .await?;
        let metadata = self.run_with_timeout(READ_TIMEOUT, self.fetch_index(name)).await;
        metadata.map_err(|error| {
            format_error!(OutcomeUnknown, "index [{name}] was created, but cannot be read back: {error}")
        })
    }

    /// Returns once every placed shard has logged the deletion. Skips an index that is already gone.
    pub async fn delete_indexes(&self, indexes: Vec<IndexUuid>) -> Result<()> {
        self.send_index_mutation(&indexes, Mutation::DeleteIndexes(indexes.clone())).await
    }

    /// Returns once the catalog no longer has any of `indexes`. One shard's report of a deletion must not be passed
    /// on earlier, because the index's other shards may still accept writes.
    pub async fn wait_for_deletions(&self, indexes: &[Arc<IndexMetadata>]) -> Result<()> {
        let waits =
            indexes.iter().map(|index| async move {
                match self.refresh_index(index, u64::MAX).await {
                    Err(error) if error.kind != ErrorKind::StaleCatalog => Err(error
                        .add_context(format_args!("cannot confirm the deletion of index [{}]", index.name))),
                    _ => Ok(()),
                }
            });
        futures::future::try_join_all(waits).await.map(drop)
    }

    /// Adds fields. Fails with `InvalidArgument`, changing nothing, if a declared field would change.
    pub async fn update_mapping(
        &self,
        indexes: Vec<IndexUuid>,
        mapping: Mapping,
        mapping_source: Bytes,
    ) -> Result<()> {
        self.declare_and_update_mapping(Vec::new(), indexes, mapping, mapping_source).await
    }

    /// Applies each of `declarations`, a mapping and its source, to some of `indexes`, and then the update: all or none.
    pub async fn declare_and_update_mapping(
        &self,
        declarations: Vec<(Vec<IndexUuid>, Mapping, Bytes)>,
        indexes: Vec<IndexUuid>,
        mapping: Mapping,
        mapping_source: Bytes,
    ) -> Result<()> {
        self.send_index_mutation(
            &indexes,
            Mutation::UpdateMapping {
                indexes: indexes.clone(),
                mapping,
                source: mapping_source,
                declarations,
            },
        )
        .await
    }

    pub async fn update_settings(&self, indexes: Vec<IndexUuid>, settings: IndexSettings) -> Result<()> {
        self.send_index_mutation(&indexes, Mutation::UpdateSettings { indexes: indexes.clone(), settings })
            .await
    }

    /// Applies all of `actions` or none. Fails with `NotFound` if they are only removals and none matches an alias.
    pub async fn update_aliases(&self, actions: Vec<AliasAction>) -> Result<()> {
        self.update_aliases_with_wildcards(actions, Vec::new()).await
    }

    pub async fn update_aliases_with_wildcards(
        &self,
        actions: Vec<AliasAction>,
        wildcards: Vec<RemovalWildcard>,
    ) -> Result<()> {
        self.send_mutation(Mutation::UpdateAliases { actions, wildcards, scope: self.1.scope.clone() }).await
    }

    /// With `must_be_new`, fails with `InvalidArgument` if the name exists.
    pub async fn put_template(&self, template: Template, must_be_new: bool) -> Result<()> {
        self.put_composed_template(template, Vec::new(), must_be_new).await
    }

    /// As [`Self::put_template`], and fails with `InvalidArgument` if one of `required_components` does not exist.
    pub async fn put_composed_template(
        &self,
        template: Template,
        required_components: Vec<String>,
        must_be_new: bool,
    ) -> Result<()> {
        self.send_mutation(Mutation::PutTemplate {
            template: Arc::new(template),
            required_components,
            must_be_new,
        })
        .await
    }

    /// `pattern` is a comma-separated list of names, wildcards and exclusions. No match gives an empty list.
    pub async fn list_templates(&self, kind: TemplateKind, pattern: &str) -> Result<Vec<Template>> {
        self.read_catalog(ListTemplatesRequest(kind, pattern.to_owned())).await
    }

    /// Fails with `NotFound` if a name without wildcards does not exist.
    pub async fn delete_templates(&self, kind: TemplateKind, pattern: &str) -> Result<()> {
        self.send_mutation(Mutation::DeleteTemplates { kind, pattern: pattern.to_owned() }).await
    }

    /// Also changes the retention of the indexes that use the policy.
    pub async fn put_lifecycle_policy(&self, policy: LifecyclePolicy) -> Result<()> {
        self.send_mutation(Mutation::PutPolicy(Arc::new(policy))).await
    }

    pub async fn list_lifecycle_policies(&self, pattern: &str) -> Result<Vec<LifecyclePolicy>> {
        self.read_catalog(ListPoliciesRequest(pattern.to_owned())).await
    }

    /// Fails with `NotFound`, or with `InvalidArgument` while an index uses the policy.
    pub async fn delete_lifecycle_policy(&self, name: &str) -> Result<()> {
        self.send_mutation(Mutation::DeletePolicy(name.to_owned())).await
    }

    pub async fn put_resource(
        &self,
        namespace: &str,
        key: &str,
        value: Bytes,
        condition: ResourceCondition,
    ) -> Result<()> {
        self.put_resources(vec![(namespace.to_owned(), key.to_owned(), value, condition)]).await
    }

    /// Applies all of `writes` or none. Each is a namespace, a key, a value and a condition.
    pub async fn put_resources(&self, writes: Vec<ResourceWrite>) -> Result<()> {
        self.send_mutation(Mutation::PutResources(writes)).await
    }

    pub async fn get_resource(&self, namespace: &str, key: &str) -> Result<Option<Bytes>> {
        let request = ReadResourcesRequest { namespace: namespace.to_owned(), key: Some(key.to_owned()) };
        Ok(self.read_catalog(request).await?.pop().map(|(_, value)| value))
    }

    /// In key order.
    pub async fn list_resources(&self, namespace: &str) -> Result<Vec<(String, Bytes)>> {
        self.read_catalog(ReadResourcesRequest { namespace: namespace.to_owned(), key: None }).await
    }

    /// The namespaces that start with `prefix` and have a resource, in ascending order.
    pub async fn list_resource_namespaces(&self, prefix: &str) -> Result<Vec<String>> {
        self.read_catalog(ListNamespacesRequest(prefix.to_owned())).await
    }

    /// Fails with `NotFound`.
    pub async fn delete_resource(&self, namespace: &str, key: &str) -> Result<()> {
        self.delete_resources(namespace, vec![key.to_owned()], Vec::new()).await
    }

    /// Deletes `keys` and applies `writes`. If a key is missing, it fails with `NotFound` and changes nothing.
    pub async fn delete_resources(
        &self,
        namespace: &str,
        keys: Vec<String>,
        writes: Vec<ResourceWrite>,
    ) -> Result<()> {
        self.send_mutation(Mutation::DeleteResources { namespace: namespace.to_owned(), keys, writes }).await
    }
}
