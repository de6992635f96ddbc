//! The checks of each store of `--store` but the leader record's, which enable it in the node's [`GatedBackend`].
//!
//! A searcher or a coordinator starts while such a store is down, and repeats its check in the background. An indexer
//! waits for every store, since it would be assigned shards that it cannot load. A coordinator uses only `meta/`, but
//! as a leader it decides which copy of a store an indexer may use.

use std::sync::Arc;

use dunlin_cluster::{Membership, Role};
use dunlin_core::{Environment, ErrorKind, Result, TaskGuard, format_error};
use dunlin_store::{GatedBackend, Store, StoreGenerations, StoreList};
use futures::future::{try_join, try_join_all};

use crate::STORE_RETRY_INTERVAL;

#[derive(Clone)]
pub(crate) struct StoreChecks {
    pub environment: Environment,
    pub role: Role,
    pub store: Store,
    pub gate: Arc<GatedBackend>,
    pub generations: Arc<StoreGenerations>,
    pub membership: Membership,
    pub list: StoreList,
}

impl StoreChecks {
    /// Returns an indexer's tasks that advance the generations, or another node's that repeat the checks.
    /// Fails if a store is misplaced, outdated or unsuitable.
    pub async fn check_stores(&self) -> Result<Vec<TaskGuard>> {
        let run_first_check = async |index| match self.role {
            Role::Indexer => self.repeat_check(index, || self.check_store(index)).await,
            _ => match self.store.limit_optional_request(index, self.check_store(index)).await {
                Err(error) if error.kind.is_transient() => Ok(()),
                result => result,
            },
        };
        try_join_all(self.gate.list_disabled_stores().into_iter().map(run_first_check).collect::<Vec<_>>())
            .await?;
        if self.role == Role::Indexer {
            let indexes = self.generations.list_indexes().into_iter();
            return try_join_all(indexes.map(|index| self.start_advances(index)).collect::<Vec<_>>()).await;
        }
        let spawn_check = |index| self.environment.spawn_guarded_task(self.clone().run_deferred_check(index));
        Ok(self.generations.list_indexes().into_iter().map(spawn_check).collect())
    }

    /// It follows the proofs of all stores, since an advance of a copy would make the cluster's store outdated.
    async fn start_advances(&self, index: usize) -> Result<TaskGuard> {
        self.repeat_check(index, || self.generations.advance_generation(index)).await?;
        let (generations, lineage) = (self.generations.clone(), self.membership.get_lineage().clone());
        let task = async move { lineage.record_divergence(generations.run_advances(index).await) };
        Ok(self.environment.spawn_guarded_task(task))
    }

    /// After a failure the process restarts, and then exits with the error of its first check.
    async fn run_deferred_check(self, index: usize) {
        // Only from then on does the activation of a moved store restart this node.
        self.membership.wait_until(|state| state.leader.is_some()).await;
        match self.repeat_check(index, || self.check_store(index)).await {
            Ok(()) => tracing::info!("URL {} of --store has passed its check", index + 1),
            Err(error) => self.membership.get_lineage().record_divergence(error),
        }
    }

    async fn repeat_check<F: Future<Output = Result<()>>>(
        &self,
        index: usize,
        run_check: impl Fn() -> F,
    ) -> Result<()> {
        loop {
            match run_check().await {
                Err(error) if error.kind.is_transient() => {
                    tracing::warn!(%error, "waiting for URL {} of --store", index + 1);
                }
                result => return result,
            }
            self.environment.sleep(self.environment.apply_jitter(STORE_RETRY_INTERVAL)).await;
        }
    }

    /// Enables the store at `index` if it passes.
    async fn check_store(&self, index: usize) -> Result<()> {
        let check_id = self.store.check_store_id(&self.list, index);
        if self.role == Role::Indexer {
            let prove_store = async {
                match self.membership.is_store_shared(&self.store, index).await {
                    Ok(true) => Ok(()),
                    Ok(false) => {
                        Err(format_error!(Unavailable, "the cluster uses another bucket for this URL"))
                    }
                    // No failure of a call to the leader is permanent.
                    Err(error) => Err(format_error!(Unavailable, "{}", error.message)),
                }
            };
            // The proof waits for a leader, which an outdated list may never get. The advance reports other errors.
            let check_generation = async {
                check_id.await?;
                match self.generations.check_generation(index).await {
                    Err(error) if error.kind == ErrorKind::InvalidArgument => Err(error),
                    _ => Ok(()),
                }
            };
            try_join(try_join(check_generation, self.store.check_store_writes(index)), prove_store).await?;
        } else {
            check_id.await?;
            // Only an indexer needs the generation, so a damaged or unreadable one does not disable the store.
            match self.generations.check_generation(index).await {
                Err(error) if error.kind == ErrorKind::InvalidArgument => return Err(error),
                Err(error) if error.kind.is_transient() => {
                    self.gate.enable_store(index);
                    return Err(error);
                }
                _ => {}
            }
        }
        self.gate.enable_store(index);
        Ok(())
    }
}
