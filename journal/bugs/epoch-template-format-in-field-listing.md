# The format of a template for epoch numbers was skipped, or applied without numbers

- **Found by** an independent model's test of [an earlier fix](formatted-date-counts-as-word.md).
- **Symptom.** With a further template for `match_mapping_type: date`, a formatted date among epoch seconds counted as a word, so ranges missed the numbers. Formatted dates beside a boolean were listed as `date`, but searched as keywords.
- **Cause.** The search for words used one format for each path, and did not report that a string needed the format of the epoch template.
- **Fix.** It uses both formats. Such a string counts as a quoted number, which is text unless the field has plain numbers.
- **Cost.** A column with words or such strings is scanned twice. If both formats together exceed the length limit of one, they are tried separately.
- **Tests.** `date_template_disables_epoch_template_format.py` and `formatted_dates_beside_boolean_are_listed_as_date.py`.
