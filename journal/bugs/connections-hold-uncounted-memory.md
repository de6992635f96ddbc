# Headers and windows ended a node

- **Found by** an independent model's test of 0.5.0: `http2_headers_exceed_memory` and `grpc_overload_exceeds_memory`.
- **Symptom.** 400 HTTP/2 connections without credentials, or 9,600 ordinary exports beside a full cache, took a node past 2,048 MB.
- **Cause.** Only the number of connections bounded headers, windows and read buffers. An HTTP/2 call could hold 150 KB of decoded fields and 128 KiB of its body.
  HTTP/1 had the same gap: unfinished headers and trailers, parsed parameters, short bodies, grown read buffers, TLS handshakes and unread public pages.
- **Fix.** Each socket has an account: `../message-memory.md`. An HTTP/2 call may have 100 fields, as an HTTP/1 request may.
- **Tests.** Those of `connection_memory.rs`, and `test_concurrent_limits.py`.
