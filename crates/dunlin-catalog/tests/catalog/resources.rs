//! Limits of resources, and the resources of earlier releases.

use bytes::Bytes;
use dunlin_catalog::ResourceCondition;
use dunlin_core::ErrorKind;
use futures::future::join_all;

use crate::fixture::Fixture;

#[tokio::test(start_paused = true)]
async fn admits_exactly_the_limit_of_concurrent_resources() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    for namespace in ["a", "b/1", "b/10", "c"] {
        client.put_resource(namespace, "ignored", Bytes::new(), ResourceCondition::None).await.unwrap();
    }
    let put_resource = async |number: usize| {
        let condition = ResourceCondition::CountBelow { limit: 5, ignored_keys: vec!["ignored".to_owned()] };
        client.put_resource("b/1", &number.to_string(), Bytes::new(), condition).await
    };
    let results = join_all((0..8).map(put_resource)).await;
    let error_kinds: Vec<_> = results.into_iter().filter_map(Result::err).map(|error| error.kind).collect();
    assert_eq!(error_kinds, [ErrorKind::VersionConflict; 3]);
    assert_eq!(client.list_resource_namespaces("b/").await.unwrap(), ["b/1", "b/10"]);
}

#[tokio::test(start_paused = true)]
async fn deletes_obsolete_scroll_records_when_it_loads() {
    let fixture = Fixture::start().await;
    let client = &fixture.client;
    for namespace in ["search_contexts/", "search_contexts/key", "other"] {
        client
            .put_resource(namespace, "search_contexts/", "value".into(), ResourceCondition::None)
            .await
            .unwrap();
    }
    fixture.move_catalog();
    assert_eq!(client.list_resource_namespaces("").await.unwrap(), ["other"]);
    assert_eq!(fixture.storage.lock().entries.keys().filter(|key| key.starts_with("resource/")).count(), 1);
}
