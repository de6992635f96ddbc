# A policy change wrote a gigabyte and stalled other writes

- **Found by** an independent model's test of the write path.
- **Symptom.** For 4,000 indexes of a 6,000-field template, a new `min_age` took 13 to 15 s and wrote 1.1 to 1.3 GiB. A write to another index was refused.
- **Cause.** The request, the log record and the manifest each had the mapping once for each index.
- **Fix.** Requests and records have [each mapping once](shared-template-overflows-messages.md), and cover up to 4,096 indexes instead of 256. A manifest has one numbered entry for each
  mapping, which is removed with its last index (`format/mapping_table.rs`). In one run the change took 0.7 s and wrote 4 MiB.
- **Rejected.** References within each page alone: indexes are ordered by UUID, so every page would hold every mapping, and each new index would rewrite a page.
- **Cost**, by design: manifest page version 2, and about 30 bytes of memory for each index of a shard. An index entry of 0.3.0 keeps its own copy until the index has changed and its page is rewritten,
  so a takeover still decodes those. A bucket of 0.3.0 with 1,500 such indexes opened with an uncommitted log, and lengthening all their retentions wrote 1 MiB.
- **Test.** `tests/reproductions/policy_update_copies_mappings.py`, and `stores_each_used_mapping_once` in `format/manifest_writer.rs`.
