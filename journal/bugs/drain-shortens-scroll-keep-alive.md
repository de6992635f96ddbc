# A drain shortened a keep-alive

- **Found by** an independent model's test of reads.
- **Symptom.** An extension to 10 minutes during a drain was reverted, and 4 to 6 of 12 points in time got 404.
- **Cause.** The second handover sent the draining node's outdated expiry time, which replaced the receiver's.
- **Fix.** A received copy is merged, and the later expiry time stays.
- **Cost**, by design: none.
- **Test.** `tests/reproductions/drain_shortens_scroll_keep_alive.py`.
