# The fault test passed runs that broke promises

- **Found by** an independent model's review of the tests.
- **Symptom.** None: a partial result with deleted lines, a request without a response and a missed recovery time all left the exit status at 0.
- **Cause.** The checker skipped partial results and status 0, and only printed the recovery times.
- **Fix.** The rules `PartialOmitsDeleted`, `EveryRequestIsAnswered` and `RecoveryTarget`.
- **Cost.** A run needs a machine with CPU to spare.
- **Open.** Wildcard searches that cover the overload's indexes still have no time target.
- **Test.** `faults/checker_tests.rs`.
