//! Pipelines are resources of the catalog. See `journal/pipeline-consistency.md`.
//!
//! Invariants: a change replaces the generation in the same transaction. A request uses a node's copy only
//! after a confirmed read of that generation which started after the request did.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use dunlin_catalog::{ResourceCondition, ResourceWrite};
use dunlin_core::limits::WRITE_TIMEOUT;
use dunlin_core::{Result, format_error};
use dunlin_pipeline::PipelineSet;

use crate::transport::Request;

const NAMESPACE: &str = "pipelines";
/// No pipeline has this name. Its value is random.
const GENERATION_KEY: &str = "*";

#[derive(Default)]
pub(crate) struct PipelineCache {
    started_check_count: AtomicU64,
    /// Held during a check, so the requests that arrive meanwhile share the next one.
    copy: tokio::sync::Mutex<PipelineCopy>,
}

#[derive(Default)]
struct PipelineCopy {
    pipelines: Arc<PipelineSet>,
    generation: Option<Bytes>,
    /// Of the latest successful check, from 1.
    check_number: u64,
}

fn create_write(key: &str, value: Bytes) -> ResourceWrite {
    (NAMESPACE.to_owned(), key.to_owned(), value, ResourceCondition::None)
}

impl Request<'_> {
    /// Includes every change that was acknowledged before this call.
    pub async fn fetch_pipelines(&self) -> Result<Arc<PipelineSet>> {
        let (cache, catalog) = (&self.api.pipeline_cache, self.get_catalog()?.with_confirmed_reads(true));
        let earlier_check_count = cache.started_check_count.load(Ordering::SeqCst);
        let fetch = async {
            let mut copy = cache.copy.lock().await;
            if copy.check_number <= earlier_check_count {
                let check_number = cache.started_check_count.fetch_add(1, Ordering::SeqCst) + 1;
                let generation = catalog.get_resource(NAMESPACE, GENERATION_KEY).await?;
                if generation != copy.generation {
                    let sources = catalog.list_resources(NAMESPACE).await?;
                    let pipelines = copy
                        .pipelines
                        .replace_sources(sources.into_iter().filter(|(name, _)| name != GENERATION_KEY));
                    (copy.pipelines, copy.generation) = (Arc::new(pipelines), generation);
                }
                copy.check_number = check_number;
            }
            Ok(copy.pipelines.clone())
        };
        let result = self.api.environment.run_with_timeout(WRITE_TIMEOUT, Box::pin(fetch)).await;
        result.unwrap_or_else(|| Err(format_error!(Unavailable, "the catalog did not answer")))
    }

    fn create_generation_write(&self) -> ResourceWrite {
        create_write(
            GENERATION_KEY,
            Bytes::from_iter(self.api.environment.generate_random_u64().to_le_bytes()),
        )
    }

    pub(super) async fn put_pipeline(&self, name: &str, source: Bytes) -> Result<()> {
        self.get_catalog()?
            .put_resources(vec![create_write(name, source), self.create_generation_write()])
            .await
    }

    /// Deletes all of `names`, or none if one is missing.
    pub(super) async fn delete_pipelines(&self, names: BTreeSet<&str>) -> Result<()> {
        let keys = names.into_iter().map(str::to_owned).collect();
        self.get_catalog()?.delete_resources(NAMESPACE, keys, vec![self.create_generation_write()]).await
    }
}
