# A failed streamed response looked complete over HTTP/1.0

Found by an independent model's test of the known bugs.

- **Symptom:** a 200 with 4.2 MB of truncated JSON ended with an orderly close, which in HTTP/1.0 means a complete body.
- **Cause:** only the missing final chunk marked a failure, and HTTP/1.0 has no chunks.
- **Fix:** an HTTP/1.0 connection with an unfinished response is closed with a reset. A node that is killed still closes in order, since the kernel does that.
- **Test:** tests/reproductions/http_1_0_stream_looks_complete.py
