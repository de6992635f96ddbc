# A failed streamed response looked complete over HTTP/1.0

Found by an independent model's test of the known bugs.

- **Symptom:** a 200 with 4.2 MB of truncated JSON ended with an orderly close, which in HTTP/1.0 means a complete body.
- **Cause:** only the missing final chunk marked a failure, and HTTP/1.0 has no chunks.
- **Fix:** an HTTP/1.0 connection with an unfinished response is closed with a reset.
- **Variant:** the kernel closed a killed node's connection in order. The socket now has a linger time of 0 from the start of such a response until its last byte is written, so every close in between is a reset.
- **Cost:** two system calls for each streamed HTTP/1.0 response. A node that is killed just after the last write can reset a complete one.
- **Tests:** `http_1_0_stream_looks_complete.py` and `http_1_0_stream_of_killed_node_looks_complete.py`
