# A late refresh could end within a checkpoint's rows

- **Found by** reading `prepare_advance`. No run has shown it.
- **Cause.** An advance that did not wait for a slow build leaves it running. That task releases the index's lock and takes it again. If another thread plans a checkpoint in between, two advances later,
  the refresh ends within the checkpoint's rows, and `install_checkpoint` buffers the built ones again.
- **Fix.** Under the second lock, the refresh extends to the visible sequence number, which covers every earlier plan. It costs nothing.
- **Test.** None. No task can run between the two locks on one thread, so neither the simulator nor a seeded test reaches it.
