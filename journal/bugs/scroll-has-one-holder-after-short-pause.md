# A scroll had one holder after a short pause

- **Found by** an independent model's test of clients.
- **Symptom.** A scroll that was opened during a 1 s pause of one of two searchers got 404 after the other was killed.
- **Cause.** Nothing added the second copy later.
- **Fix.** See `point-in-time-has-one-holder.md`.
- **Cost**, by design: as there.
- **Test.** `tests/reproductions/scroll_has_one_holder_after_short_pause.py`.
