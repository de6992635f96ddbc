# The upgrade typed a field by its newest segments

- **Found by** the project's own review of 0.5.0.
- **Symptom.** 1,000 words followed by 10 segments of one number became a `long`. A crash could also change a kind that the background pass had added.
- **Cause.** The sample had 8 segments, and later additions were served before their commit.
- **Fix.** Segments are drawn in proportion to their rows, and no view precedes the commit.
- **Test.** `test_upgrade_types_each_field_by_all_segments_and_shards`, `test_crash_after_the_upgrade_keeps_field_types`.
