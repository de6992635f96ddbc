# `dunlin ingest` altered CSV cells, and took a duration for the time

- **Found by** independent models' tests of the pipelines and of the new CSV splitter.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `'--force' is not valid` lost its first apostrophe. | It looked like the escape of a formula, which exports did not escape in turn. | Exports escape it too, so an import restores every cell. In another program's file, an apostrophe that is closed is text. | `removes_only_the_apostrophe_of_a_formula_escape` |
| A cell with a line break and `\"` became three rows. | The splitter knew only `""`. | A `\"` that cannot close its cell makes the backslash that cell's escape. `"C:\"` still ends there. | `backslash_escapes_a_quote_that_cannot_close_its_cell` |
| A `response_time` of 1.5 s in nanoseconds dated its row to 2017. | The first column with a plausible value won, in each row. | A column whose first number was no time is skipped, and a number in a later `*time` column yields to a written time. Ranking all numbers last dated rows by `expires_at`, as a second test found. | `csv_duration_is_no_time` |
| A row with `Date` and `Time` was dated by a later `password_set_at`. | Two columns were joined only after every single one had failed. | Leading `Date` and `Time` win, unless the other column is within 14 hours, and so can be the same time with its zone. Letting every `NAMEdate` and `NAMEtime` win misdated FortiGate's rows and `due_date,due_time`, as a second test found. A third found a date without a year, and a booking's date after an id. So any pair but the first two columns still yields to a later column. | The same |
| A row with an empty first cell was dated by its second column, such as `last_login`. | A row's object omits empty cells, and a member's index was taken for its column's. | The header decides which columns are the first. A row that then has no time takes its first cell that is not empty, which a second test found missing. Unnamed ones, as before a leading `\|`, do not count. | `empty_cell_makes_no_other_column_the_first` |
| In the hour that daylight saving repeats, a row with `Date`, `Time` and another time was an hour off. | Parsing the other column replaced the previous row's time. | Both candidates start from the previous row's history, and only the chosen one's is kept. | `previous_row_decides_the_repeated_hour` |

- **Cost.** An exported cell such as `'-f'` starts with two apostrophes. An export of 0.5.0 still loses that apostrophe on import. If a cell's first `\"` is at a line's end or before a delimiter, it closes the cell. An unquoted `"C:\" is full` starts a quoted cell, which a later row can close.
- **Open.** With `id,date,time,response_time`, a first value of 1 to 4 s in nanoseconds dates its row (`ingest_prefers_duration_to_date_and_time.py`). 659c1950 let the pair win, and 8242bbb0 undid that:
  the row has the same form as a booking's `id,date,time,createtime` with an epoch time, which 0.5.0 read rightly.
