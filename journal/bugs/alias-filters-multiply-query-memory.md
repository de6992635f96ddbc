# Alias filters multiplied the memory of a query

- **Found by** an independent model's test of unreleased changes.
- **Symptom.** With a different filter on each of 300 indexes, a `terms` query of 30,000 values took a searcher to 1,275 MiB under a limit of 512 MiB. Version 0.3.0 took 50 MiB.
- **Cause.** Each distinct filter had its own plan of the whole request.
- **Fix.** Filters no longer split a group. Indexes with one mapping share a plan that has the filters of all of them, since a filter that fits one fits that mapping.
- **Cost.** None by design: the number of plans is as in 0.3.0, so it still grows with the number of distinct mappings.
- **Test.** `tests/reproductions/alias_filters_multiply_query_memory.py`.
