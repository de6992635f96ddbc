# A scroll expired while its page waited for a shard owner

- **Found by** an independent model's test of the fix for [a scroll that read a deleted index](scroll-reads-deleted-index.md).
- **Symptom.** With a keep-alive of 5 s and an indexer paused for 12 s, a client that retried at once got a permanent 404.
- **Cause.** The keep-alive counted from the start of a request, and the check of the indexes can take 8 s. Any search that was slower than its keep-alive had the same effect.
- **Fix.** The holder counts its running searches and does not expire a point in time that has one. A search extends the other copies every 500 ms, and restarts the keep-alive on all holders when it ends, fails or is cancelled.
- **Cost**, by design: one more background message to the second holder for each page, and two for each second of a slow page.
- **Not covered.** A request counts from its arrival at a holder, so not while it waits for an unresponsive holder.
- **Tests.** `tests/reproductions/scroll_expires_while_page_waits_for_owner.py`, `keep_alive_counts_from_the_end_of_a_request_on_both_holders`.
