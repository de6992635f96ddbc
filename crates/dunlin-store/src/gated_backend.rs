//! Keeps a node from using a store of `--store` that it has not checked, so that it can start while one is down.
//!
//! Invariant: no request is sent to a store before `enable_store`, except through `list_endpoints`, which the checks
//! use. The store of the leader record is exempt, since a node checks it before it becomes ready.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use bytes::Bytes;

use crate::backend::*;
use crate::layout::COORDINATOR_KEY;

pub struct GatedBackend {
    backend: Arc<dyn StoreBackend>,
    /// By index in `--store`. Empty with one store.
    is_enabled: Vec<AtomicBool>,
}

impl GatedBackend {
    pub fn new(backend: Arc<dyn StoreBackend>) -> Self {
        let record_indexes = backend.locate_endpoints(KeySelection::Key(COORDINATOR_KEY));
        let indexes = 0..backend.list_endpoints().len();
        Self { is_enabled: indexes.map(|index| record_indexes.contains(&index).into()).collect(), backend }
    }

    pub fn list_disabled_stores(&self) -> Vec<usize> {
        (0..self.is_enabled.len()).filter(|&index| self.is_disabled(index)).collect()
    }

    pub fn enable_store(&self, index: usize) {
        self.is_enabled[index].store(true, Ordering::Release);
    }

    fn is_disabled(&self, index: usize) -> bool {
        self.is_enabled.get(index).is_some_and(|is_enabled| !is_enabled.load(Ordering::Acquire))
    }

    fn check_access(&self, keys: KeySelection<'_>) -> BackendResult<()> {
        match self.backend.locate_endpoints(keys).into_iter().find(|&index| self.is_disabled(index)) {
            Some(index) => Err(BackendError::Unreachable(format!(
                "URL {} of --store has not passed this node's start-up check",
                index + 1
            ))),
            None => Ok(()),
        }
    }
}

#[async_trait]
impl StoreBackend for GatedBackend {
    async fn get_object(&self, key: &str, range: Option<Range<u64>>) -> BackendResult<StoredObject> {
        self.check_access(KeySelection::Key(key))?;
        self.backend.get_object(key, range).await
    }

    async fn put_object(&self, key: &str, body: Vec<Bytes>, condition: PutCondition) -> BackendResult<ETag> {
        self.check_access(KeySelection::Key(key))?;
        self.backend.put_object(key, body, condition).await
    }

    async fn list_page(&self, prefix: &str, start_after: Option<&str>) -> BackendResult<ListPage> {
        self.check_access(KeySelection::Prefix(prefix))?;
        self.backend.list_page(prefix, start_after).await
    }

    async fn delete_objects(&self, keys: &[String]) -> BackendResult<()> {
        self.check_access(KeySelection::Keys(keys))?;
        self.backend.delete_objects(keys).await
    }

    fn list_endpoints(&self) -> Vec<Arc<dyn StoreBackend>> {
        self.backend.list_endpoints()
    }

    fn locate_endpoints(&self, keys: KeySelection<'_>) -> Vec<usize> {
        self.backend.locate_endpoints(keys)
    }
}
