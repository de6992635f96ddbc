# The deletion of pipelines applied in part

- **Found by** an independent model's test. `DELETE /_ingest/pipeline/a,missing` got 404 but deleted `a`. If the node was killed during a deletion, other nodes kept running the pipeline until the next change.
- **Cause.** Each name was one change of the catalog, and the new generation a further one.
- **Fix.** `Mutation::DeleteResources` does all in one transaction.
- **Cost.** None: it is one round trip instead of two. A wildcard deletion gets 404 if a concurrent request deletes one of its pipelines first.
- **Tests.** `refused_pipeline_deletion_applies_in_part.py`, and `interrupted_pipeline_deletion_splits_nodes.py`, which depends on timing.
