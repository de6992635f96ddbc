# Commands panicked on a closed pipe

- **Found by** an independent model's test of the clients.
- **Symptom.** `dunlin ingest FILE 2>&1 | head` ended with status 101 at a refused line, after under 20,000 of 200,000 lines.
- **Cause.** The standard library's `eprintln!` and `println!` panic on a broken pipe.
- **Fix.** All commands use the macros of `console.rs`. They ignore a closed pipe and any error of standard error. After another error of standard output, the command completes its work and exits with 1.
- **Failed attempt.** The macros of `anstream` still panicked on a full disk.
- **Tests.** `ingest_panics_on_closed_stderr.py` and `command_panics_on_full_disk.py`.
