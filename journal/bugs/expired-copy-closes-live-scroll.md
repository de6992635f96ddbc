# An expired copy closed a live scroll

- **Found by** an independent model's test of scrolls under faults.
- **Symptom.** A holder was paused, was replaced, and later saw its copy expire. A pause of 12 s of both current holders then gave a permanent 404.
- **Cause.** An expired copy, or the denial of all first holders, was evidence of the end if every member answered. A holder that has just been removed is no member.
- **Fix.** Both count only while neither the node nor the leader expects a searcher to rejoin.
- **Cost.** For 30 s after the loss of a searcher, or an isolation of the leader, an expired scroll gets 503 instead of 404 and is listed. It does not count against `max_open_scrolls`.
- **Test.** `tests/reproductions/expired_copy_closes_live_scroll.py`
