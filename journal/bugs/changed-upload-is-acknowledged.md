# An upload that changed in transit was acknowledged

- **Found by** an independent model's test of stored bytes.
- **Symptom.** A proxy inverted one bit in one PUT of a bundle, a head or a log object. The store confirmed it, the indexer acknowledged
  the writes or deleted their log, and after a restart they were unreadable.
- **Cause.** Uploads had an unsigned payload and no checksum header.
- **Fix.** Every PUT has a signed `Content-MD5`, and `BadDigest` is retried. `object_store` cannot set that header, and S3 refuses it
  unsigned, so the transport adds it and signs again. The parts of a split object are plain PUTs. Batch deletes already had it.
- **Failed attempt.** `object_store`'s own CRC-64/NVME or SHA-256 header is one line, but SeaweedFS stores a body that contradicts it:

  | Header, with a wrong body of 1 byte, 5 kB or 9 MiB, in a PUT or a part | MinIO 2025-01-20 | SeaweedFS 4.18 |
  |---|---|---|
  | `Content-MD5` | 400 `BadDigest` | 400 `BadDigest` |
  | `x-amz-checksum-crc32`, `-crc64nvme`, `-sha256` | 400 `XAmzContentChecksumMismatch` | 200 |

- **Cost.** Measured: 1.9 to 2.1 ms of CPU time per MB (`md-5` 0.11 at opt-level 3, five runs on a busy AMD EPYC).
  Each attempt is hashed on an I/O thread, which yields after every 256 KiB. Amazon S3 was not run.
- **Tests.** `tests/reproductions/changed_upload_is_acknowledged.py`; `test_store_refuses_uploads_that_change_in_transit` in
  `tests/operations/test_seaweedfs.py`, on both servers; `s3_checksum.rs` for the signature.
