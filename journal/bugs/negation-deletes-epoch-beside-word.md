# A negated date without a field deleted that time's epoch number

- **Found by** an independent model's review of [the choice of templates](template-choice-depends-on-search.md).
- **Symptom.** With one `"never"` among epoch seconds, deleting `NOT "2026-01-02T03:04:05Z"` took the document with that time.
- **Cause.** The refusal for words beside epoch numbers skipped negations over all fields.
- **Fix.** It covers those with a value that is a date or has a digit, since a template's format may read it. The range or negation must read a field of epoch numbers and strings, so `x AND status:>=500` is no longer refused.
- **Cost.** In such an index, a deletion by `NOT 404` is refused too. So is one that reads the field and has a range on another field of epoch numbers and strings.
- **Test.** `negation_without_field_deletes_epoch_beside_word.py`.
