# `dunlin ingest` withheld a pipe's rows after an unclosed quote

- **Found by** an independent model's test of the operator's tools.
- **Symptom.** After a row that ended inside a quoted cell, 100 later rows were not sent, and SIGINT discarded them.
- **Cause.** The thread that blocks on the pipe also joined lines into rows, so neither a timeout nor a signal reached its buffer.
- **Fix.** A task joins them, with the timeout and the end of input that stack traces have.
- **Failed attempt.** Joining them in `RecordReader` took 7.5 to 8.5 s for a million rows, instead of 4.6 to 6.5.
- **Cost.** A million rows take 7.7 to 9.0 s of CPU instead of 7.2, on a busy machine. If a pipe pauses inside a valid cell of several lines, 5 s after one of its lines had the delimiters of a whole row, the row is stored as text, with a note.
- **Test.** `unclosed_csv_quote_withholds_no_row_of_a_pipe`.
