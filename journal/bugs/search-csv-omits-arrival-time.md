# `dunlin search --csv` omitted a line's arrival time

- **Found by** an independent model's test of the clients.
- **Symptom.** A line without `@timestamp` had a time in the text output and in the web page's export, and none in the CSV.
- **Cause.** The row was built from `_source` alone.
- **Fix.** The `@timestamp` cell of such a line has the time of the text output. A new column follows the line's own.
- **Unchanged.** `--json` promises the document, and programs compare it with what they stored, so it gets no member.
- **Cost.** An export of such lines has one more column.
- **Test.** `tests/reproductions/search_csv_omits_arrival_time.py`.
