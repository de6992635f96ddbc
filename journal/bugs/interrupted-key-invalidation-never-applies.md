# An interrupted invalidation never applied

An independent model's test of recorded histories found it with a slow store and a client timeout. It has the cause and the fix of
[a key that was listed as invalidated and kept working](invalidated-key-keeps-working.md). The test is `tests/reproductions/interrupted_key_invalidation_never_applies.py`.
