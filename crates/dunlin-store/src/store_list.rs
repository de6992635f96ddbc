//! The start-up check that `--store` lists the cluster's stores, in their order.
//!
//! A key's store follows from its position in that list, so with another list a takeover would find an empty log.
//! Each store holds a random id, and the ids of all stores in order. Neither depends on a URL, so stores may be moved,
//! and one may be listed twice. Invariant: every id is final before any list is created, and a list never changes.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::codec::RecordFormat;
use dunlin_core::{Error, Result, format_error};
use futures::future::{join_all, try_join, try_join_all};

use crate::layout::{
    COORDINATOR_KEY, DATA_PREFIX_COUNT, HEADS_PREFIX, STORE_ID_KEY, STORE_LIST_KEY, list_log_prefixes,
    parse_key,
};
use crate::{BackendError, KeySelection, PutCondition, Store, StoreBackend};

/// Of both objects. The body is a list of ids.
const STORE_IDS_FORMAT: RecordFormat = RecordFormat { name: "store id list", magic: *b"DLSL", version: 1 };
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);
/// How long a start waits for a store other than the leader record's.
const OPTIONAL_STORE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_ATTEMPT_COUNT: u32 = 3;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// What a check does if no list is recorded, as in a new bucket or one of an earlier release.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MissingListAction {
    /// Checks the placement of existing keys, and records the list. Only this action writes.
    Create,
    /// With this action every store must answer, even if a list is recorded.
    CheckPlacement,
    /// Fails with `Unavailable`.
    Fail,
}

/// The recorded ids of the cluster's stores, in order. Empty if none are recorded.
#[derive(Clone, Debug, Default)]
pub struct StoreList(Vec<u64>);

type Endpoint = Arc<dyn StoreBackend>;

pub(crate) fn create_access_error(key: &str, cause: impl std::fmt::Display) -> Error {
    format_error!(Unavailable, "the check of --store cannot access [{key}]: {cause}")
}

fn create_mismatch_error(cause: impl std::fmt::Display) -> Error {
    format_error!(
        InvalidArgument,
        "--store must list the cluster's stores in their original order, but {cause}. If you have moved the keys \
         to other stores on purpose, delete [{STORE_LIST_KEY}] from each"
    )
}

async fn read_ids(endpoint: &Endpoint, key: &str) -> Result<Option<Vec<u64>>> {
    match endpoint.get_object(key, None).await {
        Ok(object) => STORE_IDS_FORMAT
            .decode_record(&object.bytes)
            .map_err(|error| create_access_error(key, error))
            .map(Some),
        Err(BackendError::NotFound) => Ok(None),
        Err(error) => Err(create_access_error(key, error)),
    }
}

pub(crate) async fn read_store_id(endpoint: &Endpoint) -> Result<Option<u64>> {
    Ok(read_ids(endpoint, STORE_ID_KEY).await?.and_then(|ids| ids.first().copied()))
}

/// Does nothing if `condition` is false.
async fn write_ids(endpoint: &Endpoint, key: &str, ids: Vec<u64>, condition: PutCondition) -> Result<()> {
    let body = vec![STORE_IDS_FORMAT.encode_record(&ids)?.into()];
    match endpoint.put_object(key, body, condition).await {
        Ok(_) | Err(BackendError::PreconditionFailed) => Ok(()),
        Err(error) => Err(create_access_error(key, error)),
    }
}

/// Does nothing if `key` exists.
async fn create_ids(endpoint: &Endpoint, key: &str, ids: Vec<u64>) -> Result<()> {
    write_ids(endpoint, key, ids, PutCondition::IfAbsent).await
}

fn compare_id(expected_ids: &[u64], index: usize, id: Option<u64>) -> Result<()> {
    if id.is_some() && id.as_ref() == expected_ids.get(index) {
        return Ok(());
    }
    let position = index + 1;
    Err(create_mismatch_error(match expected_ids.iter().position(|&other| Some(other) == id) {
        Some(index) => format!("URL {position} belongs at position {}", index + 1),
        None => format!("URL {position} is none of them, according to its [{STORE_ID_KEY}]"),
    }))
}

async fn has_object(backend: &dyn StoreBackend, key: &str) -> Result<bool> {
    match backend.get_object(key, Some(0..1)).await {
        Ok(_) | Err(BackendError::RangeNotSatisfiable | BackendError::Damaged) => Ok(true),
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

    /// The index in `--store` of the store that holds `meta/`.
    pub fn get_record_store_index(&self) -> usize {
        self.get_backend().locate_endpoints(KeySelection::Key(COORDINATOR_KEY))[0]
    }

    /// Whether the store at `index` exists and has `key`. It makes one attempt, without a timeout.
    pub async fn is_in_store(&self, index: usize, key: &str) -> Result<bool> {
        match self.list_store_backends().get(index) {
            Some(endpoint) => has_object(&**endpoint, key).await,
            None => Ok(false),
        }
    }

    /// Awaits `request`, which accesses the store at `index`. Unless that holds the leader record, it fails with
    /// `Unavailable` after `OPTIONAL_STORE_TIMEOUT`.
    pub async fn limit_optional_request<T>(
        &self,
        index: usize,
        request: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        if index == self.get_record_store_index() {
            return request.await;
        }
        let result = self.get_environment().run_with_timeout(OPTIONAL_STORE_TIMEOUT, request).await;
        result.unwrap_or_else(|| {
            Err(format_error!(Unavailable, "URL {} of --store does not answer", index + 1))
        })
    }

    /// Fails with `InvalidArgument` unless the store at `index` is the one that `list` has there.
    pub async fn check_store_id(&self, list: &StoreList, index: usize) -> Result<()> {
        let endpoints = self.list_store_backends();
        let id =
            self.get_environment().run_with_timeout(CHECK_TIMEOUT, read_store_id(&endpoints[index])).await;
        compare_id(
            &list.0,
            index,
            id.ok_or_else(|| create_access_error(STORE_ID_KEY, "the store does not answer"))??,
        )
    }

    /// Fails with `InvalidArgument` if the stores are not those that the cluster first used, in that order, and with
    /// `Unavailable` if that cannot be decided yet. Once a list is recorded, only the leader record's store must answer,
    /// so any other needs [`Self::check_store_id`] before its first use.
    pub async fn check_store_list(&self, action: MissingListAction) -> Result<StoreList> {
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

    async fn compare_lists(&self, endpoints: &[Endpoint], action: MissingListAction) -> Result<StoreList> {
        let may_write = action == MissingListAction::Create;
        loop {
            let reads = endpoints.iter().enumerate().map(|(index, endpoint)| {
                let read = try_join(read_ids(endpoint, STORE_LIST_KEY), read_store_id(endpoint));
                self.limit_optional_request(index, read)
            });
            let results = join_all(reads.collect::<Vec<_>>()).await;
            let lists: Vec<_> = results.iter().flatten().filter_map(|(list, _)| list.clone()).collect();
            let needs_every_store = lists.is_empty() || action == MissingListAction::CheckPlacement;
            let mut responses = Vec::new();
            for (index, result) in results.into_iter().enumerate() {
                match result {
                    Ok((list, id)) => responses.push((index, list.is_some(), id)),
                    Err(error) if needs_every_store || index == self.get_record_store_index() => {
                        return Err(error);
                    }
                    Err(_) => {}
                }
            }
            let Some(list) = lists.first() else {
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
                    return Ok(StoreList::default());
                }
                self.create_first_list(endpoints).await?;
                continue;
            };
            if let Some(list) = lists.iter().find(|list| list.len() != endpoints.len()) {
                let (actual_count, expected_count) = (endpoints.len(), list.len());
                return Err(create_mismatch_error(format_args!(
                    "it has {actual_count} URLs instead of {expected_count}"
                )));
            }
            for (index, _, id) in &mut responses {
                // It may have been read before another node wrote it and created `list`.
                if *id != Some(list[*index]) {
                    *id = read_store_id(&endpoints[*index]).await?;
                }
                lists.iter().try_for_each(|list| compare_id(list, *index, *id))?;
            }
            let unlisted = responses.iter().filter(|(_, has_list, _)| may_write && !has_list);
            let uploads: Vec<_> = unlisted
                .map(|(index, ..)| create_ids(&endpoints[*index], STORE_LIST_KEY, list.clone()))
                .collect();
            try_join_all(uploads).await?;
            return Ok(StoreList(list.clone()));
        }
    }

    /// Writes the list to the store with the lowest id, so that of two nodes with different orders only one succeeds.
    /// If it replaces copied ids instead, the caller repeats it.
    async fn create_first_list(&self, endpoints: &[Endpoint]) -> Result<()> {
        let create_id =
            |endpoint| create_ids(endpoint, STORE_ID_KEY, vec![self.get_environment().generate_random_u64()]);
        try_join_all(endpoints.iter().map(create_id).collect::<Vec<_>>()).await?;
        let ids: Vec<u64> =
            try_join_all(endpoints.iter().map(read_store_id)).await?.into_iter().flatten().collect();
        let lowest =
            ids.iter().zip(endpoints).min_by_key(|(id, _)| **id).filter(|_| ids.len() == endpoints.len());
        let Some((_, lowest_endpoint)) = lowest else {
            return Err(create_access_error(STORE_ID_KEY, "it is missing after its creation"));
        };
        let replacements = ids.iter().enumerate().filter_map(|(index, id)| {
            let first_index = ids[..index].iter().position(|other| other == id)?;
            Some(self.replace_copied_id(&endpoints[first_index], &endpoints[index], *id))
        });
        if try_join_all(replacements.collect::<Vec<_>>()).await?.contains(&true) {
            return Ok(());
        }
        create_ids(lowest_endpoint, STORE_LIST_KEY, ids).await
    }

    /// Both stores had `id`. Returns false if they are one store that is listed twice. Otherwise one is a copy of the
    /// other, and equal ids would hide their order, so `second` gets a new one.
    async fn replace_copied_id(&self, first: &Endpoint, second: &Endpoint, id: u64) -> Result<bool> {
        let keys = [self.generate_check_key()];
        create_ids(first, &keys[0], Vec::new()).await?;
        let is_same_store = has_object(&**second, &keys[0]).await;
        // If this fails, the start-up check of a later indexer deletes the object.
        let _ = first.delete_objects(&keys).await;
        if is_same_store? {
            return Ok(false);
        }
        let object = second.get_object(STORE_ID_KEY, None).await;
        let object = object.map_err(|error| create_access_error(STORE_ID_KEY, error))?;
        if STORE_IDS_FORMAT.decode_record::<Vec<u64>>(&object.bytes)? == [id] {
            let new_id = self.get_environment().generate_random_u64();
            write_ids(second, STORE_ID_KEY, vec![new_id], PutCondition::IfMatch(object.etag)).await?;
        }
        Ok(true)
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
        let assigned_index = self.get_backend().locate_endpoints(KeySelection::Key(&key))[0];
        if !self.is_in_store(assigned_index, &key).await? && has_object(&**endpoint, &key).await? {
            return Err(format_error!(
                InvalidArgument,
                "--store must list the cluster's stores in their original order, but URL {position} holds [{key}], \
                 which this order assigns to another"
            ));
        }
        Ok(())
    }
}
