//! Limits on the memory and the work that one request or key can cause.

use std::sync::Arc;

use dunlin_catalog::{AliasAction, AliasChange, AliasDefinition, IndexDefinition, IndexQuota, IndexSettings};
use dunlin_core::ErrorKind;
use futures::future::join_all;

use crate::fixture::Fixture;
use crate::{add_alias, get_error_kind, list_uuids, remove_aliases};

fn create_definition(prefix: &str, alias_count: usize, setting_count: usize) -> IndexDefinition {
    let aliases = (0..alias_count).map(|number| (format!("{prefix}-{number}"), AliasDefinition::default()));
    let other = (0..setting_count).map(|number| (format!("s{number}"), "1".to_owned())).collect();
    IndexDefinition {
        aliases: aliases.collect(),
        settings: IndexSettings { other, ..Default::default() },
        ..Default::default()
    }
}

async fn create_numbered_indexes(fixture: &Fixture, index_count: usize) {
    let create_index = async |number| fixture.create_indexes(&[&format!("acme-{number}")]).await;
    join_all((0..index_count).map(create_index)).await;
}

#[tokio::test(start_paused = true)]
async fn charges_the_memory_of_short_aliases_and_settings_to_the_key() {
    let fixture = Fixture::start().await;
    create_numbered_indexes(&fixture, 100).await;
    let client = fixture.client.with_quota(Some(Arc::new(IndexQuota {
        key_name: "acme".to_owned(),
        expression: "acme-*".to_owned(),
        max_index_count: 1_000,
        is_cluster_admin: false,
    })));
    let settings = create_definition("", 0, 10_000).settings;
    let error = client.update_settings(list_uuids(&fixture, "acme-*").await, settings).await.unwrap_err();
    assert!(error.message.contains("API key [acme] would take 65 MiB"), "{error}");
    client.create_index("acme-a", create_definition("acme-a", 40_000, 0)).await.unwrap();
    let error = client.create_index("acme-b", create_definition("acme-b", 40_000, 0)).await.unwrap_err();
    assert!(error.message.contains("API key [acme] would take"), "{error}");
    // A catalog above the key's limit, as an earlier release may have stored it, loads and accepts ordinary indexes.
    fixture.client.create_index("acme-b", create_definition("acme-b", 40_000, 0)).await.unwrap();
    fixture.move_catalog();
    client.create_index("acme-c", create_definition("acme-c", 4, 25)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn resolves_large_results_apart_from_other_lookups() {
    let fixture = Fixture::start().await;
    create_numbered_indexes(&fixture, 8).await;
    fixture.create_indexes(&["globex"]).await;
    let definition = AliasDefinition { filter: Some(vec![b'x'; 1 << 20].into()), is_write_index: None };
    let change = AliasChange::Add { aliases: vec!["view".to_owned()], definition };
    let indexes = list_uuids(&fixture, "acme-*").await;
    fixture.client.update_aliases(vec![AliasAction { indexes, change }]).await.unwrap();
    let count_indexes = async |expression: String| {
        fixture.client.fetch_expression(&expression, Default::default()).await.unwrap().len()
    };
    // Together these results exceed the size of one message.
    let expressions = (0..40).map(|number| format!("view,absent{number}*")).chain(["glo*".to_owned()]);
    assert_eq!(join_all(expressions.map(count_indexes)).await, [vec![8; 40], vec![1]].concat());
}

#[tokio::test(start_paused = true)]
async fn expands_a_repeated_term_once_and_limits_the_remaining_work() {
    let fixture = Fixture::start().await;
    create_numbered_indexes(&fixture, 500).await;
    let action = add_alias(&fixture, "acme-*", "all", None, None).await;
    fixture.client.update_aliases(vec![action]).await.unwrap();
    let format_expression = |terms: &str, count| format!("absent*{},-acme-7", terms.repeat(count));
    for expression in [format_expression(",all", 100_000), format_expression(",all,-all,all", 200)] {
        assert_eq!(
            fixture.client.fetch_expression(&expression, Default::default()).await.unwrap().len(),
            499
        );
        assert_eq!(list_uuids(&fixture, &expression).await.len(), 499);
    }
    let result =
        fixture.client.fetch_expression(&format_expression(",all,-all", 5_000), Default::default()).await;
    assert_eq!(get_error_kind(result), Some(ErrorKind::LimitExceeded));
}

#[tokio::test(start_paused = true)]
async fn charges_the_wildcards_of_an_alias_removal() {
    let fixture = Fixture::start().await;
    fixture.client.create_index("acme", create_definition(&"a".repeat(240), 1_000, 0)).await.unwrap();
    for (pattern, expected_kind) in
        [("*a".repeat(200), Some(ErrorKind::LimitExceeded)), ("*a*".to_owned(), None)]
    {
        let action = remove_aliases(&fixture, "acme", &[pattern.as_str(); 100], false).await;
        assert_eq!(get_error_kind(fixture.client.update_aliases(vec![action]).await), expected_kind);
    }
}
