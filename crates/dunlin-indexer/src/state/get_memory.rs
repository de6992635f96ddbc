//! The memory of one get on a shard's owner.

use std::sync::atomic::{AtomicUsize, Ordering};

use dunlin_core::{Environment, ErrorKind, MemoryReservation, Result, format_error};
use dunlin_protocol::GetOptions;

/// A get may hold this many times its `max_source_bytes` in all, since a small document is read with its row group.
const MEMORY_PER_SOURCE_BYTE: usize = 8;

pub(crate) struct GetMemory {
    reservation: MemoryReservation,
    max_source_bytes: usize,
    decoded_bytes: AtomicUsize,
}

impl GetMemory {
    pub(crate) fn new(environment: &Environment, options: GetOptions) -> Self {
        Self {
            reservation: environment.get_memory_budget().create_reservation(options.tenant),
            max_source_bytes: options.max_source_bytes.unwrap_or(usize::MAX),
            decoded_bytes: AtomicUsize::new(0),
        }
    }

    pub(crate) fn reserve_bytes(&self, byte_count: usize) -> Result<()> {
        self.check_source_bytes((self.reservation.get_byte_count() + byte_count) / MEMORY_PER_SOURCE_BYTE)?;
        self.reservation.grow_by(byte_count)
    }

    pub(crate) fn reserve_decoded_source(&self, byte_count: usize) -> Result<()> {
        self.check_source_bytes(self.decoded_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count)?;
        self.reserve_bytes(byte_count)
    }

    /// Runs `wait` with `byte_count` more reserved, so that the tenant's share bounds the gets that wait.
    pub(crate) async fn reserve_during(&self, byte_count: usize, wait: impl Future) -> Result<()> {
        let mut part = self.reservation.create_part();
        match part.grow_to(byte_count) {
            Err(error) if error.kind == ErrorKind::Overloaded => return Err(error),
            // `byte_count` is an estimate, so only the real size may refuse the get for good.
            _ => drop(wait.await),
        }
        Ok(())
    }

    pub(crate) fn check_source_bytes(&self, byte_count: usize) -> Result<()> {
        if byte_count > self.max_source_bytes {
            return Err(format_error!(
                BodyTooLarge,
                "the get exceeds its limit of {} bytes",
                self.max_source_bytes
            ));
        }
        Ok(())
    }
}
