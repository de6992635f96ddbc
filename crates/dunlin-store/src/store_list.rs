//! The start-up check that `--store` lists the cluster's stores, in their order.
//!
//! A key's store follows from its position in that list, so with another list a takeover would find an empty log.
//! Each store holds a random id, and the ids of all stores in order. Neither depends on a URL, so stores may be moved,
//! and one may be listed twice. Invariant: both objects are created once, and every id before any list.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::codec::RecordFormat;
use dunlin_core::{Error, Result, format_error};
use futures::future::{try_join, try_join_all};

use crate::layout::{
    DATA_PREFIX_COUNT, HEADS_PREFIX, STORE_ID_KEY, STORE_LIST_KEY, list_log_prefixes, parse_key,
};
use crate::{BackendError, PutCondition, Store, StoreBackend};

/// Of both objects. The body is a list of ids.
const STORE_IDS_FORMAT: RecordFormat = RecordFormat { name: "store id list", magic: *b"DLSL", version: 1 };
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_ATTEMPT_COUNT: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// What a check does if no list is recorded, as in a new bucket or one of an earlier release.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MissingListAction {
    /// Checks the placement of existing keys, and records the list. Only this action writes.
    Create,
    CheckPlacement,
    /// Fails with `Unavailable`.
    Fail,
}

type Endpoint = Arc<dyn StoreBackend>;

fn create_access_error(key: &str, cause: impl std::fmt::Display) -> Error {
    format_error!(Unavailable, "the check of --store cannot access [{key}]: {cause}")
}

fn create_mismatch_error(cause: impl std::fmt::Display) -> Error {
    format_error!(
        InvalidArgument,
        "--store must list the cluster's stores in their original order, but {cause}. If you have moved the keys \
         to other stores on purpose, delete [{STORE_LIST_KEY}] from each"
    )
}

/// The content of `key` in each of `endpoints`.
async fn read_ids(endpoints: &[Endpoint], key: &str) -> Result<Vec<Option<Vec<u64>>>> {
    let read_object = async |endpoint: &Endpoint| match endpoint.get_object(key, None).await {
        Ok(object) => STORE_IDS_FORMAT
            .decode_record(&object.bytes)
            .map_err(|error| create_access_error(key, error))
            .map(Some),
        Err(BackendError::NotFound) => Ok(None),
        Err(error) => Err(create_access_error(key, error)),
    };
    try_join_all(endpoints.iter().map(read_object)).await
}

/// Does nothing if `key` exists.
async fn create_ids(endpoint: &Endpoint, key: &str, ids: Vec<u64>) -> Result<()> {
    let body = vec![STORE_IDS_FORMAT.encode_record(&ids)?.into()];
    match endpoint.put_object(key, body, PutCondition::IfAbsent).await {
        Ok(_) | Err(BackendError::PreconditionFailed) => Ok(()),
        Err(error) => Err(create_access_error(key, error)),
    }
}

fn compare_ids(expected_ids: &[u64], ids: &[Option<Vec<u64>>]) -> Result<()> {
    if ids.len() != expected_ids.len() {
        let (actual_count, expected_count) = (ids.len(), expected_ids.len());
        return Err(create_mismatch_error(format_args!(
            "it has {actual_count} URLs instead of {expected_count}"
        )));
    }
    for (position, (id, expected_id)) in (1..).zip(ids.iter().zip(expected_ids)) {
        let id = id.iter().flatten().next();
        if id != Some(expected_id) {
            return Err(create_mismatch_error(
                match expected_ids.iter().position(|other| Some(other) == id) {
                    Some(index) => format!("URL {position} belongs at position {}", index + 1),
                    None => format!("URL {position} is none of them, according to its [{STORE_ID_KEY}]"),
                },
            ));
        }
    }
    Ok(())
}

async fn has_object(backend: &dyn StoreBackend, key: &str) -> Result<bool> {
    match backend.get_object(key, Some(0..1)).await {
        Ok(_) | Err(BackendError::RangeNotSatisfiable) => Ok(true),
        Err(BackendError::NotFound) => Ok(false),
        Err(error) => Err(create_access_error(key, error)),
    }
}

impl Store {
    /// A backend for each store of `--store`, in order.
    pub fn list_store_backends(&self) -> Vec<Arc<dyn StoreBackend>> {
        let endpoints = self.get_backend().list_endpoints();
        if endpoints.is_empty() { vec![self.get_backend().clone()] } else { endpoints }
    }

    /// Whether every store of `--store` has `key`. It makes one attempt, without a timeout.
    pub async fn is_in_every_store(&self, key: &str) -> Result<bool> {
        let endpoints = self.list_store_backends();
        let results = try_join_all(endpoints.iter().map(|endpoint| has_object(&**endpoint, key))).await?;
        Ok(!results.contains(&false))
    }

    /// Fails with `InvalidArgument` if the stores are not those that the cluster first used, in that order, and with
    /// `Unavailable` if that cannot be decided yet.
    pub async fn check_store_list(&self, action: MissingListAction) -> Result<()> {
        let endpoints = self.list_store_backends();
        let (environment, mut attempt_count) = (self.get_environment(), 0);
        loop {
            attempt_count += 1;
            let result =
                environment.run_with_timeout(CHECK_TIMEOUT, self.compare_lists(&endpoints, action)).await;
            match result
                .unwrap_or_else(|| Err(create_access_error(STORE_LIST_KEY, "the store does not answer")))
            {
                Err(error) if error.kind.is_transient() && attempt_count < MAX_ATTEMPT_COUNT => {}
                result => return result,
            }
            environment.sleep(RETRY_DELAY).await;
        }
    }

    async fn compare_lists(&self, endpoints: &[Endpoint], action: MissingListAction) -> Result<()> {
        let may_write = action == MissingListAction::Create;
        loop {
            let (lists, mut ids) =
                try_join(read_ids(endpoints, STORE_LIST_KEY), read_ids(endpoints, STORE_ID_KEY)).await?;
            let Some(list) = lists.iter().flatten().next() else {
                if action == MissingListAction::Fail {
                    return Err(create_access_error(
                        STORE_LIST_KEY,
                        "no coordinator or indexer has created it yet",
                    ));
                }
                if endpoints.len() > 1 {
                    self.check_key_placement(endpoints).await?;
                }
                if !may_write {
                    return Ok(());
                }
                self.create_first_list(endpoints).await?;
                continue;
            };
            // They may have been read before another node created them and `list`.
            if ids.contains(&None) {
                ids = read_ids(endpoints, STORE_ID_KEY).await?;
            }
            lists.iter().flatten().try_for_each(|list| compare_ids(list, &ids))?;
            let unlisted = endpoints.iter().zip(&lists).filter(|(_, stored)| may_write && stored.is_none());
            let uploads: Vec<_> =
                unlisted.map(|(endpoint, _)| create_ids(endpoint, STORE_LIST_KEY, list.clone())).collect();
            return try_join_all(uploads).await.map(drop);
        }
    }

    /// Writes the list to the store with the lowest id, so that of two nodes with different orders only one succeeds.
    async fn create_first_list(&self, endpoints: &[Endpoint]) -> Result<()> {
        let create_id =
            |endpoint| create_ids(endpoint, STORE_ID_KEY, vec![self.get_environment().generate_random_u64()]);
        try_join_all(endpoints.iter().map(create_id).collect::<Vec<_>>()).await?;
        let ids: Vec<u64> =
            read_ids(endpoints, STORE_ID_KEY).await?.into_iter().flatten().flatten().collect();
        match ids.iter().zip(endpoints).min_by_key(|(id, _)| **id) {
            Some((_, endpoint)) if ids.len() == endpoints.len() => {
                create_ids(endpoint, STORE_LIST_KEY, ids.clone()).await
            }
            _ => Err(create_access_error(STORE_ID_KEY, "it is missing after its creation")),
        }
    }

    /// A bucket of an earlier release has no list. So the first key of each prefix in each store must be found
    /// through the whole list too.
    async fn check_key_placement(&self, endpoints: &[Endpoint]) -> Result<()> {
        let data_prefixes = (0..DATA_PREFIX_COUNT).map(|index| format!("data-{index}/"));
        let prefixes: Vec<_> =
            data_prefixes.chain(list_log_prefixes()).chain([HEADS_PREFIX.to_owned()]).collect();
        let mut checks = Vec::new();
        for (position, endpoint) in (1..).zip(endpoints) {
            checks.extend(prefixes.iter().map(|prefix| self.check_first_key(position, endpoint, prefix)));
        }
        try_join_all(checks).await.map(drop)
    }

    async fn check_first_key(&self, position: usize, endpoint: &Endpoint, prefix: &str) -> Result<()> {
        let page =
            endpoint.list_page(prefix, None).await.map_err(|error| create_access_error(prefix, error))?;
        let Some(key) =
            page.objects.into_iter().map(|object| object.key).find(|key| parse_key(key).is_some())
        else {
            return Ok(());
        };
        // The second read rules out that a running node has deleted the object.
        if !has_object(&**self.get_backend(), &key).await? && has_object(&**endpoint, &key).await? {
            return Err(format_error!(
                InvalidArgument,
                "--store must list the cluster's stores in their original order, but URL {position} holds [{key}], \
                 which this order assigns to another"
            ));
        }
        Ok(())
    }
}
