# A partial result's session token omitted a shard whose hits it returned

- **Found by** an independent model's test of request histories under corrupt reads.
- **Symptom.** With `allow_partial_search_results` and one unreadable segment, a hit had a higher `_seq_no` than the response's token.
  No session was seen to go backward.
- **Cause.** The searcher's token echoes the request's. To keep a [made-up token](../security.md#scroll-ids-and-tokens) out of a shared connection's
  session, the API dropped every shard with a failure, even one that had a view.
- **Fix.** Such a shard's sequence number is kept if it exceeds the request's, and so came from a view, or if the connection has already read it.
  Otherwise it is the client's own, which stays in its token and out of the connection's session.
- **Cost,** by design: one more copy of the token per search.
- **Test.** `tests/reproductions/partial_result_omits_shard_from_session.py`.
