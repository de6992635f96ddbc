# `--since` and `--until` were truncated to milliseconds

- **Found by** an independent model's test of the clients.
- **Symptom.** `--until` `…00.000450Z` omitted the earlier lines of that millisecond, and `--since` printed them, also in `dunlin tail`.
- **Cause.** `parse_time_bound` returned milliseconds.
- **Fix.** It returns nanoseconds. The range has inclusive bounds, and the command removes the hits of a bound's millisecond that are outside it.
- **Rejected.** Only sending the fraction: the server ignores it unless `@timestamp` is a `date_nanos`.
- **Cost.** Without `date_nanos`, the removed hits are fetched, and the total on standard error still counts those that are beyond `--limit`.
- **Test.** `tests/reproductions/search_truncates_time_bounds_to_milliseconds.py`.
