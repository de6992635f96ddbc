# The start-up check covered one of several store URLs

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** With `--store URL1,URL2`, an indexer started although one URL ignored conditional writes, on which its fences depend.
- **Cause.** The check wrote one key, which belongs to one URL.
- **Fix.** It runs on every URL, concurrently, and its error gives the URL's position.
- **Cost,** by design: 8 requests for each URL when an indexer starts, and it waits until all of them answer.
- **Test.** `tests/reproductions/store_check_covers_one_url.py`.
