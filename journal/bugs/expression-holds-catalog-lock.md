# A long index expression held the catalog's read lock

- **Found by** an independent model's test of the fix that moved long expressions to the CPU pool. The alias removal was found by a model's review while fixing it.
- **Symptom.** A key with 20,000 long aliases searched 1,000 patterns of 200 wildcards while another tenant created indexes. That tenant's searches got 503.
- **Cause.** The job held the read lock of the durable state. The next change blocked an I/O thread on the write lock, and every later read queued behind it. A comparison also cost one step at any length, both in an expression and in an alias removal.
- **Fix.** A change first awaits an asynchronous lock that only the jobs on the CPU pool share, so other reads continue. A pattern with several wildcards is charged by their number and by its length and the name's.
- **Rejected.** Evaluating a snapshot: every change would copy the catalog, and each running job could keep a copy alive.
- **Cost.** A catalog change still waited for long expressions, until [a later fix](expressions-delay-index-creation.md). Patterns with several wildcards reach the limits sooner.
- **Test.** `tests/reproductions/expression_holds_catalog_lock.py`; in `dunlin-catalog`, `applies_a_change_and_answers_reads_during_a_long_read`, `charges_substring_searches_by_wildcard_count_and_length` and `charges_the_wildcards_of_an_alias_removal`.
