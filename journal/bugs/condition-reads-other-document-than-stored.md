# An upsert, or a line with a repeated key, skipped a conditional redaction

- **Found by** an independent model's test of clients. 0.5.0 has both.

| Symptom, under `remove token` if `ctx.service == 'auth'` | Cause | The condition now also reads |
|---|---|---|
| An update with `doc_as_upsert` and without `service` stored its token in a document of `auth`. | `doc` was processed as a new document, in which `service` is null. | The stored document, after the earlier items of the bulk, with `doc` merged into it. |
| A line with `"service":"auth"` twice stored its token. | The values of a repeated key are an array, which equals no string. | Each of those values. The key's name follows a `rename`, and passes to the final pipeline. |

- **Fix.** The first run is as before, but probes each `remove`, `set` and `gsub` in place whose condition is true only for such an input. If none would change the document, its result stands.
  Otherwise the pipeline runs again, and every condition but those of `drop` and `fail` also reads that input. An upsert needs a get only then.
- **Rejected, without a run.**
  - Processing the upsert as a partial document gives 400 to updates that 0.5.0 stored correctly.
  - The new inputs for every processor: a `grok` or `drop` would then refuse or lose lines that hold no secret.
  - The new inputs for redactions alone: a `remove` of `message` would run without the `grok` before it, and lose the text.
  - Every combination of the values of several repeated keys is exponential, so the nth values are read together.
  - Single values under `!`, or null and empty ones: `!(ctx.tags instanceof List)` and `ctx.user == ''` would erase valid values.
- **Open.** The stored document cannot confirm a condition whose field a pipeline has removed or changed, as when it made an array of a repeated key
  (`upsert_skips_redaction_if_the_stored_document_lacks_its_condition`). Assuming that condition would erase the values of other services' updates.
  A redaction that depends on a conditional `rename` or `json` alone is not probed.
- **Cost.** A bulk of 20,000 upserts that all need the get takes 580 to 590 ms of CPU instead of 370 ms. One of 50,000 plain lines takes 440 to 560 ms, against 550 ms in one run before.
  A write that needs a redaction can fail in its second run, as it would with the field sent once.
- **Tests.** `alternative_inputs.rs`, `redacts_an_upsert_for_its_stored_document` and `redacts_a_line_with_a_repeated_key`.
