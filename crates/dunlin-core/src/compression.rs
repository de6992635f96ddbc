//! The compression of write batches, and of chunks on the network: one zstd frame that states its length.

use std::cell::RefCell;

use zstd::bulk::{Compressor, Decompressor};
use zstd::zstd_safe::{CParameter, get_frame_content_size};

use crate::{Result, format_error};

/// `journal/log-bytes.md` compares the levels and LZ4.
const COMPRESSION_LEVEL: i32 = 1;
/// Above any batch. It bounds the allocation for a corrupt length.
const MAX_DECOMPRESSED_BYTES: u64 = 1 << 30;

thread_local! {
    // Creating a context costs more than compressing a small batch. No frame depends on an earlier one.
    static COMPRESSOR: RefCell<Compressor<'static>> = RefCell::default();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

pub fn compress_bytes(bytes: &[u8]) -> Result<Vec<u8>> {
    let result = COMPRESSOR.with_borrow_mut(|compressor| {
        compressor.set_parameter(CParameter::CompressionLevel(COMPRESSION_LEVEL))?;
        compressor.compress(bytes)
    });
    result.map_err(|error| format_error!(Internal, "cannot compress {} bytes: {error}", bytes.len()))
}

pub fn decompress_bytes(frame: &[u8]) -> Result<Vec<u8>> {
    let Ok(Some(length @ ..=MAX_DECOMPRESSED_BYTES)) = get_frame_content_size(frame) else {
        return Err(format_error!(Corrupt, "a zstd frame states no length up to {MAX_DECOMPRESSED_BYTES}"));
    };
    DECOMPRESSOR
        .with_borrow_mut(|decompressor| decompressor.decompress(frame, length as usize))
        .map_err(|error| format_error!(Corrupt, "cannot decompress a zstd frame: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_trips_and_refuses_truncated_frames() {
        for bytes in [Vec::new(), b"x".to_vec(), vec![0; 4 << 20]] {
            let frame = compress_bytes(&bytes).unwrap();
            assert_eq!(decompress_bytes(&frame).unwrap(), bytes);
            assert!((0..frame.len()).all(|length| decompress_bytes(&frame[..length]).is_err()));
        }
    }

    #[test]
    fn refuses_length_above_limit() {
        let frame = [&b"\x28\xb5\x2f\xfd\xc0\x00"[..], &(1_u64 << 60).to_le_bytes(), b"\x01\0\0"].concat();
        assert!(decompress_bytes(&frame).unwrap_err().message.contains("states no length"));
    }
}
