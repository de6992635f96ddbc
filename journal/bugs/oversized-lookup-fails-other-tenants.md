# One tenant's look-ups failed another's

- **Found by** an independent model's test of keys and limits.
- **Symptom.** Searches through an alias with a 7 MB filter on 8 indexes gave another tenant's searches 400 and 503.
- **Cause.** The response to a batch of all tenants' look-ups exceeded the size of a message, and every look-up got that error. Twins, from a model's review while fixing it: the request could exceed that size too, and the cache of expressions did not count filters.
- **Fix.** An expression gets a share of a batch's response, and is otherwise repeated in its own request, two at a time per tenant and node. A batch's request ends at 16 MiB. The cache weighs filters.
- **Cost.** By design: one new message. A filter is still sent and parsed once for each index.
- **Test.** `tests/reproductions/oversized_lookup_fails_other_tenants.py`; `resolves_large_results_apart_from_other_lookups` in `dunlin-catalog`.
