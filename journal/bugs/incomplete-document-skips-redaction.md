# An update or a failed line skipped a redaction

- **Found by** an independent model's test of clients and connectors.

| Symptom | Cause | Fix |
|---|---|---|
| An update stored a password that a `rename`, `grok` or `uppercase` had moved past a `gsub`, and overwrote stored fields. | A condition that read a missing field was true for every processor. Only failed lines had a guard. | Only `remove`, `set` and `gsub` in place may change an update under such a condition. A later condition on that field is assumed too, and a processor that reads it refuses the update. Checking only unconditional `gsub`s still leaked, as a second test found. |
| A redaction in `on_failure` never ran. | `fail`, and a processor without its field, succeeded in a partial document. | The nearest handlers run as a check. If they would change the source, the update gets 400, and a failed line keeps only its error. |
| A failed line kept `user_agent.original` and a full birth date. | A result in place of its source was assumed to keep the text, and removals were matched by their last key. | A removal below the target of `user_agent` affects that target. `properties` and `output_format` count as overwrites. |
| A masked copy left the OTLP attribute `user.email`. | Only `set` wrote a key with periods that it had not read. | Every processor that overwrites does. |

- **Rejected.** Applying a handler's removal, as under an assumed condition, would drop a valid value from every update that lacks some other field.
- **Cost.** More updates get 400, and must repeat the field that the condition or the processor reads. A processor with `ignore_missing` is assumed not to fail on the stored value.
- **Tests.** `incomplete_documents.rs`, and `assumed_condition_overwrites_stored_field.py`.
