# Concurrent reads ended the node that served them

- **Found by** an independent model's test of 0.5.0: `concurrent_gets_exhaust_owner_memory`, `concurrent_set_views_exhaust_indexer_memory` and `async_result_copies_exhaust_holder_memory`.
- **Symptom.** 600 gets of a 10 MB document, 30 counts of 200 wide indexes, or 600 gets of one async result took a node past 2,048 MB. A key needed only `read`.
- **Cause.** The RPC server encoded and queued a copy for each call, with no reservation. A get also released its memory before it waited for the ownership probe.
- **Fix.** Each call carries its tenant, and the RPC layer charges messages on both nodes: `../message-memory.md`. A get keeps its memory until it returns.
- **Then** another tenant's calls still waited 2.5 s, since the owner decoded the document 600 times on its connection's task, and only then refused most gets. A get of over 1 MiB now
  reserves its estimate and waits for its turn. The wait fell to 0.1 and 0.5 s in two runs. No test asserts that time.
- **Tests.** `queued_responses_count_against_their_tenant`, `required_responses_wait_instead_of_being_copied`, `retained_responses_count_until_their_request_ends`, and `test_concurrent_limits.py`.
