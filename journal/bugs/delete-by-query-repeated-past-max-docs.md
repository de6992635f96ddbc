# `_delete_by_query` was repeated past `max_docs`

- **Found by** an independent model's test of the clients.
- **Symptom.** One request with `max_docs: 50000` and libcurl's default headers deleted 70,000 documents during a 12 s store outage, and reported 50,000.
  Such a client's `_search` and `_count` got a closed connection in place of a 503.
- **Cause.** The handling of rsyslog's writes was selected by method and headers alone, so it ran any POST handler again after a timeout.
- **Fix.** It applies only to the endpoints that store new documents.
- **Cost.** None.
- **Test.** `tests/reproductions/delete_by_query_repeated_past_max_docs.py`; `counts_a_deletion_as_one_search` in `crates/dunlin/tests/api/deletions.rs` for reads.
