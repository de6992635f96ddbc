//! No change is visible half done.

use super::*;

#[tokio::test(start_paused = true)]
async fn index_exists_until_every_shard_has_logged_its_deletion() {
    let fixture = Fixture::start().await;
    let (client, options) = (&fixture.client, ResolveOptions::default());
    let index = client.create_index("logs", create_sharded_definition(3)).await.unwrap();
    fixture.create_indexes(&["other"]).await;
    client.update_aliases(vec![add_alias(&fixture, "logs", "current", None, None).await]).await.unwrap();
    fixture.storage.lock().unavailable_shard = Some(index.shards[2]);
    for _ in 0..2 {
        assert_eq!(list_uuids(&fixture, "logs").await, [index.uuid]);
        assert!(client.delete_indexes(vec![index.uuid]).await.unwrap_err().kind.is_transient());
    }
    for expression in ["logs", "l*", "current"] {
        assert_eq!(fixture.format_resolution(expression, options).await, "logs");
    }
    assert_eq!(
        client.with_scope(create_scope(&["o*"])).fetch_expression("*", options).await.unwrap().len(),
        1
    );
    let indexes = [index.clone()];
    let errors = [
        client.wait_for_deletions(&indexes).await.err(),
        client.resolve_write_target("logs", AutoCreate::Never).await.err(),
        client.resolve_write_target("current", AutoCreate::Index).await.err(),
        client.update_settings(vec![index.uuid], IndexSettings::default()).await.err(),
    ];
    assert!(
        errors.iter().all(|error| error.as_ref().is_some_and(|error| error.kind.is_transient())),
        "{errors:?}"
    );

    fixture.storage.lock().unavailable_shard = None;
    client.wait_for_deletions(&indexes).await.unwrap();
    assert_eq!(fixture.format_resolution("*", options).await, "other");
    assert_eq!(fixture.format_resolution("current", options).await, "no such index [current]");
}

#[tokio::test(start_paused = true)]
async fn resources_are_written_together_or_not_at_all() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let create_writes = |keys: [&str; 2]| {
        keys.map(|key| ("keys".to_owned(), key.to_owned(), Bytes::new(), ResourceCondition::Absent)).to_vec()
    };
    let write_count = fixture.storage.lock().write_count;
    client.put_resources(create_writes(["a", "b"])).await.unwrap();
    assert_eq!(fixture.storage.lock().write_count, write_count + 1);
    let result = client.put_resources(create_writes(["c", "b"])).await;
    assert_eq!(get_error_kind(result), Some(ErrorKind::VersionConflict));
    assert_eq!(client.list_resources("keys").await.unwrap().len(), 2);
}

#[tokio::test(start_paused = true)]
async fn template_and_deletion_of_its_component_exclude_each_other() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    client.put_template(create_template(TemplateKind::Component, "base", 0, &[]), false).await.unwrap();
    let components = vec!["base".to_owned()];
    let template = Template {
        composed_of: components.clone(),
        ..create_template(TemplateKind::Composable, "logs", 0, &[])
    };
    let creation = async {
        // The deletion is decided, but not durable.
        fixture.advance_time(LOG_ROUND / 4).await;
        client.put_composed_template(template, components, false).await
    };
    let (deletion, creation) =
        tokio::join!(client.delete_templates(TemplateKind::Component, "base"), creation);
    assert_eq!([deletion, creation].map(get_error_kind), [None, Some(ErrorKind::InvalidArgument)]);
}

/// Resolving the wildcards of all the removals takes over 2^20 steps.
#[tokio::test(start_paused = true)]
async fn last_of_many_removals_applies_to_a_new_index() {
    let fixture = Fixture::start().await;
    let names = Vec::from_iter((0..300).map(|number| format!("logs-{number}")));
    fixture.create_indexes(&Vec::from_iter(names.iter().map(String::as_str))).await;
    for pattern in ["current", "current*"] {
        let mut actions =
            vec![remove_aliases(&fixture, "logs-*", &[&format!("old-{pattern}")], false).await; 500];
        actions.push(remove_aliases(&fixture, "logs-*", &[pattern], false).await);
        let create_wildcard =
            |action_index| RemovalWildcard { action_index, expression: "logs-*".into(), scope: None };
        let wildcards = (0..actions.len()).map(create_wildcard).collect();
        actions.push(add_alias(&fixture, "logs-0", "current", None, None).await);

        let new_name = format!("logs-new-{}", pattern.len());
        fixture.create_indexes(&[&new_name]).await;
        let addition = add_alias(&fixture, &new_name, "current", None, None).await;
        fixture.client.update_aliases(vec![addition]).await.unwrap();
        fixture.client.update_aliases_with_wildcards(actions, wildcards).await.unwrap();
        assert_eq!(fixture.format_resolution("current", ResolveOptions::default()).await, "logs-0");
    }
}

#[tokio::test(start_paused = true)]
async fn deletion_is_decided_only_after_every_shard_has_logged_its_intent() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    let index = client.create_index("logs", create_sharded_definition(2)).await.unwrap();
    fixture.storage.lock().intent_refusing_shard = Some(index.shards[1]);
    assert!(client.delete_indexes(vec![index.uuid]).await.unwrap_err().kind.is_transient());
    let target = client.resolve_write_target("logs", AutoCreate::Never).await.unwrap();
    assert_eq!(target.metadata.uuid, index.uuid);

    let grow_index = async {
        fixture.advance_time(LOG_ROUND).await;
        client.request_growth(&index, index.shards[1]);
        fixture.advance_time(Duration::from_secs(3)).await;
        let shards = client.get_index("logs").await.unwrap().shards.clone();
        fixture.storage.lock().intent_refusing_shard = None;
        shards
    };
    let (deletion, shards) = tokio::join!(client.delete_indexes(vec![index.uuid]), grow_index);
    deletion.unwrap();
    assert!(shards.len() > index.shards.len());
    assert!(shards.iter().all(|&shard| fixture.storage.lock().logged_intents.contains(&(shard, index.uuid))));
}

#[tokio::test(start_paused = true)]
async fn confirmed_read_follows_a_change_that_has_failed() {
    let fixture = Fixture::start().await;
    let client = fixture.client.with_confirmed_reads(true);
    fixture.storage.lock().are_writes_failing = true;
    let read_before_deadline = async {
        fixture.advance_time(Duration::from_secs(2)).await;
        client.describe_indexes("*", Default::default()).await.unwrap().len()
    };
    let (creation, index_count) =
        tokio::join!(client.create_index("logs", Default::default()), read_before_deadline);
    assert_eq!((get_error_kind(creation), index_count), (Some(ErrorKind::OutcomeUnknown), 0));
    let restore_writes = async {
        fixture.advance_time(Duration::from_secs(2)).await;
        fixture.storage.lock().are_writes_failing = false;
    };
    let (indexes, ()) = tokio::join!(client.describe_indexes("*", Default::default()), restore_writes);
    assert_eq!(indexes.unwrap().len(), 1);
}
