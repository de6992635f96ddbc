# One tenant's long index expressions delayed others' index creation

- **Found by** a model's review of [an earlier fix](expression-holds-catalog-lock.md).
- **Symptom.** Beside 40 concurrent searches like that of `expression_holds_catalog_lock.py`, another key's slowest index creation took 2.9 s.
- **Cause.** A change waited for every long expression that was queued or running.
- **Fix.** A running expression holds a snapshot, and a change then applies to a copy. No expression starts until the outdated snapshot is released, so at most one copy exists. The slowest creation took 0.1 s. Each figure is from one run.
- **Failed attempt.** Waiting only for the running expressions: 3.0 s, since one alone took about 2 s on that busy machine.
- **Cost,** not measured: such a change copies the catalog's maps, and the owner holds them three times instead of twice until those expressions end. Records and schemas are shared.
- **Tests.** `applies_a_change_and_answers_reads_during_a_long_read`, `applies_a_change_while_a_long_read_is_queued`.
