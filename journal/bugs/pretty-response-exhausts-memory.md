# `pretty` took a searcher past its memory limit

Found by an independent model's test of the guards.

- **Symptom:** a search with `pretty` of two 10 MB documents of depth 120 ended the searcher.
- **Cause:** three times the body was reserved, but indentation can multiply it by over 100. Streamed parts reserved nothing for it.
- **Fix:** both paths indent 4 KiB at a time and reserve the output as it grows. If the budget refuses, the rest is sent without indentation.
- **Rejected:** a 429. The response to a write, and one that has started, cannot be refused.
- **Test:** tests/reproductions/pretty_response_exhausts_memory.py
