# ES|QL's `took` omitted the stages after the last search

- **Found by** an independent model's test.
- **Symptom.** A query of 1.3 s reported `took: 38`.
- **Cause.** The elapsed time was read before the job that runs those stages.
- **Fix.** The job reads it after them: 1,521 ms for a client's 1,526. It costs nothing.
- **Test.** `esql_took_omits_last_stages.py`.
