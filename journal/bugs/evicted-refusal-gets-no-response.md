# An evicted connection closed before its 429

Known from [the work on overload](overload-gives-503.md).

- **Symptom:** one key's delayed refusals held all of `--max-connections`. When another key connected, one of them got no response.
- **Cause:** eviction aborted the connection's task.
- **Fix:** eviction of a tenant's connection ends the delay of its refusal, and closes it after the response in progress. An idle one closes at once.
- **Cost:** such connections are open beyond the limit and the reserve: a quarter of the limit, up to 1,024.
- **Limits:** past that number the earliest evicted one is still aborted, as is an evicted connection that belongs to no tenant.
- **Test:** tests/reproductions/evicted_refusal_gets_no_response.py, and `evicts_idle_connections_of_the_largest_tenant_for_a_smaller_one` for the bound.
