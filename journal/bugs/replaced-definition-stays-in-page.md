# A removed alias filter stayed in a manifest page

- **Found by** a review of [the fix for deleted indexes](deleted-definition-stays-in-page.md).
- **Symptom.** The earlier value of a live index's catalog entry stayed in a referenced page until other changes rewrote it.
- **Cause.** Only the removal of an entry rewrote its page.
- **Fix.** So does any change of a catalog entry that a page holds, also after a takeover.
- **Cost,** by design: a commit of shard 0 decodes the page of each changed entry, and rewrites up to four.
- **Test.** `replaced_catalog_value_leaves_its_page` in `manifest_writer.rs`.
