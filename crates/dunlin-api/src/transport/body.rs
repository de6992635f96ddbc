//! Reads and decompresses request bodies.
//!
//! Invariant: the bodies that a node holds total at most `budget_bytes`, plus those being decompressed,
//! and `MAX_BODY_BYTES` of decompressed ones that wait for the budget.
//! Bytes count from when they arrive, so a client cannot hold the budget by announcing a length.

use std::io::Read;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::limits::MAX_BODY_BYTES;
use dunlin_core::{CpuPriority, Environment, Error, Result, format_error};
use futures::future::OptionFuture;
use http::HeaderMap;
use http_body_util::BodyExt;
use hyper::body::Body;
use tokio::sync::{Semaphore, SemaphorePermit};

use super::body_gate::{BodyGate, GatePermit};
use super::connection_memory::Charge;
use super::connections::ConnectionPermit;
use super::discard::RefusalLimiter;
use super::incoming::IncomingBody;
use super::protocol::Protocol;
use super::server::Connection;

/// Between these, the bodies get as much as the node's memory budget. The minimum holds the largest body and some others.
const MIN_BUDGET_BYTES: usize = 128 << 20;
const MAX_BUDGET_BYTES: usize = 256 << 20;
/// Smaller bodies take no budget, so that a flood of bulks cannot delay a search.
const UNBUDGETED_BYTES: usize = 32 << 10;
const BUDGET_TIMEOUT: Duration = Duration::from_secs(1);
/// Estimate the length of a body that is compressed or chunked, until it has been read.
const EXPECTED_COMPRESSION_RATIO: usize = 8;
pub(super) const EXPECTED_CHUNKED_BYTES: usize = 256 << 10;
/// A body has this long, plus the time that its bytes so far would take at the minimum rate.
const INITIAL_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_BYTES_PER_SECOND: usize = 64 << 10;
/// Decompressing this much takes about 0.3 ms.
const MAX_INLINE_DECOMPRESSED_BYTES: usize = 256 << 10;
const MAX_DECOMPRESSIONS_PER_KEY: usize = 2;
/// A snappy element of 3 bytes copies at most 64.
const MAX_SNAPPY_RATIO: usize = 22;

/// What one API key may use of a node.
pub(crate) struct KeyBodyBudget {
    gate: BodyGate,
    bytes: Semaphore,
    decompressions: Semaphore,
}

impl Default for KeyBodyBudget {
    fn default() -> Self {
        Self {
            gate: BodyGate::default(),
            bytes: Semaphore::new(MAX_BODY_BYTES),
            decompressions: Semaphore::new(MAX_DECOMPRESSIONS_PER_KEY),
        }
    }
}

pub(crate) struct BodyReader {
    environment: Environment,
    decompression_priority: CpuPriority,
    budget_bytes: usize,
    budget: Semaphore,
    waiting_bytes: Semaphore,
    keyless_gate: BodyGate,
    pub(super) refusal_limiter: RefusalLimiter,
}

/// Holds its share of the budget until it is dropped.
pub(crate) struct RequestBody<'a> {
    pub bytes: Bytes,
    /// Of the API key's budget and of the node's.
    permits: [Option<SemaphorePermit<'a>>; 2],
    /// For the first `UNBUDGETED_BYTES`.
    charge: Charge,
    gate_permit: Option<GatePermit<'a>>,
    /// The total over all frames, which `BUDGET_TIMEOUT` bounds.
    budget_wait: Duration,
}

impl BodyReader {
    pub fn new(environment: &Environment, decompression_priority: CpuPriority) -> Self {
        let budget_bytes =
            environment.get_memory_budget().get_capacity().clamp(MIN_BUDGET_BYTES, MAX_BUDGET_BYTES);
        Self {
            environment: environment.clone(),
            decompression_priority,
            budget_bytes,
            budget: Semaphore::new(budget_bytes),
            waiting_bytes: Semaphore::new(MAX_BODY_BYTES),
            keyless_gate: BodyGate::default(),
            refusal_limiter: RefusalLimiter::default(),
        }
    }

    /// `key_budget` keeps one API key from taking the node's whole budget or CPU pool.
    pub(super) async fn read_body<'a>(
        &'a self,
        protocol: Protocol,
        headers: &HeaderMap,
        incoming: &mut IncomingBody,
        max_length: usize,
        key_budget: Option<&'a KeyBodyBudget>,
        connection: &Connection,
    ) -> Result<RequestBody<'a>> {
        let announced_length = incoming.size_hint().lower() as usize;
        if announced_length > max_length {
            return Err(create_size_error("the request body", max_length));
        }
        let encoding = protocol.read_content_encoding(headers);
        let expected_length = match incoming.size_hint().exact() {
            None => EXPECTED_CHUNKED_BYTES,
            Some(_) if encoding.is_some() || protocol.has_snappy_framing(headers) => {
                announced_length * EXPECTED_COMPRESSION_RATIO
            }
            Some(_) => announced_length,
        };
        let mut body = RequestBody {
            bytes: Bytes::new(),
            permits: [None, None],
            charge: connection.account.create_charge(),
            gate_permit: None,
            budget_wait: Duration::ZERO,
        };
        if max_length == MAX_BODY_BYTES && expected_length > UNBUDGETED_BYTES {
            body.gate_permit =
                Some(self.acquire_gate_permit(expected_length, key_budget, &connection.permit).await?);
        }
        let start_time = self.environment.get_monotonic_time();
        let mut bytes = Vec::with_capacity(announced_length);
        while !incoming.is_end_stream() {
            let timeout = INITIAL_TIMEOUT + Duration::from_secs((bytes.len() / MIN_BYTES_PER_SECOND) as u64);
            let frame = self.environment.run_until(start_time + timeout, incoming.frame()).await;
            let frame = frame.ok_or_else(|| {
                format_error!(
                    Overloaded,
                    "only {} bytes of the request body arrived in {timeout:?}",
                    bytes.len()
                )
            })?;
            let Some(frame) = frame.transpose()? else { break };
            let Some(data) = frame.data_ref() else { continue };
            if bytes.len() + data.len() > max_length {
                return Err(create_size_error("the request body", max_length));
            }
            bytes.extend_from_slice(data);
            self.reserve_budget(key_budget, &mut body, bytes.len()).await?;
            if bytes.len() > UNBUDGETED_BYTES && !incoming.is_end_stream() {
                // While a task is ready the runtime rarely polls the sockets, and a fast sender keeps this one ready.
                tokio::task::yield_now().await;
            }
        }
        body.bytes = bytes.into();
        if let Some(encoding) = encoding {
            Box::pin(self.decompress_in_place(&mut body, encoding, max_length, key_budget)).await?;
        }
        if let Some(encoding) = protocol.remove_framing(headers, &mut body.bytes)? {
            Box::pin(self.decompress_in_place(&mut body, encoding, max_length, key_budget)).await?;
        }
        body.gate_permit.iter_mut().for_each(|permit| permit.set_byte_count(body.bytes.len()));
        Ok(body)
    }

    async fn decompress_in_place<'a>(
        &'a self,
        body: &mut RequestBody<'a>,
        encoding: String,
        max_length: usize,
        key_budget: Option<&'a KeyBodyBudget>,
    ) -> Result<()> {
        let bytes = std::mem::take(&mut body.bytes);
        if bytes.is_empty() {
            return Ok(());
        }
        // Most bodies are small, and so never wait behind another client's large one.
        let inline_result = (bytes.len() <= MAX_INLINE_DECOMPRESSED_BYTES / 4)
            .then(|| decompress_body(&encoding, &bytes, MAX_INLINE_DECOMPRESSED_BYTES.min(max_length)));
        let _permit;
        let bytes = match inline_result.transpose()?.flatten() {
            Some(decompressed) => decompressed,
            None => {
                _permit = OptionFuture::from(key_budget.map(|budget| budget.decompressions.acquire())).await;
                let decompress = move || decompress_body(&encoding, &bytes, max_length);
                let decompressed =
                    self.environment.run_on_cpu_pool(self.decompression_priority, decompress).await??;
                decompressed.ok_or_else(|| create_size_error("the decompressed request body", max_length))?
            }
        };
        let waiting_permit = self.waiting_bytes.try_acquire_many(bytes.len() as u32);
        if waiting_permit.is_err() {
            body.budget_wait = BUDGET_TIMEOUT;
        }
        self.reserve_budget(key_budget, body, bytes.len()).await?;
        body.bytes = bytes.into();
        Ok(())
    }

    /// A sender's limit is a multiple of the node's unused budget, so busy senders get equal shares and leave some.
    /// Alone, it has 85 MiB on one core and 128 MiB on two: less than an owner delays before it refuses.
    async fn acquire_gate_permit<'a>(
        &'a self,
        byte_count: usize,
        key_budget: Option<&'a KeyBodyBudget>,
        connection_permit: &ConnectionPermit,
    ) -> Result<GatePermit<'a>> {
        let (gate, max_limit, owner) = match key_budget {
            Some(budget) => (&budget.gate, MAX_BODY_BYTES, "API key"),
            None => (&self.keyless_gate, self.budget_bytes, "node"),
        };
        let get_limit =
            || max_limit.min(self.budget.available_permits() * self.environment.get_core_count() / 2);
        let permit =
            self.environment.run_with_timeout(BUDGET_TIMEOUT, gate.acquire_permit(byte_count, get_limit));
        if let Some(permit) = permit.await {
            return Ok(permit);
        }
        connection_permit.run_until_evicted(self.refusal_limiter.delay_refusal()).await;
        Err(create_budget_error(owner))
    }

    /// Raises the share of `body` in the API key's budget and in the node's to `byte_count`.
    async fn reserve_budget<'a>(
        &'a self,
        key_budget: Option<&'a KeyBodyBudget>,
        body: &mut RequestBody<'a>,
        byte_count: usize,
    ) -> Result<()> {
        // The gate has admitted a long body. A short one that its connection cannot hold waits for the budgets too.
        let is_held =
            body.gate_permit.is_some() || body.charge.grow_to(byte_count.min(UNBUDGETED_BYTES)).is_ok();
        let unbudgeted_bytes = if is_held { UNBUDGETED_BYTES } else { 0 };
        let budgets = [key_budget.map(|budget| &budget.bytes), Some(&self.budget)];
        for ((budget, held), owner) in budgets.into_iter().zip(&mut body.permits).zip(["API key", "node"]) {
            let held_count = unbudgeted_bytes + held.as_ref().map_or(0, SemaphorePermit::num_permits);
            let Some(budget) = budget.filter(|_| byte_count > held_count) else { continue };
            let acquire = budget.acquire_many((byte_count - held_count) as u32);
            let (start_time, timeout) =
                (self.environment.get_monotonic_time(), BUDGET_TIMEOUT.saturating_sub(body.budget_wait));
            let Some(Ok(permit)) = self.environment.run_with_timeout(timeout, acquire).await else {
                return Err(create_budget_error(owner));
            };
            body.budget_wait += self.environment.get_monotonic_time() - start_time;
            match held {
                Some(held_permit) => held_permit.merge(permit),
                None => *held = Some(permit),
            }
        }
        Ok(())
    }
}

fn create_size_error(subject: &str, max_length: usize) -> Error {
    format_error!(BodyTooLarge, "{subject} exceeds the limit of {max_length} bytes")
}

fn create_budget_error(owner: &str) -> Error {
    format_error!(Overloaded, "the {owner} has its limit of request body bytes in progress")
}

/// The block format, which starts with its decompressed length.
fn decompress_snappy(compressed: &[u8], max_length: usize) -> Result<Option<Vec<u8>>, snap::Error> {
    match snap::raw::decompress_len(compressed)? {
        length if length > max_length => Ok(None),
        length if length > compressed.len() * MAX_SNAPPY_RATIO => Err(snap::Error::Header),
        _ => snap::raw::Decoder::new().decompress_vec(compressed).map(Some),
    }
}

/// RFC 1950. A raw stream would start with these bits only in a stored block with padding that encoders do not write.
fn has_zlib_header(bytes: &[u8]) -> bool {
    bytes.first_chunk().is_some_and(|&header| header[0] & 0x0f == 8 && u16::from_be_bytes(header) % 31 == 0)
}

/// Returns `None` if the result has over `max_length` bytes.
pub(crate) fn decompress_body(
    encoding: &str,
    compressed: &[u8],
    max_length: usize,
) -> Result<Option<Vec<u8>>> {
    if encoding == "snappy" {
        return decompress_snappy(compressed, max_length).map_err(|error| {
            format_error!(
                Parsing,
                "the request body is not valid snappy ({error}); JSON needs [Content-Type: application/json]"
            )
        });
    }
    let create_error = |error| format_error!(Parsing, "the request body is not valid {encoding}: {error}");
    let mut remaining = compressed;
    let decoder: Box<dyn Read> = match encoding {
        "gzip" | "x-gzip" => Box::new(flate2::bufread::MultiGzDecoder::new(&mut remaining)),
        "deflate" if has_zlib_header(compressed) => {
            Box::new(flate2::bufread::ZlibDecoder::new(&mut remaining))
        }
        // Loki's senders omit the zlib framing.
        "deflate" => Box::new(flate2::bufread::DeflateDecoder::new(&mut remaining)),
        "zstd" => Box::new(zstd::Decoder::with_buffer(&mut remaining).map_err(create_error)?),
        _ => {
            return Err(format_error!(
                Unsupported,
                "Content-Encoding [{encoding}] is not gzip, deflate or zstd"
            ));
        }
    };
    let mut bytes = Vec::new();
    decoder.take(max_length as u64 + 1).read_to_end(&mut bytes).map_err(create_error)?;
    if bytes.len() <= max_length && !remaining.is_empty() {
        let byte_count = remaining.len();
        return Err(format_error!(
            Parsing,
            "the request body has {byte_count} bytes after its {encoding} stream"
        ));
    }
    Ok((bytes.len() <= max_length).then_some(bytes))
}

#[cfg(test)]
mod tests {
    use flate2::Compression;
    use flate2::read::{DeflateEncoder, ZlibEncoder};

    use super::*;

    #[test]
    fn deflate_is_read_with_and_without_zlib_framing() {
        let text = &br#"{"streams":[]}"#[..];
        for level in [Compression::none(), Compression::best()] {
            let encoders: [Box<dyn Read>; 2] =
                [Box::new(ZlibEncoder::new(text, level)), Box::new(DeflateEncoder::new(text, level))];
            for mut encoder in encoders {
                let mut compressed = Vec::new();
                encoder.read_to_end(&mut compressed).unwrap();
                assert_eq!(decompress_body("deflate", &compressed, 100), Ok(Some(text.to_vec())));
            }
        }
    }
}
