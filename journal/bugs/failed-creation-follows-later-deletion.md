# The creation of an index that got 503 applied after a later deletion

- **Found by** an independent test, with a store that completed no upload.
- **Symptom.** `PUT /logs` got 503, and a later `DELETE /logs` 404. When the store recovered, the index existed.
- **Cause.** A change resolves its names in the catalog's durable state, which lacks the changes that are decided but not yet logged. The same held for wildcards, aliases and pipelines.
- **Fix.** A confirmed read also waits until every decision whose deadline has passed is durable. Only such a request can have got an error.
- **Rejected.** Waiting for every started batch: each write through an alias or a pipeline would wait up to two log rounds while indexes are being created.
- **Cost.** None while the catalog logs a change within its deadline, which is up to 8.5 s. After that, administrative changes and writes through an alias or a pipeline wait for it, and get 503 after 8 s.
- **Test.** `confirmed_read_follows_a_change_that_has_failed`; `tests/reproductions/refused_creation_follows_later_deletion.py`.
