# One alias filter broke the administrator's listings

- **Found by** an independent model's test of keys and limits.
- **Symptom.** After a tenant stored a filter of 45 nested `bool` queries, or `1e999` in a filter or `_meta`, `GET /_alias` and `GET /*` got 400.
- **Cause.** The listings parsed stored JSON with a stricter parser than the one that had accepted it.
- **Fix.** They copy filters and mappings as stored.
- **Cost.** None.
- **Test.** `tests/reproductions/tenant_alias_breaks_listings.py`; `lists_definitions_with_extreme_numbers` in the API tests.
