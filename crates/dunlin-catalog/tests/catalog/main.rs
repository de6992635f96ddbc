//! The catalog through its client, in virtual time.

mod atomicity;
mod deliveries;
mod fixture;
mod isolation;
mod resources;
mod write_targets;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_catalog::*;
use dunlin_core::{ErrorKind, Result};
use dunlin_protocol::IndexChange;
use dunlin_schema::{FieldMapping, FieldType, Mapping};
use fixture::{Fixture, LOG_ROUND, SHARD_COUNT};
use futures::future::join_all;

fn get_error_kind<T>(result: Result<T>) -> Option<ErrorKind> {
    result.err().map(|error| error.kind)
}

fn create_mapping(fields: &[(&str, FieldType)]) -> Mapping {
    Mapping {
        fields: fields
            .iter()
            .map(|(path, field_type)| ((*path).to_owned(), FieldMapping::new(*field_type)))
            .collect(),
        ..Mapping::default()
    }
}

fn create_template(kind: TemplateKind, name: &str, priority: i64, fields: &[(&str, FieldType)]) -> Template {
    let mapping_source = Bytes::copy_from_slice(name.as_bytes());
    Template {
        kind,
        name: name.to_owned(),
        patterns: vec!["logs-*".to_owned()],
        priority,
        composed_of: Vec::new(),
        is_data_stream: false,
        definition: IndexDefinition { mapping: create_mapping(fields), mapping_source, ..Default::default() },
        source: Bytes::new(),
    }
}

async fn list_uuids(fixture: &Fixture, expression: &str) -> Vec<dunlin_core::IndexUuid> {
    let indexes = fixture.client.describe_indexes(expression, Default::default()).await.unwrap();
    indexes.iter().map(|index| index.metadata.uuid).collect()
}

async fn add_alias(
    fixture: &Fixture,
    expression: &str,
    alias: &str,
    filter: Option<&'static str>,
    is_write_index: Option<bool>,
) -> AliasAction {
    let definition = AliasDefinition { filter: filter.map(Bytes::from), is_write_index };
    let change = AliasChange::Add { aliases: vec![alias.to_owned()], definition };
    AliasAction { indexes: list_uuids(fixture, expression).await, change }
}

async fn remove_aliases(
    fixture: &Fixture,
    expression: &str,
    patterns: &[&str],
    must_exist: bool,
) -> AliasAction {
    let patterns = patterns.iter().map(|&pattern| pattern.to_owned()).collect();
    AliasAction {
        indexes: list_uuids(fixture, expression).await,
        change: AliasChange::Remove { patterns, must_exist },
    }
}

fn create_sharded_definition(home_shard_count: u16) -> IndexDefinition {
    IndexDefinition {
        settings: IndexSettings { home_shard_count: Some(home_shard_count), ..Default::default() },
        ..Default::default()
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_creations_share_writes_uuids_and_one_stored_mapping() {
    let fixture = Fixture::start().await;
    let template = create_template(TemplateKind::Composable, "logs", 0, &[("level", FieldType::Keyword)]);
    fixture.client.put_template(template, false).await.unwrap();
    let names: Vec<_> = (0..4_000).map(|index| format!("logs-{index}")).collect();
    let create_all = async |client: CatalogClient| {
        let targets =
            join_all(names.iter().map(|name| client.resolve_write_target(name, AutoCreate::Index))).await;
        targets.into_iter().map(|target| target.unwrap().metadata).collect::<Vec<_>>()
    };
    let (first, second) =
        tokio::join!(create_all(fixture.create_client()), create_all(fixture.create_client()));
    assert!(first == second && first.iter().all(|index| Arc::ptr_eq(&index.mapping, &first[0].mapping)));
    assert_eq!(first[0].retention_seconds, Some(DEFAULT_RETENTION_SECONDS));
    let mut counts_by_shard = [0; SHARD_COUNT];
    first.iter().for_each(|index| counts_by_shard[usize::from(index.shards[0].0)] += 1);
    assert_eq!(counts_by_shard, [0, 500, 667, 500, 667, 500, 666, 500]);
    assert!(fixture.storage.lock().write_count <= 3);
    assert_eq!(fixture.storage.lock().entries.keys().filter(|key| key.starts_with("schema/")).count(), 1);

    fixture.move_catalog();
    assert!(create_all(fixture.create_client()).await == first);
    fixture.client.delete_indexes(first.iter().map(|index| index.uuid).collect()).await.unwrap();
    assert!(fixture.storage.lock().entries.keys().all(|key| key.starts_with("request/")
        || key.starts_with("template/")
        || key == "resource/8/upgrades/mapping_parser"));
}

#[tokio::test(start_paused = true)]
async fn quota_is_exact_under_concurrent_creations_and_after_deletions() {
    let fixture = Fixture::start().await;
    fixture.create_indexes(&["other-1", "other-2"]).await;
    let quota = Arc::new(IndexQuota {
        key_name: "key".into(),
        expression: "a-*".into(),
        max_index_count: 5,
        is_cluster_admin: false,
    });
    let create_index = async |number: usize| {
        let (client, name) = (fixture.create_client().with_quota(Some(quota.clone())), format!("a-{number}"));
        let result = match number % 2 {
            0 => client.create_index(&name, Default::default()).await,
            _ => client.resolve_write_target(&name, AutoCreate::Index).await.map(|target| target.metadata),
        };
        result.inspect_err(|error| assert_eq!(error.kind, ErrorKind::LimitExceeded)).map(|index| index.uuid)
    };
    let uuids: Vec<_> = join_all((0..20).map(&create_index)).await.into_iter().flatten().collect();
    assert_eq!(uuids.len(), 5);
    fixture.client.delete_indexes(uuids[..2].to_vec()).await.unwrap();
    assert_eq!(join_all((20..40).map(&create_index)).await.into_iter().flatten().count(), 2);
}

#[tokio::test(start_paused = true)]
async fn refuses_invalid_and_taken_names() {
    let fixture = Fixture::start().await;
    fixture.create_indexes(&["logs", ".kibana", "日志-é"]).await;
    fixture
        .client
        .update_aliases(vec![add_alias(&fixture, "logs", "current", None, None).await])
        .await
        .unwrap();
    for name in
        ["", "Logs", "_logs", "-logs", "..", "a b", "a,b", "a*", "a/b", "a:b", "a\n", &"é".repeat(128)]
    {
        let result = fixture.client.resolve_write_target(name, AutoCreate::Index).await;
        assert_eq!(get_error_kind(result), Some(ErrorKind::InvalidIndexName), "{name:?}");
    }
    for (name, expected) in
        [("logs", ErrorKind::IndexAlreadyExists), ("current", ErrorKind::InvalidIndexName)]
    {
        assert_eq!(
            get_error_kind(fixture.client.create_index(name, Default::default()).await),
            Some(expected)
        );
    }
    assert_eq!(
        get_error_kind(fixture.client.resolve_write_target("new", AutoCreate::Never).await),
        Some(ErrorKind::IndexNotFound)
    );
    assert_eq!(get_error_kind(fixture.client.get_index("current").await), Some(ErrorKind::IndexNotFound));
}

#[tokio::test(start_paused = true)]
async fn resolves_wildcards_exclusions_aliases_and_options() {
    let fixture = Fixture::start().await;
    fixture.create_indexes(&["a1", "a2", "b1"]).await;
    let settings = IndexSettings { is_hidden: Some(true), ..Default::default() };
    fixture.client.create_index("a3", IndexDefinition { settings, ..Default::default() }).await.unwrap();
    let actions = vec![
        add_alias(&fixture, "a*", "errors", Some("e"), None).await,
        add_alias(&fixture, "a1", "warnings", Some("w"), None).await,
        add_alias(&fixture, "a3", "audit", None, None).await,
        add_alias(&fixture, "a2", "plain", None, None).await,
    ];
    fixture.client.update_aliases(actions).await.unwrap();
    let default = ResolveOptions::default();
    for (expression, options, expected) in [
        ("b1,a1,b1", default, "a1 b1"),
        ("_all", default, "a1 a2 b1"),
        ("", default, "no such index []"),
        ("", ResolveOptions { ignore_unavailable: true, ..default }, ""),
        ("audit", default, "a3"),
        ("aud*", default, ""),
        ("aud*", ResolveOptions { expand_hidden: true, ..default }, "a3"),
        ("audit,a*,-aud*", default, "a1 a2"),
        ("errors,-a1*", default, "a2[e]"),
        ("errors,-a1", ResolveOptions { ignore_unavailable: true, ..default }, "a2[e]"),
        ("*1", default, "a1 b1"),
        ("*,-a1", default, "a2 b1"),
        ("a*,-a*,a2", default, "a2"),
        ("a1,-a1", default, "no such index [-a1]"),
        ("a*", ResolveOptions { expand_hidden: true, ..default }, "a1 a2 a3"),
        ("errors,warnings", default, "a1[e][w] a2[e]"),
        ("a1,errors,plain", default, "a1 a2"),
        ("warn*", default, "a1[w]"),
        ("warn*", ResolveOptions { allow_aliases: false, ..default }, ""),
        ("a1,a", default, "no such index [a]"),
        ("a1,a", ResolveOptions { ignore_unavailable: true, ..default }, "a1"),
        ("c*", default, ""),
        ("a1,c*", ResolveOptions { allow_no_indices: false, ..default }, "no such index [c*]"),
    ] {
        assert_eq!(fixture.format_resolution(expression, options).await, expected, "{expression}");
    }
}

#[tokio::test(start_paused = true)]
async fn wildcard_sees_every_change_and_cached_names_outlast_catalog_outage() {
    let fixture = Fixture::start().await;
    let (reader, options) = (fixture.create_client(), ResolveOptions::default());
    fixture.create_indexes(&["a1"]).await;
    let first = reader.resolve_expression("a*", options).await.unwrap();
    fixture.create_indexes(&["b1"]).await;
    fixture.move_catalog();
    assert!(Arc::ptr_eq(&first, &reader.resolve_expression("a*", options).await.unwrap()));
    fixture.create_indexes(&["a2"]).await;
    let check_count = fixture.storage.lock().lease_check_count;
    let results = join_all((0..100).map(|_| reader.resolve_expression("a*", options))).await;
    assert!(results.into_iter().all(|indexes| indexes.unwrap().len() == 2));
    assert_eq!(fixture.storage.lock().lease_check_count, check_count + 1);

    // The owner is fenced, and no successor exists.
    fixture.storage.lock().epoch += 1;
    assert_eq!(reader.resolve_expression("a2,a1", options).await.unwrap().len(), 2);
    assert_eq!(reader.get_cached_indexes(&[("a2", AutoCreate::Index)])[0].as_ref().unwrap().name, "a2");
    assert_eq!(get_error_kind(reader.resolve_expression("a*", options).await), Some(ErrorKind::Unavailable));
    assert_eq!(
        get_error_kind(reader.create_index("a1", Default::default()).await),
        Some(ErrorKind::Unavailable)
    );
    fixture.move_catalog();
    assert_eq!(reader.resolve_expression("a*", options).await.unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn alias_changes_are_atomic_and_redirect_writes_at_once() {
    let fixture = Fixture::start().await;
    fixture.create_indexes(&["a1", "a2"]).await;
    let writer = fixture.create_client();
    let resolve = async || {
        writer
            .resolve_write_target("w", AutoCreate::Index)
            .await
            .map(|target| (target.metadata.name.clone(), target.is_alias))
    };
    fixture.client.update_aliases(vec![add_alias(&fixture, "a1", "w", None, None).await]).await.unwrap();
    assert_eq!(resolve().await, Ok(("a1".to_owned(), true)));
    for invalid_action in [
        add_alias(&fixture, "a*", "w", None, Some(true)).await,
        add_alias(&fixture, "a1", "a2", None, None).await,
    ] {
        let result = fixture
            .client
            .update_aliases(vec![add_alias(&fixture, "a2", "w", None, Some(true)).await, invalid_action])
            .await;
        assert_eq!(
            (get_error_kind(result), resolve().await),
            (Some(ErrorKind::InvalidArgument), Ok(("a1".to_owned(), true)))
        );
    }
    fixture.client.update_aliases(vec![add_alias(&fixture, "a2", "w", None, None).await]).await.unwrap();
    assert_eq!(get_error_kind(resolve().await), Some(ErrorKind::InvalidArgument));
    let removal = remove_aliases(&fixture, "a1", &["w*"], true).await;
    fixture.client.update_aliases(vec![removal.clone()]).await.unwrap();
    assert_eq!(resolve().await, Ok(("a2".to_owned(), true)));
    assert_eq!(get_error_kind(fixture.client.update_aliases(vec![removal]).await), Some(ErrorKind::NotFound));
}

fn create_scope(granted_patterns: &[&str]) -> Option<Arc<NameScope>> {
    let granted_patterns: Vec<_> = granted_patterns.iter().map(|&pattern| pattern.to_owned()).collect();
    Some(Arc::new(NameScope {
        visible_patterns: granted_patterns.clone(),
        granted_patterns,
        required_patterns: None,
    }))
}

#[tokio::test(start_paused = true)]
async fn scope_selects_the_names_that_both_patterns_match() {
    let fixture = Fixture::start().await;
    let names = ["a", "aa", "ab", "aba", "abb", "b", "ba", "bab"];
    fixture.create_indexes(&names).await;
    let patterns = ["*", "a", "ab", "a*", "ab*", "*a", "*b*", "a*a", "b*b", "c*"];
    let options = ResolveOptions { ignore_unavailable: true, ..ResolveOptions::default() };
    for (term, granted) in patterns.iter().flat_map(|term| patterns.map(|granted| (*term, granted))) {
        // The names are in this client's cache, which must not bypass the scope.
        let client = fixture.client.with_scope(create_scope(&[granted, "bab"]));
        let indexes = client.resolve_expression(term, options).await.unwrap();
        let is_expected = |name: &&str| {
            dunlin_core::matches_wildcard(term, name)
                && (dunlin_core::matches_wildcard(granted, name) || *name == "bab")
        };
        assert_eq!(
            Vec::from_iter(indexes.iter().map(|index| index.metadata.name.as_str())),
            Vec::from_iter(names.into_iter().filter(is_expected)),
            "{term} {granted}"
        );
    }
    let indexes = fixture.client.with_scope(create_scope(&[])).resolve_expression("*", options).await;
    assert!(indexes.unwrap().is_empty());
}

#[tokio::test(start_paused = true)]
async fn alias_action_changes_only_its_uuids_within_the_scope() {
    let fixture = Fixture::start().await;
    fixture.create_indexes(&["own-1", "own-2", "other-1"]).await;
    let client = fixture.client.with_scope(create_scope(&["own-*"]));
    let replaced_index_action = add_alias(&fixture, "own-2", "own-alias", None, None).await;
    client.delete_indexes(replaced_index_action.indexes.clone()).await.unwrap();
    fixture.create_indexes(&["own-2"]).await;
    for (action, expected_kind) in [
        (add_alias(&fixture, "absent*", "own-alias", None, None).await, ErrorKind::InvalidArgument),
        (add_alias(&fixture, "*-1", "own-alias", None, None).await, ErrorKind::Forbidden),
        (add_alias(&fixture, "own-1", "other-alias", None, None).await, ErrorKind::Forbidden),
        (replaced_index_action, ErrorKind::IndexNotFound),
    ] {
        assert_eq!(get_error_kind(client.update_aliases(vec![action]).await), Some(expected_kind));
        assert_eq!(fixture.format_resolution("*-alias", Default::default()).await, "");
    }
}

#[tokio::test(start_paused = true)]
async fn alias_request_has_bounded_work() {
    let fixture = Fixture::start().await;
    fixture.create_indexes(&["a"]).await;
    let create_action = |indexes, alias_count| {
        let aliases = (0..alias_count).map(|number| format!("alias-{number}")).collect();
        AliasAction { indexes, change: AliasChange::Add { aliases, definition: Default::default() } }
    };
    let indexes = list_uuids(&fixture, "a").await;
    fixture.client.update_aliases(vec![create_action(indexes.clone(), 20_000)]).await.unwrap();
    let removal = remove_aliases(&fixture, "a", &["x*"; 1_000], false).await;
    for action in [create_action(indexes.repeat(1_000), 1_000), removal] {
        let result = fixture.client.update_aliases(vec![action]).await;
        assert_eq!(get_error_kind(result), Some(ErrorKind::LimitExceeded));
    }
    fixture.client.update_aliases(vec![remove_aliases(&fixture, "a", &["*"], true).await]).await.unwrap();
    assert_eq!(fixture.format_resolution("alias-*", Default::default()).await, "");
}

#[tokio::test(start_paused = true)]
async fn templates_apply_by_precedence() {
    use FieldType::*;
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    client
        .put_template(create_template(TemplateKind::Legacy, "high", 2, &[("a", Long)]), true)
        .await
        .unwrap();
    client
        .put_template(create_template(TemplateKind::Legacy, "low", 1, &[("a", Text), ("b", Ip)]), true)
        .await
        .unwrap();
    let index = client.resolve_write_target("logs-1", AutoCreate::Index).await.unwrap().metadata;
    assert_eq!(*index.mapping, create_mapping(&[("a", Long), ("b", Ip)]));

    let mut template = create_template(TemplateKind::Composable, "stream", 5, &[("c", Date)]);
    (template.composed_of, template.is_data_stream) = (vec!["base".to_owned()], true);
    template.definition.aliases = BTreeMap::from([("{index}-alias".to_owned(), AliasDefinition::default())]);
    client.put_template(template.clone(), true).await.unwrap();
    client
        .put_template(create_template(TemplateKind::Composable, "weak", 4, &[("e", Long)]), true)
        .await
        .unwrap();
    for (name, field_type) in [("logs-2", Boolean), ("logs-3", Double)] {
        client
            .put_template(
                create_template(TemplateKind::Component, "base", 0, &[("c", Long), ("d", field_type)]),
                false,
            )
            .await
            .unwrap();
        assert!(client.resolve_write_target(name, AutoCreate::Index).await.unwrap().is_data_stream);
        let description =
            client.describe_indexes(&format!("{name}-alias"), Default::default()).await.unwrap().remove(0);
        assert_eq!(*description.metadata.mapping, create_mapping(&[("c", Date), ("d", field_type)]));
        assert_eq!(description.mapping_sources, ["base", "stream"]);
        assert_eq!((index.id_window_seconds, description.metadata.id_window_seconds), (None, Some(900)));
        let settings = IndexSettings { id_window: Some(Retention::Forever), ..Default::default() };
        let removal = client.update_settings(vec![description.metadata.uuid], settings).await;
        assert_eq!(get_error_kind(removal), Some(ErrorKind::InvalidArgument));
    }
    assert_eq!(
        get_error_kind(client.create_index("logs-4", Default::default()).await),
        Some(ErrorKind::InvalidArgument)
    );
    assert_eq!(
        get_error_kind(client.put_template(template.clone(), true).await),
        Some(ErrorKind::InvalidArgument)
    );
    assert_eq!(
        get_error_kind(client.delete_templates(TemplateKind::Component, "base").await),
        Some(ErrorKind::InvalidArgument)
    );
    assert_eq!(
        get_error_kind(client.delete_templates(TemplateKind::Legacy, "weak").await),
        Some(ErrorKind::NotFound)
    );
    client.delete_templates(TemplateKind::Composable, "w*").await.unwrap();
    assert_eq!(client.list_templates(TemplateKind::Composable, "*").await.unwrap(), [template]);
}

#[tokio::test(start_paused = true)]
async fn new_version_resolves_only_after_home_shard_has_logged_it() {
    let fixture = Fixture::start().await;
    let index = fixture.client.create_index("logs", Default::default()).await.unwrap();
    fixture.storage.lock().unavailable_shard = Some(index.shards[0]);
    fixture.client.request_growth(&index, index.shards[0]);
    fixture.advance_time(Duration::from_secs(20)).await;
    fixture.move_catalog();
    assert_eq!(fixture.create_client().get_index("logs").await.unwrap(), index);

    fixture.storage.lock().unavailable_shard = None;
    let grown = fixture.create_client().refresh_index(&index, 2).await.unwrap();
    assert_eq!((grown.version, grown.home_shard_count, grown.shards[0]), (2, 1, index.shards[0]));
    assert_ne!(grown.shards[0].0 % 2, grown.shards[1].0 % 2, "both shards have one owner");
    let is_logged = |shard| {
        let storage = fixture.storage.lock();
        storage.logged_changes.iter().any(
            |change| matches!(change, (at, IndexChange::Update(logged)) if at == shard && *logged == grown),
        )
    };
    assert!(grown.shards.iter().all(is_logged));

    // A writer with the old entry learns of the new one, and causes no further growth.
    fixture.client.request_growth(&index, index.shards[0]);
    fixture.advance_time(Duration::from_secs(5)).await;
    assert_eq!(fixture.client.get_index("logs").await.unwrap(), grown);
}

#[tokio::test(start_paused = true)]
async fn index_grows_again_at_once_only_if_its_newest_shard_is_hot() {
    let fixture = Fixture::start().await;
    let mut index = fixture.client.create_index("logs", Default::default()).await.unwrap();
    for (hot_shard_index, expected_count) in [(0, 2), (0, 2), (1, 4), (1, 4)] {
        fixture.client.request_growth(&index, index.shards[hot_shard_index]);
        fixture.advance_time(Duration::from_secs(3)).await;
        index = fixture.client.get_index("logs").await.unwrap();
        assert_eq!(index.shards.len(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn index_grows_to_one_shard_per_indexer_or_four() {
    let fixture = Fixture::start().await;
    let mut index = fixture.client.create_index("logs", Default::default()).await.unwrap();
    for expected_count in [2, 3, 4, 4] {
        fixture.client.request_growth(&index, index.shards[0]);
        fixture.advance_time(Duration::from_secs(15)).await;
        index = fixture.client.get_index("logs").await.unwrap();
        assert_eq!(index.shards.len(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_resumes_after_failover_and_blocks_recreation_until_logged() {
    let fixture = Fixture::start().await;
    let index = fixture.client.create_index("logs", create_sharded_definition(3)).await.unwrap();
    fixture.storage.lock().unavailable_shard = Some(index.shards[2]);
    let list_deleted_shards = || {
        let storage = fixture.storage.lock();
        let deletions = storage
            .logged_changes
            .iter()
            .filter(|(_, change)| matches!(change, IndexChange::Delete(uuid) if *uuid == index.uuid));
        deletions.map(|(shard, _)| *shard).collect::<std::collections::BTreeSet<_>>().len()
    };
    let deletion = async {
        fixture.client.delete_indexes(vec![index.uuid]).await.unwrap();
        assert_eq!(list_deleted_shards(), 3);
    };
    let recreation = async {
        fixture.advance_time(2 * LOG_ROUND).await;
        assert_eq!(fixture.format_resolution("l*", Default::default()).await, "logs");
        let target = fixture.create_client().resolve_write_target("logs", AutoCreate::Index).await.unwrap();
        assert_eq!((list_deleted_shards(), target.metadata.uuid == index.uuid), (3, false));
    };
    let faults = async {
        fixture.advance_time(Duration::from_secs(2)).await;
        fixture.move_catalog();
        fixture.advance_time(Duration::from_secs(2)).await;
        fixture.storage.lock().unavailable_shard = None;
    };
    tokio::join!(deletion, recreation, faults);
    assert_eq!(get_error_kind(fixture.client.refresh_index(&index, 2).await), Some(ErrorKind::StaleCatalog));
}

#[tokio::test(start_paused = true)]
async fn fenced_owner_with_stopped_clock_answers_no_mutation() {
    let fixture = Fixture::start().await;
    fixture.storage.lock().epoch += 1;
    fixture.storage.lock().is_clock_stopped = true;
    let no_op = fixture.client.delete_indexes(vec![dunlin_core::IndexUuid(1)]).await;
    assert_eq!(get_error_kind(no_op), Some(ErrorKind::OutcomeUnknown));
    assert_eq!(
        get_error_kind(fixture.client.delete_resource("keys", "a").await),
        Some(ErrorKind::OutcomeUnknown)
    );
}

#[tokio::test(start_paused = true)]
async fn fenced_owner_with_stopped_clock_answers_no_read_that_decides_a_write() {
    let fixture = Fixture::start().await;
    let definition =
        IndexDefinition { aliases: [("alias".to_owned(), Default::default())].into(), ..Default::default() };
    fixture.client.create_index("logs", definition).await.unwrap();
    fixture.storage.lock().epoch += 1;
    fixture.storage.lock().is_clock_stopped = true;
    let (client, expected_kind) = (fixture.create_client(), Some(ErrorKind::Unavailable));
    // Its shard checks this result.
    client.resolve_write_target("logs", AutoCreate::Index).await.unwrap();
    for (name, auto_create) in [
        ("alias", AutoCreate::Index),
        ("missing", AutoCreate::RequireAlias),
        ("logs", AutoCreate::RequireAlias),
    ] {
        assert_eq!(
            get_error_kind(client.resolve_write_target(name, auto_create).await),
            expected_kind,
            "{name}"
        );
    }
    let client = client.with_confirmed_reads(true);
    assert_eq!(get_error_kind(client.describe_indexes("*", Default::default()).await), expected_kind);
    assert_eq!(get_error_kind(client.fetch_expression("*", Default::default()).await), expected_kind);
    assert_eq!(get_error_kind(client.list_resources("keys").await), expected_kind);
}

#[tokio::test(start_paused = true)]
async fn change_is_applied_once_whenever_its_owner_is_fenced() {
    let fixture = Fixture::start().await;
    for delay in [LOG_ROUND / 4, 3 * LOG_ROUND / 4] {
        let name = format!("logs-{}", delay.as_millis());
        let fence_owner = async || {
            fixture.advance_time(delay).await;
            fixture.move_catalog();
        };
        tokio::join!(fixture.client.create_index(&name, Default::default()), fence_owner()).0.unwrap();
        tokio::join!(
            fixture.client.put_resource("keys", &name, "1".into(), ResourceCondition::Absent),
            fence_owner()
        )
        .0
        .unwrap();
        tokio::join!(fixture.client.delete_resource("keys", &name), fence_owner()).0.unwrap();
    }
    assert_eq!(fixture.format_resolution("*", Default::default()).await, "logs-150 logs-50");
}

#[tokio::test(start_paused = true)]
async fn concurrent_mapping_updates_accumulate_and_conflict_changes_nothing() {
    let fixture = Fixture::start().await;
    fixture.create_indexes(&["a", "b"]).await;
    let uuids = [
        fixture.client.get_index("a").await.unwrap().uuid,
        fixture.client.get_index("b").await.unwrap().uuid,
    ];
    let update =
        |indexes: &[_], mapping| fixture.client.update_mapping(indexes.to_vec(), mapping, Bytes::new());
    let updates = (0..10).map(async |number| {
        fixture.advance_time(number * LOG_ROUND / 3).await;
        let path = format!("field{number}");
        update(&uuids[1..], create_mapping(&[(&path, FieldType::Keyword)])).await.unwrap();
        assert!(fixture.create_client().get_index("b").await.unwrap().mapping.fields.contains_key(&path));
    });
    join_all(updates).await;
    let error = update(&uuids, create_mapping(&[("field0", FieldType::Long)])).await.unwrap_err();
    assert_eq!(error.message, "mapper [field0] cannot be changed from type [keyword] to [long]");
    let multi_field =
        FieldMapping { source_path: Some("field0".to_owned()), ..FieldMapping::new(FieldType::Text) };
    let mapping =
        Mapping { fields: BTreeMap::from([("field0.text".to_owned(), multi_field)]), ..Mapping::default() };
    assert_eq!(get_error_kind(update(&uuids, mapping).await), Some(ErrorKind::Unsupported));

    fixture.move_catalog();
    let indexes = fixture.client.describe_indexes("*", Default::default()).await.unwrap();
    let summary: Vec<_> =
        indexes.iter().map(|index| (index.metadata.version, index.metadata.mapping.fields.len())).collect();
    assert_eq!(summary, [(1, 0), (11, 10)]);
    assert_eq!(fixture.storage.lock().entries.keys().filter(|key| key.starts_with("schema/")).count(), 2);
}

#[tokio::test(start_paused = true)]
async fn retention_follows_policy_unless_set_on_index() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let settings = IndexSettings { lifecycle_policy: Some("week".to_owned()), ..Default::default() };
    let index = client
        .create_index("logs", IndexDefinition { settings, ..create_sharded_definition(1) })
        .await
        .unwrap();
    let get_retention = async || fixture.create_client().get_index("logs").await.unwrap().retention_seconds;
    assert_eq!(get_retention().await, None);
    let policy = LifecyclePolicy {
        name: "week".to_owned(),
        delete_after_seconds: Some(604_800),
        source: Bytes::new(),
    };
    client.put_lifecycle_policy(policy.clone()).await.unwrap();
    assert_eq!(
        (get_retention().await, client.list_lifecycle_policies("*").await.unwrap()),
        (Some(604_800), vec![policy])
    );
    assert_eq!(
        get_error_kind(client.delete_lifecycle_policy("week").await),
        Some(ErrorKind::InvalidArgument)
    );

    let settings = IndexSettings {
        retention: Some(Retention::Forever),
        lifecycle_policy: Some(String::new()),
        ..Default::default()
    };
    client.update_settings(vec![index.uuid], settings).await.unwrap();
    assert_eq!(get_retention().await, None);
    client.delete_lifecycle_policy("week").await.unwrap();
    let result = client.update_settings(vec![index.uuid], create_sharded_definition(2).settings).await;
    assert_eq!(get_error_kind(result), Some(ErrorKind::InvalidArgument));
}

#[tokio::test(start_paused = true)]
async fn takeover_lengthens_the_retention_of_a_policy_that_an_earlier_release_stored() {
    let fixture = Fixture::start().await;
    let source =
        r#"{"phases":{"cold":{"min_age":"90s"},"delete":{"min_age":"0ms","actions":{"delete":{}}}}}"#;
    for (name, stored_seconds) in [("shorter", 4), ("longer", 500)] {
        let policy = LifecyclePolicy {
            name: name.to_owned(),
            delete_after_seconds: Some(stored_seconds),
            source: source.into(),
        };
        fixture.client.put_lifecycle_policy(policy).await.unwrap();
        let settings = IndexSettings { lifecycle_policy: Some(name.to_owned()), ..Default::default() };
        fixture.client.create_index(name, IndexDefinition { settings, ..Default::default() }).await.unwrap();
    }
    fixture.move_catalog();
    fixture.advance_time(Duration::from_secs(5)).await;
    for (name, expected) in [("shorter", 90), ("longer", 500)] {
        assert_eq!(fixture.create_client().get_index(name).await.unwrap().retention_seconds, Some(expected));
    }
}

#[tokio::test(start_paused = true)]
async fn large_change_applies_whole_or_not_at_all_through_failovers() {
    const INDEX_COUNT: usize = 100;
    let create_policy = |seconds| {
        let source =
            format!(r#"{{"phases":{{"delete":{{"min_age":"{seconds}s","actions":{{"delete":{{}}}}}}}}}}"#);
        LifecyclePolicy {
            name: "logs".to_owned(),
            delete_after_seconds: Some(seconds),
            source: source.into(),
        }
    };
    let fixture = Fixture::start().await;
    fixture.client.put_lifecycle_policy(create_policy(1_000)).await.unwrap();
    let settings = IndexSettings {
        lifecycle_policy: Some("logs".to_owned()),
        other: BTreeMap::from([("index.query.default_field".to_owned(), "a".repeat(200_000))]),
        ..Default::default()
    };
    for number in 0..INDEX_COUNT {
        let definition = IndexDefinition { settings: settings.clone(), ..Default::default() };
        fixture.client.create_index(&format!("logs-{number}"), definition).await.unwrap();
    }
    let (mut previous_seconds, mut outcomes) = (1_000, std::collections::BTreeSet::new());
    for step in 1..14 {
        let change = fixture.client.put_lifecycle_policy(create_policy(1_000 - u64::from(step)));
        fixture.environment.run_with_timeout(LOG_ROUND / 2 * step + LOG_ROUND / 4, change).await;
        fixture.move_catalog();
        fixture.advance_time(Duration::from_secs(30)).await;
        let (client, mut retentions) = (fixture.create_client(), std::collections::BTreeSet::new());
        for number in 0..INDEX_COUNT {
            retentions.extend(client.get_index(&format!("logs-{number}")).await.unwrap().retention_seconds);
        }
        assert_eq!(retentions.len(), 1, "step {step}: {retentions:?}");
        let seconds = retentions.pop_first().unwrap();
        outcomes.insert(std::mem::replace(&mut previous_seconds, seconds) != seconds);
        let record_count = fixture.storage.lock().entries.keys().filter(|key| key.contains("index/")).count();
        assert_eq!(record_count, INDEX_COUNT, "step {step}");
    }
    assert_eq!(outcomes.len(), 2);
    let index = fixture.client.get_index("logs-0").await.unwrap();
    fixture.client.delete_indexes(vec![index.uuid]).await.unwrap();
    assert!(fixture.storage.lock().entries.keys().all(|key| !key.ends_with("index/logs-0")));
}

/// Expected failure: see `journal/bugs/large-catalog-batch-causes-failovers.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the creation took")]
async fn creation_does_not_wait_for_a_large_change() {
    let (fixture, mut uuids) = (Fixture::start().await, Vec::new());
    let create_settings = |length| IndexSettings {
        other: BTreeMap::from([("index.routing.allocation.include.zone".to_owned(), "a".repeat(length))]),
        ..Default::default()
    };
    for number in 0..200 {
        let name = format!("logs-{number}");
        fixture.client.create_index(&name, IndexDefinition::default()).await.unwrap();
        uuids.push(fixture.client.get_index(&name).await.unwrap().uuid);
    }
    let measure_creation = async {
        fixture.advance_time(LOG_ROUND / 2).await;
        let start_time = fixture.environment.get_monotonic_time();
        fixture.client.create_index("new", IndexDefinition::default()).await.unwrap();
        fixture.environment.get_monotonic_time() - start_time
    };
    let (result, duration) =
        tokio::join!(fixture.client.update_settings(uuids, create_settings(200_000)), measure_creation);
    result.unwrap();
    assert!(duration < 3 * LOG_ROUND, "the creation took {duration:?}");
}

/// See `journal/bugs/large-catalog-batch-causes-failovers.md`.
#[tokio::test(start_paused = true)]
async fn upgrade_of_many_large_index_records_is_written_in_bounded_batches() {
    const MAX_WRITE_BYTES: usize = 16 << 20;
    let fixture = Fixture::start().await;
    let source = r#"{"phases":{"delete":{"min_age":"90s","actions":{"delete":{}}}}}"#;
    let policy =
        LifecyclePolicy { name: "logs".to_owned(), delete_after_seconds: Some(4), source: source.into() };
    fixture.client.put_lifecycle_policy(policy).await.unwrap();
    let settings = IndexSettings {
        lifecycle_policy: Some("logs".to_owned()),
        other: BTreeMap::from([("index.query.default_field".to_owned(), "a".repeat(33_000))]),
        ..Default::default()
    };
    for number in 0..600 {
        let definition = IndexDefinition { settings: settings.clone(), ..Default::default() };
        fixture.client.create_index(&format!("logs-{number}"), definition).await.unwrap();
    }
    assert!(fixture.storage.lock().max_write_bytes <= MAX_WRITE_BYTES);
    fixture.move_catalog();
    fixture.advance_time(Duration::from_secs(30)).await;
    assert_eq!(fixture.create_client().get_index("logs-599").await.unwrap().retention_seconds, Some(90));
    let write_bytes = fixture.storage.lock().max_write_bytes;
    assert!(write_bytes <= MAX_WRITE_BYTES, "the largest catalog write has {write_bytes} bytes");
}

#[tokio::test(start_paused = true)]
async fn upgrade_keeps_data_retention_for_a_later_shorter_policy() {
    const DAY_SECONDS: u64 = 86_400;
    for (policy_name, day_count) in [(Some("shared"), 400), (Some(""), 400), (None, 7)] {
        let (fixture, seconds) = (Fixture::start().await, day_count * DAY_SECONDS);
        // Releases up to 0.3.0 stored `data_retention` as `retention`.
        let settings = IndexSettings {
            retention: Some(Retention::Seconds(seconds)),
            lifecycle_policy: policy_name.map(str::to_owned),
            ..Default::default()
        };
        let template = Template {
            kind: TemplateKind::Composable,
            name: "audit".to_owned(),
            patterns: vec!["audit".to_owned()],
            priority: 0,
            composed_of: Vec::new(),
            is_data_stream: false,
            definition: IndexDefinition { settings, ..Default::default() },
            source: format!(r#"{{"template":{{"lifecycle":{{"data_retention":"{day_count}d"}}}}}}"#).into(),
        };
        fixture.client.put_template(template, false).await.unwrap();
        let index = fixture.client.create_index("audit", IndexDefinition::default()).await.unwrap();
        fixture.move_catalog();
        fixture.advance_time(Duration::from_secs(5)).await;
        let mut settings =
            IndexSettings { lifecycle_policy: Some("shared".to_owned()), ..Default::default() };
        settings.other.insert("retention".to_owned(), String::new());
        fixture.client.update_settings(vec![index.uuid], settings).await.unwrap();
        for (policy_seconds, expected) in [(2 * seconds, 2 * seconds), (5, seconds)] {
            let policy = LifecyclePolicy {
                name: "shared".to_owned(),
                delete_after_seconds: Some(policy_seconds),
                source: Bytes::new(),
            };
            fixture.client.put_lifecycle_policy(policy).await.unwrap();
            let index = fixture.create_client().get_index("audit").await.unwrap();
            assert_eq!(index.retention_seconds, Some(expected), "policy_name: {policy_name:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn resources_are_conditional_and_separate_by_namespace() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    client.put_resource("a", "b/c", "1".into(), ResourceCondition::Absent).await.unwrap();
    client.put_resource("a/b", "c", "2".into(), ResourceCondition::Absent).await.unwrap();
    for condition in [ResourceCondition::Absent, ResourceCondition::Equals("2".into())] {
        assert_eq!(
            get_error_kind(client.put_resource("a", "b/c", "3".into(), condition).await),
            Some(ErrorKind::VersionConflict)
        );
    }
    client.put_resource("a", "b/c", "3".into(), ResourceCondition::Equals("1".into())).await.unwrap();
    let oversized = client
        .put_resource("a", "d", vec![0; limits::MAX_DEFINITION_BYTES].into(), ResourceCondition::None)
        .await;
    assert_eq!(get_error_kind(oversized), Some(ErrorKind::LimitExceeded));
    fixture.move_catalog();
    assert_eq!(client.list_resources("a").await.unwrap(), [("b/c".to_owned(), Bytes::from("3"))]);
    assert_eq!(client.get_resource("a/b", "c").await.unwrap().unwrap(), "2");
    assert_eq!(client.get_resource("a", "b").await.unwrap(), None);
    assert_eq!(get_error_kind(client.delete_resource("a", "b").await), Some(ErrorKind::NotFound));
}

#[tokio::test(start_paused = true)]
async fn corrupt_entry_makes_catalog_unavailable_instead_of_hiding_index() {
    let fixture = Fixture::start().await;
    fixture.create_indexes(&["logs"]).await;
    fixture.storage.lock().entries.get_mut("index/logs").unwrap().truncate(20);
    fixture.move_catalog();
    assert_eq!(
        get_error_kind(fixture.create_client().resolve_expression("*", Default::default()).await),
        Some(ErrorKind::Unavailable)
    );
}

#[tokio::test(start_paused = true)]
async fn peer_answers_uncached_name_until_its_entry_is_found_outdated() {
    let fixture = Fixture::start().await;
    let peers = fixture.start_peers(40);
    let index = fixture.client.create_index("logs", Default::default()).await.unwrap();
    let resolve_name = async |client: &dunlin_catalog::CatalogClient| {
        client.resolve_expression("logs", Default::default()).await.unwrap()[0].metadata.clone()
    };
    let start_count = fixture.storage.lock().lease_check_count;
    for _ in 0..10 {
        assert_eq!(resolve_name(&fixture.create_client()).await, index);
    }
    assert_eq!(fixture.storage.lock().lease_check_count - start_count, 1);

    fixture.client.delete_indexes(vec![index.uuid]).await.unwrap();
    let recreated = fixture.client.create_index("logs", Default::default()).await.unwrap();
    let client = fixture.create_client();
    assert_eq!(resolve_name(&client).await, index);
    client.invalidate_index(&index);
    assert_eq!(resolve_name(&client).await, recreated);

    drop(peers);
    assert_eq!(resolve_name(&fixture.create_client()).await, recreated);
}

#[tokio::test(start_paused = true)]
async fn relays_bound_the_request_rate_at_the_catalog() {
    let fixture = Fixture::start().await;
    let _relays = fixture.start_peers(200);
    fixture.create_indexes(&["logs-a", "logs-b"]).await;
    let start_count = fixture.storage.lock().lease_check_count;
    let resolve_wildcard = async |delay_millis| {
        fixture.advance_time(Duration::from_millis(delay_millis)).await;
        fixture.create_client().resolve_expression("logs-*", Default::default()).await.unwrap().len()
    };
    assert_eq!(join_all((0..400).map(resolve_wildcard)).await, [2; 400]);
    // Each of the two relays sends one batch per 20 ms.
    let request_count = fixture.storage.lock().lease_check_count - start_count;
    assert!(request_count <= 42, "shard 0 received {request_count} requests");
}

#[tokio::test(start_paused = true)]
async fn relayed_lookups_reflect_every_acknowledged_change() {
    let fixture = Fixture::start().await;
    let (relays, client) = (fixture.start_peers(200), fixture.create_client());
    let assert_current = async |expression: &str, expected_count: usize| {
        // The relays run on indexers here, so their own look-ups go directly to shard 0.
        let indexes = client.resolve_expression(expression, Default::default()).await.unwrap();
        assert_eq!(indexes, relays[0].fetch_expression(expression, Default::default()).await.unwrap());
        assert_eq!(indexes.len(), expected_count);
        indexes
    };
    assert_current("logs-*", 0).await;
    fixture.create_indexes(&["logs-a", "logs-b"]).await;
    let uuid = assert_current("logs-*", 2).await[1].metadata.uuid;
    let mapping = create_mapping(&[("status", FieldType::Long)]);
    fixture.client.update_mapping(vec![uuid], mapping.clone(), Bytes::new()).await.unwrap();
    assert_eq!(*assert_current("logs-*", 2).await[1].metadata.mapping, mapping);
    for filter in ["first", "second"] {
        let action = add_alias(&fixture, "logs-a", "alias", Some(filter), None).await;
        fixture.client.update_aliases(vec![action]).await.unwrap();
        assert_eq!(assert_current("alias", 1).await[0].alias_filters, [filter]);
    }
    fixture.client.delete_indexes(vec![uuid]).await.unwrap();
    assert_current("logs-*", 1).await;
    let result = client.fetch_expression("logs-b", Default::default()).await;
    assert_eq!(get_error_kind(result), Some(ErrorKind::IndexNotFound));

    drop(relays);
    fixture.create_indexes(&["logs-c"]).await;
    assert_eq!(client.resolve_expression("logs-*", Default::default()).await.unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn limits_the_memory_of_the_distinct_mappings_of_one_key() {
    let fixture = Fixture::start().await;
    let create_client = |expression: &str| {
        let quota = IndexQuota {
            key_name: "key".into(),
            expression: expression.into(),
            max_index_count: 99,
            is_cluster_admin: false,
        };
        fixture.create_client().with_quota(Some(Arc::new(quota)))
    };
    let create_definition = |prefix: &str| {
        let fields =
            (0..100_000).map(|number| (format!("{prefix}{number}"), FieldMapping::new(FieldType::Long)));
        IndexDefinition {
            mapping: Mapping { fields: fields.collect(), rules: Vec::new() },
            ..Default::default()
        }
    };
    let (client, other_client) = (create_client("a-*"), create_client("b-*"));
    let first = client.create_index("a-1", create_definition("x")).await.unwrap();
    let second = client.create_index("a-2", create_definition("y")).await.unwrap();
    let equal = create_client("a-*").create_index("a-3", create_definition("x")).await.unwrap();
    assert!(Arc::ptr_eq(&first.mapping, &equal.mapping));
    fixture.move_catalog();

    let refusal = Some(ErrorKind::LimitExceeded);
    assert_eq!(get_error_kind(client.create_index("a-4", create_definition("z")).await), refusal);
    let empty = client.create_index("a-4", Default::default()).await.unwrap();
    let update_mapping =
        || client.update_mapping(vec![empty.uuid], create_definition("z").mapping, Bytes::new());
    assert_eq!(get_error_kind(update_mapping().await), refusal);
    other_client.create_index("b-1", create_definition("w")).await.unwrap();
    client.delete_indexes(vec![second.uuid]).await.unwrap();
    update_mapping().await.unwrap();
}
