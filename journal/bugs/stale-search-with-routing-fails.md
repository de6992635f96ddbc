# A stale search with `routing` got 503

- **Found by** an independent model's test of the core.
- **Cause.** The check that `routing` selects nothing read the indexes' settings from the confirmed catalog.
- **Fix.** A search that allows stale results takes the shard counts from the resolution of its expression, which may be stale. It checks no template, since it creates no index.
- **Cost.** None measured. That resolution is cached.
- **Test.** `tests/reproductions/stale_search_with_routing_fails.py`.
