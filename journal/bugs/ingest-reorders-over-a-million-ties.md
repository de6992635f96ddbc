# `dunlin ingest` loses the order of over a million lines with one time (no fix)

- **Found by** an independent model's test of clients and connectors.
- **Symptom.** Of 1,500,000 lines of which only the first had a time, those after the millionth came back in reordered blocks, without a note.
- **Cause.** The nanoseconds that order ties saturate at `MAX_TIE_NANOSECONDS`, and bulks are concurrent.
- **No fix exists.** A millisecond has a million nanoseconds. Past them, those lines would sort after a later line whose time is one millisecond greater. Serial bulks would not help, since ids spread the lines over shards. A note now counts the lines.
- **Test.** `assigns_increasing_times_to_over_a_million_lines_without_a_time` in `dunlin` is expected to fail.
