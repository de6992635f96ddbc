# A partial search could end 5.7 s after its timeout

- **Found by** an independent model's test of a store outage. The manual allows 2.7 s.
- **Symptom.** An outage alone did not repeat it, with ten kinds of search. In virtual time, unreachable searchers took 2.8 s past the timeout, and a fetch in an outage that lost its replica took 2.3 s instead of 2.
- **Cause.** The receiving node allowed a partial search 5 s more, plus 0.7 s. On the root, a fetch's 2 s started again with a late fetch and with each replica, and the delay of a restart ignored the deadline.
- **Fix.** Both use the same 2 s, counted from the search's deadline.
- **Cost.** A root that needs over 2.7 s to finalize a partial result now gives 503.
- **Tests.** `partial_search_ends_soon_after_its_timeout_if_searchers_do_not_answer`, `fetch_on_a_second_replica_keeps_the_deadline_of_a_partial_search`.
