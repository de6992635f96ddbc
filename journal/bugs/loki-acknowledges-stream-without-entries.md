# A Loki push got 204 for entries under an unknown key

- **Found by** an independent model's test of clients and connectors.
- **Cause.** A stream's unknown members were skipped, so one with `Values` or `value` had no entries, and succeeded.
- **Fix.** A stream with an unknown member and no entries gets 400, as a body without `streams` does. It has no cost.
- **Test.** `an_invalid_entry_fails_alone_and_invalid_syntax_fails_the_request`.
