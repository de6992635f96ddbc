# A search of two large templates exhausted a searcher's memory

- **Found by** a model's probe while fixing [the copies in messages](shared-template-overflows-messages.md).
- **Symptom.** 20,000 indexes alternated by name between two templates of 5,000 fields. A search of all fields took a searcher past 2 GB. On 10,000 indexes of one template,
  `m:"-"` took 8.6 s. A new dynamic template for all 20,000 had no response within 20 s.
- **Cause.** Only adjacent indexes shared a plan, and none did in a search with a clause without tokens. Highlighting compiled one for each index with a hit. The check of a dynamic template parsed and copied the mapping for each index.
- **Fix.** Indexes with one mapping and equal kinds of values share a plan (`SearchRequest::group_indexes`), and those with one mapping share the writers of `fields` and `highlight`. The check parses and copies each distinct mapping once.
- **Cost**, by design: one hash look-up for each searched index.
- **Test.** `tests/reproductions/many_indexes_of_large_template.py`.
