//! The look-up of an index expression at shard 0.
//!
//! Invariant: in a batch, which all tenants share, an expression gets only its share of the owner's work and of the
//! response. One that needs more is repeated in a request of its own, which queues only behind its tenant's.

use std::sync::Arc;

use dunlin_core::codec::measure_message;
use dunlin_core::{ErrorKind, HashMap, Result, format_error};
use tokio::sync::Semaphore;

use super::CatalogClient;
use super::cache::Resolution;
use crate::ResolveOptions;
use crate::limits::{EXPRESSION_QUEUE_TIMEOUT, create_expression_queue_error};
use crate::messages::{ExclusiveLookupRequest, Lookup};
use crate::names::check_expression_size;

/// A larger expression, with its scope, never joins a batch.
const MAX_BATCHED_LOOKUP_BYTES: usize = 32 << 10;
/// For one tenant on one node.
const MAX_EXCLUSIVE_LOOKUP_COUNT: usize = 2;

/// By tenant.
#[derive(Default)]
pub(super) struct TenantSemaphores(HashMap<u64, Arc<Semaphore>>);

impl TenantSemaphores {
    fn get_semaphore(&mut self, tenant: u64) -> Arc<Semaphore> {
        self.0.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
        self.0.entry(tenant).or_insert_with(|| Arc::new(Semaphore::new(MAX_EXCLUSIVE_LOOKUP_COUNT))).clone()
    }
}

impl CatalogClient {
    /// The caller applies a timeout. Sets `was_queued` if a part of that is spent behind the tenant's other look-ups.
    pub(super) async fn look_up_expression(
        &self,
        expression: &str,
        options: ResolveOptions,
        was_queued: &mut bool,
    ) -> Result<Resolution> {
        check_expression_size(expression, self.1.scope.as_deref())?;
        let create_lookup = || Lookup::Expression(expression.to_owned(), options, self.1.scope.clone());
        if measure_message(&(expression, &self.1.scope))? <= MAX_BATCHED_LOOKUP_BYTES {
            match self.run_lookup(create_lookup()).await {
                Err(error) if error.kind == ErrorKind::LimitExceeded => {}
                result => return result,
            }
        }
        let semaphore = self.0.tenant_semaphores.lock().get_semaphore(self.1.tenant);
        *was_queued = semaphore.available_permits() == 0;
        let permit = self.0.environment.run_with_timeout(EXPRESSION_QUEUE_TIMEOUT, semaphore.acquire()).await;
        let _permit = permit.ok_or_else(create_expression_queue_error)?;
        let lookup = create_lookup();
        let known = self.0.cache.lock().get_expression(&lookup);
        let known_tag = known.as_ref().map(|known| known.tag);
        let request = ExclusiveLookupRequest { lookup: lookup.clone(), known_tag, tenant: self.1.tenant };
        let send_time = self.0.environment.get_monotonic_time();
        let response = self.read_catalog(request).await?;
        self.cache_response(vec![lookup], vec![known], response, (send_time, None))
            .pop()
            .unwrap_or_else(|| Err(format_error!(Internal, "the catalog sent no result for the look-up")))
    }
}
