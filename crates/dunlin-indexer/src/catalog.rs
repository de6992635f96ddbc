//! The catalog's durable map. Its entries are logged like any write to shard 0, and committed in its manifest.

use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_catalog::CatalogShard;
use dunlin_core::limits::VIEW_TIMEOUT;
use dunlin_core::{Result, format_error};

use crate::shard::Shard;

#[async_trait]
impl CatalogShard for Shard {
    fn get_epoch(&self) -> u64 {
        self.epoch.0.into()
    }

    async fn load_entries(&self) -> Result<Vec<(String, Bytes)>> {
        let (entries, last_position) = {
            let state = self.lock_served_state()?;
            let entries = state.catalog.iter().map(|(key, value)| (key.to_string(), value.clone()));
            (entries.collect(), state.get_last_position())
        };
        self.wait_until_durable(last_position).await?;
        if std::mem::replace(&mut self.state.lock().is_catalog_loaded, true) {
            return Err(format_error!(
                Internal,
                "the catalog's entries can be loaded only once per ownership"
            ));
        }
        Ok(entries)
    }

    async fn write_entries(&self, entries: Vec<(String, Option<Bytes>)>) -> Result<()> {
        self.write_metadata(|_, record| record.catalog_changes = entries).await.map(drop)
    }

    async fn confirm_lease(&self) -> Result<()> {
        self.confirm_lease_at(self.node.get_time()).await
    }

    fn get_unconfirmed_age(&self) -> Option<Duration> {
        Shard::get_unconfirmed_age(self)
    }

    async fn confirm_ownership(&self) -> Result<()> {
        let confirmation = self.log.confirm_ownership(self.node.get_time());
        let result = self.node.environment.run_with_timeout(VIEW_TIMEOUT, confirmation).await;
        result.ok_or_else(|| {
            format_error!(Unavailable, "the object store did not answer within {VIEW_TIMEOUT:?}")
        })?
    }
}
