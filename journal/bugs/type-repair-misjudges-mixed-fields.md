# The repair of field types misjudged some mixed fields

- **Found by** an independent model's test of the second version of that repair.

| Symptom | Cause | Fix |
|---|---|---|
| A `date` that 0.5.0 chose rightly became a `long` after one late epoch time, and a `long` became `text` after a backfill. | The repair ordered values by `@timestamp`, and took that for the order of their arrival. | It orders them by sequence number. |
| A `date` became a `long` after its dates were deleted. | The earliest live value was then a number. | A `date` stays if no date is left and most values are integers, which it reads. |
| A wrong `long` stayed, and ES\|QL read 10,001 of 10,102 values as null. | The oldest value alone could veto the majority. | Words win if they are most of the 16 earliest values, and the chosen type also has later ones, from which 0.5.0 may have taken it. |
| A right `date` or `long` was replaced after updates of the earliest documents. This was a regression of the first fix. | A row has the sequence number of its last update. | A type is replaced only if the orders by sequence number and by time both contradict it. |

- **Cost.** A sampled row group's sequence numbers are read too.
- **No complete fix is possible.** 0.5.0 did not record which rows its sample saw. A right `long` of three numbers that words and numbers followed has the same rows as a wrong one.
  It becomes `text`, which hides no value. A wrong `long` stays if most of the 16 earliest values are numbers.
- **Open,** found by a later independent test: an overwrite changes both orders, so a right type is still replaced (`upgrade_retypes_field_after_overwrites.py`). Never replacing a `date` would keep the wrong dates that the repair exists for.
- **Test.** `test_upgrade_replaces_only_the_types_that_hide_earlier_values`, on a bucket that 0.4.0 and 0.5.0 wrote. Four of its five indexes had the wrong type before.
  `keeps_a_kind_whose_oldest_values_were_updated` covers the updates. The rule for words needs both orders too, since updated numbers are no longer among the 16 earliest values.
