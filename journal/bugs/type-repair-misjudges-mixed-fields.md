# The repair of field types misjudged some mixed fields

- **Found by** an independent model's test of the second version of that repair.

| Symptom | Cause | Fix |
|---|---|---|
| A `date` that 0.5.0 chose rightly became a `long` after one late epoch time, and a `long` became `text` after a backfill. | The repair ordered values by `@timestamp`, and took that for the order of their arrival. | It orders them by sequence number. |
| A `date` became a `long` after its dates were deleted. | The earliest live value was then a number. | A `date` stays if no date is left and most values are integers, which it reads. |
| A wrong `long` stayed, and ES\|QL read 10,001 of 10,102 values as null. | The oldest value alone could veto the majority. | Words win if they are most of the 16 earliest values, and the chosen type also has later ones, from which 0.5.0 may have taken it. |
| A right `date` or `long` was replaced after updates of the earliest documents. This was a regression of the first fix. | A row has the sequence number of its last update. | A type is replaced only if the orders by sequence number and by time both contradict it. |
| It was still replaced after overwrites, or updates without a `@timestamp`. A later independent test found that. | Those change both orders. | A row with a version above 1 may have come first. The type stays if all its values are in such rows and some of the majority's are not, or if its values outnumber the majority's among such rows and are over 8 or most of its own. |

- **Cost.** A sampled row group's sequence numbers and versions are read too.
- **No complete fix is possible.** 0.5.0 did not record which rows its sample saw. A right `long` of three numbers that words and numbers followed has the same rows as a wrong one.
  It becomes `text`, which hides no value. A wrong `long` stays if most of the 16 earliest values are numbers.
- **Rewritten rows also occur under a wrong type,** since an overwrite in 0.4.0 makes the newest segments. Two facts prove that the majority preceded the choice, and then the versions do not count:
  0.5.0's table lacks its JSON type, or segments of a format before 5 hold at least as many of its values as the chosen type has in rewritten rows.
- **Open.** If 0.5.0 both stored the majority's type and merged its old segments, a wrong type whose rows were rewritten equals a right one, and stays as in 0.5.0 (`upgrade_keeps_wrong_type_of_overwritten_rows.py`).
  Of an independent model's 420 generated mixed indexes, half built to mislead, 0.5.0 typed 159 wrongly. The repair leaves 115 and changes no right type. Before it allowed for overwrites it left 98, 9 of them its own.
  A right type can still be replaced if every row was rewritten, its own last (`upgrade_retypes_fully_overwritten_index.py`), or if its first rows were deleted.
- **Rejected.** Never replacing a `date` would keep the wrong dates that the repair exists for. A row's epoch does not help, since 0.5.0 did not record its first one.
- **Test.** `test_upgrade_replaces_only_the_types_that_hide_earlier_values`, on a bucket that 0.4.0 and 0.5.0 wrote. Four of its five indexes had the wrong type before.
  `keeps_a_kind_whose_oldest_values_were_updated` covers the updates. The rule for words needs both orders too, since updated numbers are no longer among the 16 earliest values.
  `test_upgrade_allows_for_overwritten_documents` has three right types and four wrong ones, all with rewritten rows. `upgrade_retypes_field_after_overwrites.py` needs the old releases.
