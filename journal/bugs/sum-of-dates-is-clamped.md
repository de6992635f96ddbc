# The text of a sum of dates was clamped

- **Found by** an independent test, as a lead.
- **Symptom.** `value_as_string` of a `sum` over about 190 dates or more was a day of the year 10399.
- **Cause.** Only one 400-year cycle was subtracted before the calendar's range clamped the instant.
- **Fix.** Any number of cycles is subtracted, in both directions. It costs nothing for the years up to 9569.
- **Test.** `writes_every_64_bit_count_of_milliseconds`.
