//! Moves bodies between the network and files in pieces, so memory does not grow with object size.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use futures::stream::{self, TryStreamExt};
use s3s::checksum::ChecksumHasher;
use s3s::crypto::{Checksum, Md5};
use s3s::dto::StreamingBlob;
use s3s::{S3Request, S3Result, s3_error};

use crate::gate::Gate;
use crate::object_file::StagedFile;
use crate::storage::convert_io_error;

const PIECE_BYTES: u64 = 1 << 20;
/// S3's limit on one PUT or part.
pub(crate) const MAX_BODY_BYTES: u64 = 5 << 30;
/// Longer than the pauses that nodes must survive.
const BODY_TIMEOUT: Duration = Duration::from_secs(120);

pub(crate) async fn run_blocking<T: Send + 'static>(
    job: impl FnOnce() -> S3Result<T> + Send + 'static,
) -> S3Result<T> {
    tokio::task::spawn_blocking(job).await.map_err(|error| s3_error!(InternalError, "{error}"))?
}

pub(crate) struct StagedBody {
    pub(crate) file: StagedFile,
    pub(crate) byte_count: u64,
    pub(crate) md5: [u8; 16],
}

struct BodyWriter {
    file: StagedFile,
    md5: Md5,
    checksums: ChecksumHasher,
}

impl BodyWriter {
    fn write_piece(&mut self, piece: &[u8]) -> io::Result<()> {
        self.md5.update(piece);
        self.checksums.update(piece);
        self.file.open_for_append()?.write_all(piece)
    }
}

/// Writes `body` to `file`, and verifies the checksums in the headers and trailers of `request`.
pub(crate) async fn stage_body<T>(
    file: StagedFile,
    mut body: Option<StreamingBlob>,
    request: &S3Request<T>,
    gate: &Gate,
) -> S3Result<StagedBody> {
    let mut headers = request.headers.clone();
    let is_announced = |name: &str| {
        headers.contains_key(name) || headers.get("x-amz-trailer").is_some_and(|value| value == name)
    };
    let checksums = ChecksumHasher {
        crc32: is_announced("x-amz-checksum-crc32").then(Default::default),
        crc32c: is_announced("x-amz-checksum-crc32c").then(Default::default),
        crc64nvme: is_announced("x-amz-checksum-crc64nvme").then(Default::default),
        sha1: is_announced("x-amz-checksum-sha1").then(Default::default),
        sha256: is_announced("x-amz-checksum-sha256").then(Default::default),
    };
    let mut writer = BodyWriter { file, md5: Md5::new(), checksums };
    let mut byte_count = 0;
    while let Some(stream) = &mut body {
        let mut frames = Vec::new();
        let piece_end = byte_count + PIECE_BYTES;
        while byte_count < piece_end {
            let frame = tokio::time::timeout(BODY_TIMEOUT, stream.try_next())
                .await
                .map_err(|_| s3_error!(RequestTimeout))?;
            let Some(frame) = frame.map_err(|error| s3_error!(IncompleteBody, "{error}"))? else {
                body = None;
                break;
            };
            gate.pace_upload(frame.len()).await;
            byte_count += frame.len() as u64;
            frames.push(frame);
        }
        if byte_count > MAX_BODY_BYTES {
            return Err(s3_error!(EntityTooLarge, "the body exceeds {MAX_BODY_BYTES} bytes"));
        }
        let write_piece =
            move || writer.write_piece(&frames.concat()).map(|()| writer).map_err(convert_io_error);
        writer = run_blocking(write_piece).await?;
    }
    headers
        .extend(request.trailing_headers.as_ref().and_then(|trailers| trailers.take()).unwrap_or_default());
    let (md5, checksums) = (writer.md5.finalize(), writer.checksums.finalize());
    for (name, actual) in [
        ("content-md5", Some(BASE64_STANDARD.encode(md5))),
        ("x-amz-checksum-crc32", checksums.checksum_crc32),
        ("x-amz-checksum-crc32c", checksums.checksum_crc32c),
        ("x-amz-checksum-crc64nvme", checksums.checksum_crc64nvme),
        ("x-amz-checksum-sha1", checksums.checksum_sha1),
        ("x-amz-checksum-sha256", checksums.checksum_sha256),
    ] {
        if headers.get(name).zip(actual).is_some_and(|(expected, actual)| *expected != actual) {
            return Err(s3_error!(BadDigest, "the body does not match {name}"));
        }
    }
    Ok(StagedBody { file: writer.file, byte_count, md5 })
}

fn read_piece(file: &File, range: &Range<u64>) -> io::Result<Bytes> {
    let mut buffer = vec![0; (range.end - range.start).min(PIECE_BYTES) as usize];
    file.read_exact_at(&mut buffer, range.start)?;
    Ok(buffer.into())
}

/// Reads a short `range` at once, which blocks, and streams a long one. The open file outlives its deletion.
pub(crate) fn create_body(file: File, range: Range<u64>) -> S3Result<StreamingBlob> {
    if range.end - range.start <= PIECE_BYTES {
        return Ok(s3s::Body::from(read_piece(&file, &range).map_err(convert_io_error)?).into());
    }
    let pieces = stream::try_unfold((Arc::new(file), range), async |(file, range)| {
        if range.is_empty() {
            return Ok::<_, io::Error>(None);
        }
        tokio::task::spawn_blocking(move || {
            let piece = read_piece(&file, &range)?;
            let remainder = range.start + piece.len() as u64..range.end;
            Ok(Some((piece, (file, remainder))))
        })
        .await?
    });
    Ok(StreamingBlob::wrap(pieces))
}
