//! Tells a copy of a bucket from the bucket on which indexers have run, without any URL.
//!
//! `meta/store-id` is written once, and a copy gives it a new `Last-Modified`. `meta/origin` holds the one that the last
//! indexer saw at its start, and `meta/activated` the one of the last activation. A copy that preserves dates, such as a snapshot of a disk, is not detected.

use std::sync::Arc;

use dunlin_core::{Result, format_error};
use futures::future::try_join_all;

use crate::layout::{ACTIVATION_KEY, ORIGIN_KEY, STORE_ID_KEY};
use crate::{BackendError, Store, StoreBackend};

impl Store {
    /// The stored content of `key`, and the content that denotes these stores: their dates, first that of `meta/`.
    async fn read_origins(&self, key: &str) -> Result<(Option<bytes::Bytes>, String)> {
        let mut backends = self.list_store_backends();
        backends.swap(0, self.get_record_store_index());
        let read_date =
            async |backend: &Arc<dyn StoreBackend>| match backend.get_object(STORE_ID_KEY, None).await {
                Ok(object) => Ok(object.last_modified.to_string()),
                Err(BackendError::NotFound) => Ok("0".to_owned()),
                Err(error) => Err(format_error!(Unavailable, "cannot read [{STORE_ID_KEY}]: {error}")),
            };
        let (origin, dates) =
            futures::try_join!(self.get_object(key), try_join_all(backends.iter().map(read_date)))?;
        Ok((origin.map(|object| object.bytes), dates.join(",")))
    }

    pub async fn record_origin(&self) -> Result<()> {
        match self.read_origins(ORIGIN_KEY).await? {
            (Some(stored), current) if stored == current => Ok(()),
            (_, current) => self.put_object(ORIGIN_KEY, vec![current.into()]).await,
        }
    }

    pub async fn record_activation(&self) -> Result<()> {
        let (_, current) = self.read_origins(ACTIVATION_KEY).await?;
        self.put_object(ACTIVATION_KEY, vec![current.into()]).await?;
        self.record_origin().await
    }

    /// Whether this bucket, and not only one of which it is a copy, has been activated.
    pub async fn has_own_activation(&self) -> Result<bool> {
        let (stored, current) = self.read_origins(ACTIVATION_KEY).await?;
        Ok(stored.is_some_and(|stored| stored == current))
    }

    /// Whether the bucket is known to be a copy on which no indexer has started.
    pub async fn is_unused_copy(&self) -> Result<bool> {
        let (stored, current) = self.read_origins(ORIGIN_KEY).await?;
        // 0.5.0 stored only the first date.
        Ok(stored.is_some_and(|stored| !current.as_bytes().starts_with(&stored)))
    }
}
