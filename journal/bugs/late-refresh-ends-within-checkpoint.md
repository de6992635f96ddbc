# A late refresh could end within a checkpoint's rows

- **Found by** reading `prepare_advance`. No run has shown it.
- **Cause.** An advance that did not wait for a slow build leaves it running. That task releases the index's lock and takes it again. If another thread plans a checkpoint in between, two advances later,
  the refresh ends within the checkpoint's rows, and `install_checkpoint` buffers the built ones again.
- **Fix.** Under the second lock, the refresh extends to the visible sequence number, which covers every earlier plan. It costs nothing.
- **Test.** No task can run between the two locks on one thread, so no seeded test reaches the duplicate itself. `late_refresh_extends_to_the_visible_sequence_number` checks the rule instead:
  a line that becomes visible during the first refresh must be in the second. Without the fix, 2 of its 5 timings leave that line out.
