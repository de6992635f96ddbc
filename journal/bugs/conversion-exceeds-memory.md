# One push of invalid UTF-8 ended a searcher

- **Found by** an independent model's test of 0.5.0: `invalid_utf8_push_exceeds_memory`.
- **Symptom.** 1,330 MB for a reservation of 150 MiB.
- **Cause.** The decoded body and three copies of a label were neither limited nor reserved.
- **Fix.** The decoded length counts against the body limit. Each copy of the body, and the buffers of the largest line, are reserved first. A bulk's repaired body is too.
- **Test.** `invalid_utf8_counts_by_its_decoded_length`.
