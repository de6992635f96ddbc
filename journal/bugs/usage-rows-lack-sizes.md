# A third of the keys' usage rows had no size

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** With 30,000 indexes and 750 keys of 40 patterns each, `_cat/usage/keys` showed `-` for about 250 keys of a healthy cluster.
- **Cause.** A table starts 256 look-ups at once. Expensive ones run two at a time, and fail with `Overloaded` after 5 s in that queue. They were not retried.
- **Fix.** They are retried until no look-up of the table has been answered for 30 s. Twin: a table on the collector's node blocked the look-ups for storage quotas, which now have their own queue.
- **Cost.** Such a table takes about half as long again, and the collector's node can run four expensive look-ups instead of two. Of 16 such tables at once on one node, with 60 ms a look-up, 6 were complete and 10 had no sizes.
- **Test.** `tables_retry_lookups_that_the_expression_queue_refuses` and `table_on_the_collector_does_not_delay_quota_measurements` in `dunlin-usage`.
