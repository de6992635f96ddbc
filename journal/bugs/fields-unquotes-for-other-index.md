# A number in one index changed `fields` in another

- **Found by** an independent model's review of the fix for mixed fields.
- **Symptom.** `fields` returned `"01234"` as 1234 if another searched index had a plain number at that path.
- **Cause.** The search for mixed fields reported paths without their indexes.
- **Fix.** Each hit follows its own index, as `_field_caps` does.
- **Check.** If that search fails for a scroll's page, a repeated request returns the page: `scroll_repeats_page_after_failed_inspection.py` passed without a change.
- **Cost.** None known.
- **Test.** `unquotes_fields_only_in_their_mixed_index` in `crates/dunlin/tests/api/conversions.rs`.
