# Some undeclared values and names are read otherwise than by OpenSearch

- **Found by** an independent model's test of queries, and the differential test.
- **Symptom.** See the scripts.
- **Cause.** Dunlin types each value when a search runs, where OpenSearch types a field by its first value.
- **Fix.** None, and no change was tried. Which strings are dates and where a long word splits are stored in segments, so a change needs a new format. `fields` is written without knowing which fields are mixed. Keeping the index of an excluded alias would widen existing deletions. No type holds both numbers and booleans.
- **Cost.** None.
- **Test.** `undeclared_values_differ.py`, `names_and_long_words_differ.py` and `copied_mapping_hides_booleans.py` in `tests/reproductions` are expected to fail.
