# `dunlin ingest` stored a bulk twice if a pipeline routed it to an alias or date math

- **Found by** an independent model's test of 0.5.0: `ingest_retry_duplicates_routed_lines`.
- **Symptom.** 200 documents for 100 lines, after a rollover or midnight between two attempts.
- **Cause.** The pin covered only `--index`.
- **Fix.** The first routed bulk stores nothing, and returns a signed pin of its time and its aliases' indexes. Pipelines see a pinned alias by its own name, which `write_index_pin` had replaced.
- **Rejected** without a run: looking a retry's ids up in the alias's other indexes misses one that has left the alias.
- **Cost.** A routed bulk is uploaded twice about every 10 s. Not measured.
- **Variant.** In a header, a pin held only about 100 aliases, and later ones were resolved for each attempt. It is now the body's first line, and holds all. Past 4 MiB, about 40,000 aliases in 10 s, the bulk gets 400. 200,000 lines for 2,000 aliases took 3.2 and 3.6 s, and 3.4 before.
  Splitting a bulk until a pin covers it was rejected without a run: lines that alternate between 1,000 aliases would travel 100 at a time, each twice.
- **Tests.** `route_pin_fixes_the_indexes_that_a_pipeline_chooses`, `route_pin_in_the_body_covers_hundreds_of_aliases`.
