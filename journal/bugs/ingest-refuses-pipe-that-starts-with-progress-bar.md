# A pipe that started with a progress bar was refused

- **Found by** an independent model's test of the command line.
- **Symptom.** The command reported lines that end with CR alone, and stored nothing.
- **Cause.** The input was judged by its first read.
- **Fix.** It is judged after the first LF, 16 MiB or its end. Twins: a magic number or byte order mark in two reads, and a file whose progress bar is longer than one read.
- **Cost.** Up to 16 MiB more memory for an input without a LF.
- **Test.** `tests/reproductions/ingest_refuses_pipe_that_starts_with_progress_bar.py`; `result_is_independent_of_read_sizes`.
