# A date in a template's own format disabled that template

- **Found by** an independent model's review of [the choice of templates](template-choice-depends-on-search.md).
- **Symptom.** After one `05.03.2026 10:00:00` among epoch seconds, ranges missed the numbers, and `max` was in seconds.
- **Cause.** The search for words knew only the formats of templates with `match_mapping_type: date`.
- **Fix.** It also applies the format of the template that the field's numbers select.
- **Cost.** None known.
- **Test.** `formatted_date_counts_as_word_beside_epochs.py`.
