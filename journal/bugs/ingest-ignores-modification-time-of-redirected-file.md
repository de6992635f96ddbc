# `dunlin ingest - < FILE` ignored the file's modification time

- **Found by** an independent model's test of the clients.
- **Symptom.** A syslog file last changed in 2019 was dated within the last year, with exit status 0. `dunlin ingest FILE` dated it 2019.
- **Cause.** `open_input` assumed that standard input is a pipe.
- **Fix.** It reads the metadata of the descriptor in both cases. A regular file of length 0, as in `/proc`, counts as a pipe.
- **Cost.** None known.
- **Failed attempts.** None.
- **Test.** `ingest_infers_year_from_file_redirected_to_standard_input` in `crates/dunlin/tests/cluster/commands.rs`.
