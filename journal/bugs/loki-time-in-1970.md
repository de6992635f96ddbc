# Loki's times in seconds or milliseconds were stored in 1970

- **Found by** an independent model's test of 0.5.0: `loki_stores_millisecond_time_in_1970`.
- **Symptom.** 204, and no line in the expected range.
- **Cause.** Any integer was nanoseconds.
- **Fix.** Loki and OTLP take the unit that puts the time within 20 years of now.
- **Wrong guess:** a fixed range of years. It moved the times 1 s and 2 s of an existing test to 2001 and 2033.
- **Test.** `a_recent_time_may_have_another_unit`.
