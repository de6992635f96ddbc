# A new owner restarted the wait for the deletion of checkpoints (open for pages)

- **Found by** an independent test.
- **Symptom.** The indexer was killed 3 minutes after 300 small indexes were deleted. Their lines stayed in buffer checkpoints past the bound of 6 minutes and 25 s.
- **Cause.** The manifest recorded the waits of bundles only. A successor found replaced checkpoints and pages by its sweep, and waited 5.5 minutes again.
- **Fix.** A replaced checkpoint and its mirror are garbage like any bundle. The format is unchanged, since a sweep already recorded such objects.
- **Failed attempt.** Recording pages too passed the indexer's tests, but an entry for a page can replace another page. With the simulation's small pages that never ended, and about one seed in eight kept garbage.
- **Open.** A page, which holds names and ids but no line, can still take 11 minutes: `successor_continues_the_deletion_wait_of_pages`, an expected failure.
- **Cost,** by design: two manifest entries for each replaced checkpoint, and a commit every 10 s while one waits, as for a bundle.
- **Test.** `successor_continues_the_deletion_wait_of_checkpoints`, which replaces a script of 440 s. Without the fix, six objects outlive the bound.
- **Cost, measured** by an independent model: after 2,000 small indexes were written, their shards kept committing for 6 minutes instead of 30 s, at 49 kB/s in all. `scale indexes` counts idle requests sooner, so it now includes those.
