# `dunlin ingest` rewrote the escapes of a container's JSON line

- **Found by** an independent model's test of the command line.
- **Symptom.** Docker's `"log":"\u003cb"` was stored as `"log":"<b"`. Other JSON lines kept their text.
- **Cause.** `log` was decoded to join lines, and always encoded again.
- **Fix.** A record of one line keeps its JSON text. A joined record is still encoded again.
- **Cost.** One more copy of each open record's first line.
- **Test.** `keeps_the_escapes_of_a_container_line` in `crates/dunlin/src/ingest/records/tests.rs`.
