//! The names of one write.

use std::collections::BTreeSet;
use std::time::Duration;

use dunlin_catalog::*;
use dunlin_core::ErrorKind;

use crate::fixture::Fixture;
use crate::get_error_kind;

#[tokio::test(start_paused = true)]
async fn resolves_more_aliases_than_one_batch_in_one_request() {
    let fixture = Fixture::start().await;
    let names: Vec<_> = (0..5_000).map(|number| format!("alias-{number}")).collect();
    let aliases = names.iter().map(|name| (name.clone(), AliasDefinition::default())).collect();
    fixture.client.create_index("logs", IndexDefinition { aliases, ..Default::default() }).await.unwrap();
    let targets: Vec<_> = names.iter().map(|name| (name.as_str(), AutoCreate::Index)).collect();
    fixture.storage.lock().lease_check_count = 0;
    let results = fixture.client.resolve_write_targets(&targets).await;
    let index_names: BTreeSet<_> =
        results.into_iter().map(|result| result.unwrap().metadata.name.clone()).collect();
    assert_eq!(Vec::from_iter(index_names), ["logs"]);
    // Two batches find that the names are aliases, and one request resolves them all.
    assert_eq!(fixture.storage.lock().lease_check_count, 3);
}

#[tokio::test(start_paused = true)]
async fn pinned_target_never_resolves_to_replacement() {
    let fixture = Fixture::start().await;
    let index = fixture.client.create_index("orders", IndexDefinition::default()).await.unwrap();
    let (client, pin) = (fixture.create_client(), AutoCreate::RequireUuid(index.uuid));
    assert_eq!(client.resolve_write_target("orders", pin).await.unwrap().metadata, index);
    let definition =
        IndexDefinition { aliases: [("orders".to_owned(), Default::default())].into(), ..Default::default() };
    let mut uuid = index.uuid;
    for (name, definition) in [("orders", IndexDefinition::default()), ("orders-v2", definition)] {
        fixture.client.delete_indexes(vec![uuid]).await.unwrap();
        assert_eq!(
            get_error_kind(client.resolve_write_target("orders", pin).await),
            Some(ErrorKind::IndexNotFound)
        );
        uuid = fixture.client.create_index(name, definition).await.unwrap().uuid;
        assert_eq!(
            get_error_kind(client.resolve_write_target("orders", pin).await),
            Some(ErrorKind::IndexNotFound)
        );
        assert_eq!(client.get_cached_indexes(&[("orders", pin)]), [None]);
    }
}

#[tokio::test(start_paused = true)]
async fn existence_check_does_not_wait_for_failover() {
    let fixture = Fixture::start().await;
    let index = fixture.client.create_index("logs", IndexDefinition::default()).await.unwrap();
    assert!(!fixture.client.is_index_known_deleted(&index).await);
    fixture.create_client().delete_indexes(vec![index.uuid]).await.unwrap();
    assert!(fixture.client.is_index_known_deleted(&index).await);
    fixture.storage.lock().epoch += 1;
    let start_time = fixture.environment.get_monotonic_time();
    assert!(!fixture.client.is_index_known_deleted(&index).await);
    assert!(fixture.environment.get_monotonic_time() - start_time < Duration::from_secs(2));
}
