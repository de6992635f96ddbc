# `_delete_by_query` deleted a document that did not match

Found by an independent model's test of the fixes of the write path.

- **Symptom:** with two documents for an id, which `create` allows outside an id window, a query for the older deleted both. One for the newer got 409.
- **Cause:** a delete's `if_seq_no` was compared with one row, and the delete then superseded all.
- **Fix:** a conditional delete supersedes only the row that it names, and writes no tombstone while another is live.
- **Cost:** after such a delete, a get returns the other document.
- **Test:** `delete_by_query_deletes_unmatched_duplicate.py` and `id_window_bounds_look_ups_and_still_finds_retries`.
