# The repair of field types misjudges some mixed fields (open)

Found by an independent model's test of the second version of that repair. No further fix was tried.

| Script | Symptom | Cause |
|---|---|---|
| `upgrade_retypes_field_after_backfill_or_deletion` | A `date` that 0.5.0 chose rightly becomes a `long` after one late epoch or a deletion. 0.5.0 keeps it. | The repair orders live values by `@timestamp`, and takes that for the order in which they arrived. |
| `upgrade_keeps_wrong_type_for_one_old_value` | A wrong `long` stays, and ES\|QL reads 10,001 of 10,102 values as null. | The oldest value alone can veto the majority. |
| `crash_after_date_detection_change_retypes_field` | `text` becomes `date` after a slow commit and a crash. | The wait for that commit takes its timeout for success. |

The first two are one dilemma: 0.5.0 did not record which rows its sample saw. Sequence numbers would settle the late epoch, but not the deletion.
A right `long` that words followed, and a wrong one whose oldest value is a number, have the same rows. The last needs a commit that the change may not wait for (`change_of_date_detection_proceeds_while_commits_hang`), or kinds in the log.
