# Concurrent first requests of a valid key got 429

- **Found by** an independent model's test of the core.
- **Symptom.** Of 400 requests of one key that the node had not cached, 144 got 429 while the catalog's owner paused for 0.5 s.
- **Cause.** Each request took one of 256 permits for look-ups of unknown keys, and was refused without one.
- **Fix.** A request waits for a permit. The limit of connections bounds that queue.
- **Cost.** By design: such a request may wait for earlier look-ups.
- **Test.** `tests/reproductions/first_use_of_key_gets_429.py`.
