# `create` stored a second document for an id, which a get then returned

Known from the manual; reproduced by an independent model's test of the known bugs.

- **Symptom:** in a large index, `create` of an old id got 201, so a `create_doc` key could change what a get returns.
- **Cause:** the [id window](../id-lookup.md#the-window) skipped old segments, in plain indexes too, and the newer row won.
- **Fix:** a plain index has a window only if it sets one, or the request accepts it, as `dunlin ingest` does. With a window, a small batch also reads the
  filters of the old segments. If a larger one adds a second row, the stored row stays current.
- **Cost,** by design: past the memory for hashes, each bulk of `create` in a plain index scans the others, so Fluent Bit's `Generate_ID` needs a data stream or a window there.
  Past the limit on ids, bulks now scan too, and no longer read a filter for each id. A small batch reads a chunk of each old segment for each id. None of that was timed.
- **Changed outcome:** for two rows of version 1 that an earlier release stored, a get returned the older, until [a later fix](upgrade-reverses-overwrite.md).
- **Rejected:** exact checks of every bulk with a window, whose cost grows with the index.
- **Test:** tests/reproductions/create_duplicates_id.py and timer scenario `idle-index-keeps-ids`, `plain_index_and_unlimited_id_window_are_exact_at_any_size` and
  `id_window_bounds_look_ups_and_still_finds_retries`.
