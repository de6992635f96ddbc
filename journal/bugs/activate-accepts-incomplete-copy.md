# `activate` accepted a copy that `verify` refuses

- **Found by** an independent model's test of 0.5.0.
- **Symptom.** It succeeded on copies that lacked a bundle, and exited with 0 on a copy from before `retire`.
- **Cause.** It checked only the ends of the logs, and took a missing marker for a repeated activation.
- **Fix.** It runs `verify`. Without a marker it fails on a copy that no indexer or activation has used. `--skip-verify` exists since a damaged original could otherwise never be activated again.
- **Cost.** It reads every object, so the manual's move drops its separate `verify`.
- **Test.** `test_activate_refuses_an_early_or_incomplete_copy`.
