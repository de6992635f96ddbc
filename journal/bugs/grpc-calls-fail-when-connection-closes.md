# gRPC calls failed when a node closed their connection

- **Found by** the project's own load test, and reproduced by an independent model's test of 0.5.0: `grpc_calls_fail_when_connection_closes`.
- **Symptom.** Calls in progress got `UNAVAILABLE` when a busy connection reached its age, and their retries stored lines twice.
- **Cause.** After its final GOAWAY, h2 0.4.21 ignores a new stream's HEADERS, DATA and RST_STREAM. But it takes that stream's WINDOW_UPDATE for a frame of an idle stream,
  and closes the connection with `PROTOCOL_ERROR`. The node also closed the socket with unread input, which resets it.
- **Fix.** `http2_frames.rs` gives those frames a type that h2 ignores. The node then closes its sending side, and reads for up to 1 s.
- **Tests.** `test_stream_after_the_final_goaway_fails_no_call`, and the unit test of `http2_frames.rs`.
