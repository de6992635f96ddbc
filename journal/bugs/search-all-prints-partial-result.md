# `dunlin search --all` exits with 0 after a partial result

- **Found by** an independent model's test of stale results.
- **Symptom.** In a store outage, with a key that allows stale results, it printed no line and a warning, and succeeded.
- **Cause.** Only the requests of a point in time refused stale results, and a short first page needs none.
- **Fix.** With `--all` or `--context`, which conflict with `--allow-stale`, every request refuses them.
- **Cost.** Such a command fails with 503 in an outage.
- **Test.** `test_page_and_terminal_offer_stale_results`.
