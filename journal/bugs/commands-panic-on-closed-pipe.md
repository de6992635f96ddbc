# Commands panicked on a closed pipe

- **Found by** an independent model's test of the clients.
- **Symptom.** `dunlin ingest FILE 2>&1 | head` ended with status 101 at a refused line, after under 20,000 of 200,000 lines.
- **Cause.** The standard library's `eprintln!` and `println!` panic on a broken pipe.
- **Fix.** All commands use the macros of `anstream`, which ignore it.
- **Limit.** Another write error, such as a full disk, still ends a command with a panic message.
- **Test.** `ingest_panics_on_closed_stderr.py`.
