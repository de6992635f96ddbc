# A key with many patterns could use only a few wildcards

- **Found by** an independent model's test of the [fix of alias scopes](alias-added-to-every-index.md), which had introduced it. No release has it.
- **Symptom.** A key with 60 patterns `*-teamN` got 400 for an expression of 20 wildcards.
- **Cause.** A wildcard took one scan for each pattern of the key with a compatible prefix, and the limit counts scans.
- **Fix.** Only patterns that share a name with the wildcard count, and one that covers it replaces all others. The limit remains for wildcards that really overlap that many patterns.
- **Cost.** None by design.
- **Test.** `tests/reproductions/key_patterns_multiply_wildcard_count.py`; the unit tests of `service/resolve.rs`, which compare all short patterns and names, and check each limit.
