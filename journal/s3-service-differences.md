# Differences between S3 services

A model read other projects' bug reports and the source of `object_store`, and imitated each behaviour with a proxy. `tests/operations/test_store_variants.py` keeps the first four.

| Behaviour | Effect in 0.4.0 | Now | Rejected, without a run |
|---|---|---|---|
| An empty continuation token on the last page | No start, and about 94,000 listings in 40 s | The transport removes any token from a last page. | Ignoring only an empty one |
| A key with `//` | It failed `verify`, or blocked a takeover. | The transport removes keys that are no `Path`. It costs one more pass over a listing. | An own listing client, which would repeat the signing |
| Throttled deletes | They counted as failures: 15% of requests, with a critical alert at 5%. | They count as throttled. The failed keys of a batch are repeated alone while each request deletes half, so at most twice the keys are sent. | |
| Rejected deletes | The cluster was green and deleted nothing. | The health is yellow, an error is logged, and the request is not retried. An idle indexer probes every 30 s. | Refusing to start, which turns a cost into an outage; single deletes after a 501, which `AWS_DISABLE_BULK_DELETE` selects |
| A listing scans delete markers | On versioned MinIO, listing one shard's head copies took 2 ms with 10 markers and 103 ms with a day's. | A takeover lists from its head's swap count, and the cleanup from its last deletion. Only an owner's first cleanup and its sweeps list all. Not measured again. | |
| A malformed endpoint or key; a virtual-hosted endpoint of another bucket | An endless wait; data in a bucket that `--store` does not name | The process exits and names the variable. | |

The leader record still gets about 100,000 versions a day. Renewing it less often would slow every election, so the manual requires noncurrent versions to expire.
