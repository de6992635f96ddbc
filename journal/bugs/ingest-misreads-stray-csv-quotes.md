# `dunlin ingest` misread stray quotes in CSV

Found by an independent model's test before 0.5.0.

- **Symptom:** the rows after an unclosed quote became one cell, or were refused at the end of the file. `"GET /" 200` lost its quotes.
- **Cause:** `csv-core` never fails, and reports neither case.
- **Fix:** a splitter in which a quote is text unless it encloses a whole cell. The lines after it are then read again.
- **Test:** `quote_that_encloses_no_cell_is_text` and `rows_hold_all_of_any_text`.
