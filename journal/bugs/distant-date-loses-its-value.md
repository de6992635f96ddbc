# An epoch number beyond the year 9999 lost its value

- **Found by** an independent model's test of the known issues.
- **Symptom.** Epoch microseconds in a `date` field all had one sort value.
- **Cause.** The conversion to a timestamp saturated.
- **Fix.** Such a number stays an integer, which compares with dates as milliseconds.
- **Cost.** None.
- **Test.** `keeps_epoch_numbers_beyond_the_range_of_dates` in `crates/dunlin/tests/api/aggregations.rs`.
