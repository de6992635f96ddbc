# A foreign session token got 503 on a scroll

- **Found by** an independent model's test of reads.
- **Symptom.** A header from another cluster got 503 instead of 400 on a scroll, `_pit` and `_delete_by_query`.
- **Cause.** The opening reported every failure of a view as `Unavailable`.
- **Fix.** An error that is not transient keeps its kind.
- **Cost**, by design: none.
- **Test.** `tests/reproductions/foreign_token_gives_503_on_scroll.py`.
