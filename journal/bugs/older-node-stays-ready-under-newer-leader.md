# A running node stayed ready under a leader of a newer release

- **Found by** an independent model's test of upgrades.
- **Cause.** A leader record of a newer format counted as a failed read, as in a store outage, during which nodes stay ready.
- **Fix.** A node that reads such a record fails `/_ready`. Nodes of 0.3.0 and earlier lack this rule, so they must be stopped before an upgrade.
- **Cost.** None.
- **Test.** `workers_are_cut_off_once_a_newer_release_has_written_the_leader_record` in `dunlin-cluster`.
