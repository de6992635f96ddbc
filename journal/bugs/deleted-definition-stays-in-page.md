# A deleted index's definition stayed in a manifest page

- **Found by** an independent model's test of erasure.
- **Symptom.** With 3,000 indexes, a deleted index's alias filter was still in a referenced page 90 s later. Its name also stayed in the head.
- **Cause.** A removal only overrode its page, and was kept in the head even if no page had the key.
- **Fix.** The removal of a catalog entry or a mapping rewrites its page, as that of a document id does. If no page has the key, it is dropped.
- **Cost,** by design: a page is decoded for each such removal, and up to four are rewritten per commit.
- **Test.** `removed_catalog_entry_leaves_its_page` in `manifest_writer.rs`.
