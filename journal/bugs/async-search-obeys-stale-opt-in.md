# An async search obeyed the opt-in to stale results

- **Found by** an independent model's test of the core.
- **Cause.** It shared the parameters of `_search`, and any endpoint that accepted `allow_stale_results` obeyed it.
- **Fix.** The opt-in is a group of its own, which only `_search`, `_msearch` and `_count` have. An async search accepts the parameter and ignores it, as the manual says.
- **Cost.** In a store outage it gets 503.
- **Test.** `tests/reproductions/async_search_obeys_stale_opt_in.py`.
