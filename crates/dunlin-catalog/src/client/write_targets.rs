//! Resolves the names of one write.
//!
//! Invariants: the targets with one name share one result. All aliases and refusals of a call come from one catalog
//! state, which is read last and with a confirmed read. An index keeps its name for life, so a name that resolved to
//! its own index earlier denotes it in that state too, or the index's shards refuse the write.

use std::time::Duration;

use dunlin_core::limits::WRITE_TIMEOUT;
use dunlin_core::{ErrorKind, HashMap, MonotonicTime, Result, format_error};
use dunlin_protocol::IndexMetadata;
use futures::future::join_all;

use super::{CatalogClient, POLL_INTERVAL, READ_TIMEOUT, RoundDeadline, create_write_target};
use crate::messages::Lookup;
use crate::names::validate_index_name;
use crate::{AutoCreate, WriteTarget};

/// A write to cached indexes waits at most this long for shard 0.
const EXISTENCE_CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// The names of one group are created in request order, so the first ones get what remains of a key's `max_indexes`.
const MAX_GROUP_NAME_COUNT: usize = 256;

/// A distinct name of a write, with the `AutoCreate` of each of its targets.
struct NameRequest<'a> {
    name: &'a str,
    requirements: Vec<AutoCreate>,
}

impl NameRequest<'_> {
    /// A data stream satisfies both kinds of target that create.
    fn choose_creation(&self) -> Option<AutoCreate> {
        [AutoCreate::DataStream, AutoCreate::Index].into_iter().find(|kind| self.requirements.contains(kind))
    }

    /// A shard detects an outdated index, but neither an outdated alias nor a refusal.
    fn needs_confirmation(&self, result: &Result<WriteTarget>) -> bool {
        match result {
            Ok(target) => target.is_alias || !self.requirements.iter().all(|&kind| target.satisfies(kind)),
            Err(error) => !error.kind.is_transient(),
        }
    }
}

/// The outcome for one target of `name`, given what the name resolved to.
fn check_requirement(
    name: &str,
    auto_create: AutoCreate,
    result: &Result<WriteTarget>,
) -> Result<WriteTarget> {
    let (flag, requirement) = match (result, auto_create) {
        (Ok(target), _) if target.satisfies(auto_create) => return result.clone(),
        (Err(error), _) if error.kind.is_transient() => return result.clone(),
        (_, AutoCreate::RequireUuid(uuid)) => {
            return Err(format_error!(IndexNotFound, "no such index [{name}/{uuid}]: it was deleted"));
        }
        (Err(error), _) if error.kind != ErrorKind::IndexNotFound => return result.clone(),
        (_, AutoCreate::Never | AutoCreate::Index) => return result.clone(),
        (_, AutoCreate::RequireAlias) => ("require_alias", "an alias"),
        (_, AutoCreate::DataStream) => ("require_data_stream", "a data stream"),
    };
    Err(format_error!(
        IndexNotFound,
        "no such index [{name}] and [{flag}] request flag is [true] and [{name}] is not {requirement}"
    ))
}

impl CatalogClient {
    /// [`Self::resolve_write_targets`] for one target.
    pub async fn resolve_write_target(&self, name: &str, auto_create: AutoCreate) -> Result<WriteTarget> {
        self.resolve_write_targets(&[(name, auto_create)]).await.remove(0)
    }

    /// The index that each target of a write goes to. Bypasses the cache, and corrects it. Concurrent calls are batched.
    pub async fn resolve_write_targets(&self, targets: &[(&str, AutoCreate)]) -> Vec<Result<WriteTarget>> {
        self.resolve_write_targets_until(targets, self.0.environment.get_monotonic_time() + WRITE_TIMEOUT)
            .await
    }

    /// As [`Self::resolve_write_targets`]. The first answer is due at `deadline`, and no index is created after it returns.
    pub async fn resolve_write_targets_until(
        &self,
        targets: &[(&str, AutoCreate)],
        deadline: MonotonicTime,
    ) -> Vec<Result<WriteTarget>> {
        let (mut requests, mut positions) = (Vec::new(), HashMap::default());
        for &(name, auto_create) in targets {
            let position = *positions.entry(name).or_insert_with(|| {
                requests.push(NameRequest { name, requirements: Vec::new() });
                requests.len() - 1
            });
            requests[position].requirements.push(auto_create);
        }
        let groups = Vec::from_iter(requests.chunks(MAX_GROUP_NAME_COUNT).map(Vec::from_iter));
        let mut results =
            join_all(groups.iter().map(|group| self.fetch_names(group, deadline))).await.concat();
        // This also lets a target find an alias that the creation of another name has added.
        if !self.1.confirms_reads || requests.len() > 1 {
            let pairs = requests.iter().zip(&mut results);
            let (unconfirmed_requests, unconfirmed_results): (Vec<_>, Vec<_>) =
                pairs.filter(|(request, result)| request.needs_confirmation(result)).unzip();
            let deadline = deadline.max(self.0.environment.get_monotonic_time() + READ_TIMEOUT);
            let confirmed_results =
                self.with_confirmed_reads(true).fetch_names(&unconfirmed_requests, deadline).await;
            for (result, confirmed_result) in unconfirmed_results.into_iter().zip(confirmed_results) {
                *result = confirmed_result;
            }
        }
        let check_target = |&(name, auto_create): &(&str, AutoCreate)| {
            check_requirement(name, auto_create, &results[positions[name]])
        };
        targets.iter().map(check_target).collect()
    }

    /// Creates the missing names that may be created. With confirmed reads, all results come from one catalog state.
    async fn fetch_names(
        &self,
        requests: &[&NameRequest<'_>],
        deadline: MonotonicTime,
    ) -> Vec<Result<WriteTarget>> {
        let mut rounds = RoundDeadline::new(self, deadline);
        let fetch = async {
            let mut lookups: Vec<_> =
                requests.iter().map(|request| Lookup::WriteTarget(request.name.to_owned())).collect();
            loop {
                let group = lookups.clone();
                let round = rounds
                    .run_round(|deadline| async move { Ok(self.run_lookup_group(group, deadline).await) });
                let resolutions = match round.await? {
                    // The batch may have had another caller's earlier deadline.
                    Err(error) if error.kind == ErrorKind::Unavailable => {
                        self.0.environment.sleep(POLL_INTERVAL).await;
                        continue;
                    }
                    result => result?,
                };
                rounds.record_answer();
                let (mut results, mut must_create, mut must_wait) = (Vec::new(), false, false);
                for ((request, lookup), resolution) in requests.iter().zip(&mut lookups).zip(resolutions) {
                    let mut result = resolution.and_then(create_write_target).map(|target| WriteTarget {
                        is_alias: target.metadata.name != request.name,
                        ..target
                    });
                    let error_kind = result.as_ref().err().map(|error| error.kind);
                    let is_missing = error_kind == Some(ErrorKind::IndexNotFound);
                    if is_missing || result.as_ref().is_ok_and(|target| target.is_alias) {
                        self.0.cache.lock().remove_name(request.name);
                    }
                    if let Some(creation) = request.choose_creation().filter(|_| is_missing) {
                        // Every creation costs a write, a refused one too.
                        if let Err(error) = validate_index_name(request.name) {
                            result = Err(error);
                        } else {
                            *lookup =
                                Lookup::Creation(request.name.to_owned(), creation, self.1.quota.clone());
                            must_create = true;
                        }
                    }
                    // An index of this name is still being deleted.
                    must_wait |= error_kind == Some(ErrorKind::Unavailable);
                    results.push(result);
                }
                if must_wait {
                    self.0.environment.sleep(POLL_INTERVAL).await;
                } else if !must_create {
                    return Ok(results);
                }
            }
        };
        Box::pin(fetch).await.unwrap_or_else(|error: dunlin_core::Error| vec![Err(error); requests.len()])
    }

    /// Whether shard 0 reports within `EXISTENCE_CHECK_TIMEOUT` that `index` was deleted. Corrects the cache.
    pub async fn is_index_known_deleted(&self, index: &IndexMetadata) -> bool {
        match self.run_with_timeout(EXISTENCE_CHECK_TIMEOUT, self.fetch_index(&index.name)).await {
            Ok(current_index) => current_index.uuid != index.uuid,
            Err(error) => error.kind == ErrorKind::IndexNotFound,
        }
    }
}
