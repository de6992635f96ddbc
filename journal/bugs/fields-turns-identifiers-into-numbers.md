# `fields` turned identifiers into numbers

- **Found by** an independent model's review of mixed fields.
- **Symptom.** Beside one plain 0, the keyword `"4021337712345e12"` was returned as 4.021337712345e+24.
- **Cause.** Any plain number made `fields` remove the quotes.
- **Fix.** A field with a word keeps its strings.
- **Cost.** One more pass if such a field is mixed. Without a word, it reads all the field's strings in the time range. Not timed.
- **Test.** `fields_turns_identifiers_into_numbers.py` in `tests/reproductions`.
