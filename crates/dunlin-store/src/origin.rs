//! Tells a copy of a bucket from the bucket on which indexers have run, without any URL.
//!
//! `meta/store-id` is written once, and a copy gives it a new `Last-Modified`. `meta/origin` holds the one that the last
//! indexer saw at its start, and `meta/activated` the one of the last activation. A copy that preserves dates, such as a snapshot of a disk, is not detected.

use dunlin_core::Result;

use crate::Store;
use crate::layout::{ACTIVATION_KEY, ORIGIN_KEY, STORE_ID_KEY};

impl Store {
    /// The stored content of `key`, and the content that denotes this bucket.
    async fn read_origins(&self, key: &str) -> Result<(Option<bytes::Bytes>, String)> {
        let (origin, id) = futures::try_join!(self.get_object(key), self.get_object(STORE_ID_KEY))?;
        Ok((origin.map(|object| object.bytes), id.map_or(0, |object| object.last_modified).to_string()))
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
        Ok(stored.is_some_and(|stored| stored != current))
    }
}
