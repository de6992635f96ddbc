# A late retry was forbidden for a `create_doc` key

- **Found by** an independent model's test of the command line.
- **Symptom.** After an outage of 200 s, the command ended with a 403.
- **Cause.** Late retries were versioned `index` operations, because a document without `@timestamp` could be outside the id window.
- **Fix.** Every document now has `@timestamp`, and `create` is compared with every document of the same time. So every attempt is a `create`. The unit test of the versioned retry was removed with that code.
- **Cost.** None known.
- **Test.** `tests/reproductions/ingest_retry_is_forbidden_for_create_doc_key.py`; `reads_the_time_of_each_format`, which checks that undated JSON gets `@timestamp`.
