# Words and long numbers in the identifier filter

A numeric id scanned every row, and a rare word read 25 bytes per row cold ([baseline](scale-baseline.md)). Segment format 5 adds both kinds of key.
A rare word now reads 2.97, 2.52 and 2.35 bytes per row at 4, 10 and 25 M rows (`scale cold-day`, one run each), against 25.4 at 50 M before. At 100 M it reads 0.40, against a target of 1.
Most of that is [the fixed cost of its hits](counts-by-minute.md#fixed-costs-and-costs-per-row). The words and numbers of the reference corpus add no stored byte: removing repeated keys saves as much.

| Decision | Reason |
|---|---|
| Words from 4 bytes, probed only if a clause has no identifier | Each probe may cost a request. |
| A recent segment's search waits for no filter chunk for a word | Its columns are likely cached. |
| No probe for a fragment without a digit | Part sketches omit such tokens. |
| Numbers from 1,000,000, by the magnitude of the integer part | A key costs 2.5 bytes, about as much as a smaller number's column. A `long` field truncates stored floats. |
| A column flag (16) for magnitudes below 250,000 | A `float` field matches rounded values, so one such field would keep every group in a search of all fields. |
| A group stays a candidate if the numeric field has strings in it | A string can spell a number in many ways. |
| A key level per group, in place of the flag for parts | A merge copies an older group with its filter. |
