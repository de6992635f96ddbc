//! Charges the messages that a node holds to the tenants whose requests caused them. See `journal/message-memory.md`.
//!
//! Invariants: a message over `MAX_UNCHARGED_BYTES` is charged while it is encoded, and until it has been written. A
//! refusal is always `Overloaded`, and needs other requests that hold memory, so an idle node serves any message.

use std::sync::Arc;

use dunlin_core::codec::decode_message;
use dunlin_core::{
    CpuPriority, Environment, Error, ErrorKind, MemoryBudget, MemoryReservation, Result,
    get_request_identity, measure_allocation,
};
use dunlin_protocol::{MessagePolicy, Rpc};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;

use super::frame::{FRAGMENT_BYTES, Message};

/// The limit of client connections bounds the number of smaller messages.
pub(super) const MAX_UNCHARGED_BYTES: usize = 16 << 10;
/// A response that is longer before its compression is encoded on the CPU pool, in its tenant's share.
const MAX_INLINE_BYTES: usize = 1 << 20;
const MIN_CAPACITY_BYTES: usize = 32 << 20;
/// For the messages that no client's request has caused, or that several requests share.
const INTERNAL_TENANT: u64 = u64::MAX;
const REFUSAL_CONTEXT: &str = "cannot hold an internal message";

/// Whether a call failed for its tenant's memory, which says nothing about the peer's health.
pub fn is_message_refusal(error: &Error) -> bool {
    error.kind == ErrorKind::Overloaded && error.message.starts_with(REFUSAL_CONTEXT)
}

fn get_tenant() -> u64 {
    get_request_identity().map_or(INTERNAL_TENANT, |identity| identity.tenant)
}

/// Whether the current request's calls of `R` may fail for memory.
pub(super) fn is_refusable<R: Rpc>() -> bool {
    R::MESSAGE_POLICY != MessagePolicy::Required && get_request_identity().is_some()
}

/// Raises `memory` to `byte_count`.
pub(super) fn admit_bytes(memory: &MemoryReservation, byte_count: usize) -> Result<()> {
    memory.admit_bytes(byte_count).map_err(|error| error.add_context(REFUSAL_CONTEXT))
}

/// Also returns the bytes that the value holds.
pub(super) fn decode_measured_message<T: DeserializeOwned>(bytes: &[u8]) -> (Result<T>, usize) {
    let (result, allocated_bytes) = measure_allocation(|| decode_message(bytes));
    (result, bytes.len().max(allocated_bytes.max(0) as usize))
}

/// It is apart from the node's budget, so that a tenant's buffered writes do not fail its reads, nor the reverse.
#[derive(Clone)]
pub(super) struct MessageBudget(Arc<(Arc<MemoryBudget>, Environment)>);

impl MessageBudget {
    pub fn new(environment: &Environment) -> Self {
        let capacity = MIN_CAPACITY_BYTES.max(environment.get_memory_budget().get_capacity() / 2);
        Self(Arc::new((MemoryBudget::new(capacity), environment.clone())))
    }

    /// An empty reservation of the current request.
    pub fn create_reservation(&self) -> MemoryReservation {
        let (budget, _) = &*self.0;
        budget.create_reservation(get_tenant())
    }

    /// Stops at the first buffer that the budget refuses.
    pub fn encode_within_budget<T: Serialize>(&self, value: &T) -> Result<Message> {
        let mut memory = None;
        let mut reserve_bytes = |byte_count| match byte_count {
            ..=MAX_UNCHARGED_BYTES => Ok(()),
            _ => admit_bytes(memory.get_or_insert_with(|| self.create_reservation()), byte_count),
        };
        let message = Message::encode_with_limit(value, &mut reserve_bytes)?;
        reserve_bytes(message.get_body().len())?;
        Ok(match memory {
            Some(memory) => message.with_memory(memory, None),
            None => message,
        })
    }

    /// A response that cannot be refused exceeds the budget instead. If it is large, it first waits for the permit of its
    /// connection's `overdraft`, so each connection holds one such copy at a time.
    pub async fn encode_response<R: Rpc>(
        &self,
        response: Result<R::Response>,
        overdraft: Option<Arc<Semaphore>>,
    ) -> Result<Message> {
        if is_refusable::<R>() {
            return match response.as_ref().map_or(0, R::estimate_uncompressed_bytes) {
                ..=MAX_INLINE_BYTES => self.encode_within_budget(&response),
                byte_count => Box::pin(self.encode_on_pool(response, byte_count)).await,
            };
        }
        let (mut memory, mut permit) = (None, None);
        let mut check_length = |byte_count| {
            let Some(overdraft) =
                overdraft.as_ref().filter(|_| byte_count > FRAGMENT_BYTES && permit.is_none())
            else {
                return Ok(());
            };
            admit_bytes(memory.get_or_insert_with(|| self.create_reservation()), byte_count).or_else(
                |error| {
                    permit = Some(overdraft.clone().try_acquire_owned().map_err(|_| error)?);
                    Ok(())
                },
            )
        };
        let message = match (Message::encode_with_limit(&response, &mut check_length), overdraft) {
            (Err(error), Some(overdraft)) if error.kind == ErrorKind::Overloaded => {
                memory = None;
                permit = overdraft.acquire_owned().await.ok();
                Message::encode(&response)?
            }
            (result, _) => result?,
        };
        if message.get_body().len() <= MAX_UNCHARGED_BYTES {
            return Ok(message);
        }
        let memory = memory.unwrap_or_else(|| self.create_reservation());
        memory.force_resize(message.get_body().len());
        Ok(message.with_memory(memory, permit))
    }

    /// `byte_count` is the memory of `value`, which is charged while it waits.
    async fn encode_on_pool<T: Serialize + Send + 'static>(
        &self,
        value: T,
        byte_count: usize,
    ) -> Result<Message> {
        let ((_, environment), memory) = (&*self.0, self.create_reservation());
        admit_bytes(&memory, byte_count)?;
        let encode = move || {
            let message = Message::encode(&value)?;
            memory.force_resize(message.get_body().len());
            Ok(message.with_memory(memory, None))
        };
        environment.run_tenant_job(CpuPriority::Foreground, get_tenant(), encode).await?
    }

    /// The reservation covers the decoded request. `LargeRequests` bounds those that cannot be refused.
    pub fn decode_request<R: Rpc>(&self, bytes: &[u8]) -> Result<(R, Option<MemoryReservation>)> {
        if bytes.len() <= MAX_UNCHARGED_BYTES || !is_refusable::<R>() {
            return Ok((decode_message(bytes)?, None));
        }
        let memory = self.create_reservation();
        admit_bytes(&memory, bytes.len())?;
        let (request, byte_count) = decode_measured_message(bytes);
        admit_bytes(&memory, byte_count)?;
        Ok((request?, Some(memory)))
    }
}
