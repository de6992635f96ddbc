# `surge --tls` could not create its indexes

- **Found by** a model's reading of the benchmark.
- **Cause.** Its API key lacked the `admin` privilege, which `PUT /{index}` needs.
- **Fix.** The key has it. `surge --profile smoke --tls --time-scale 0.1` then answered 2,268 searches, none failed or wrong. It costs nothing.
- **Test.** None: CI runs no surge.
