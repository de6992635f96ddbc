# A foreign cookie hid the client's own write

Found by an independent model's test of the read path.

- **Symptom:** with a cookie of an earlier cluster, a search did not show the write before it.
- **Cause:** the write's sequence number was merged into the foreign token, and the search then discarded the whole token.
- **Fix:** a discarded token that stood for writes becomes one that waits for every acknowledged write.
- **Cost, from the design:** that session's searches wait as with `wait_for_writes=true` until its cookie is removed.
- **Test:** tests/reproductions/foreign_cookie_discards_own_write.py
