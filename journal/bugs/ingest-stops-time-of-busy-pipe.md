# `dunlin ingest` stopped the time of a busy pipe

- **Found by** an independent model's test of the clients.
- **Symptom.** After a banner with a time, 101 lines without one arrived 200 ms apart, and their times spanned 0.000 s.
- **Cause.** Only single pauses of 500 ms were added to the last stated time.
- **Fix.** All pauses since that time are summed, and the sum applies once it reaches 500 ms. Below that, the short pauses of `zcat FILE |` still move no line.
- **Cost.** If a throttled copy of a file pauses for 500 ms in total within one run of lines without a time, the rest of that run can sort after the next line with one. Time spent on reading and sending is still not added.
- **Test.** `short_pauses_of_a_pipe_add_up`.
