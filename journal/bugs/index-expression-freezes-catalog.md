# One index expression blocked the catalog's owner

- **Found by** an independent model's test of keys and limits.
- **Symptom.** A read-only key repeated an alias of 1,000 indexes a million times, and other tenants' searches failed.
- **Cause.** Only wildcards were limited. Every term was expanded on the owner's I/O thread, in a batch that all tenants share. Removing equal filters was quadratic too.
- **Fix.** A repeated term is expanded once, and every scanned name and selected index is charged to a budget. The expressions of a batch share a small one. An expression that exceeds its share is repeated in its own request, on the owner's CPU pool.
- **Cost.** By design: new limits of 131,072 terms and 33,554,432 steps. An expression above its share takes a second round trip, and is not merged with equal ones. A catalog change waits for the running expressions on the CPU pool.
- **Test.** `tests/reproductions/index_expression_freezes_catalog.py`; `expands_a_repeated_term_once_and_limits_the_remaining_work` in `dunlin-catalog`.
