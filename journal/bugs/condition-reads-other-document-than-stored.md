# An upsert, or a line with a repeated key, skips a conditional redaction (open)

- **Found by** an independent model's test of clients. 0.5.0 has both.

| Symptom, under `remove token` if `ctx.service == 'auth'` | Cause | In the attempt, the condition also read |
|---|---|---|
| An update with `doc_as_upsert` and without `service` stored its token in a document of `auth`. | `doc` was processed as a new document, in which `service` is null. | The stored document, after the earlier items of the bulk, with `doc` merged into it. |
| A line with `"service":"auth"` twice stored its token. | The values of a repeated key are an array, which equals no string. | Each of those values. The key's name follows a `rename`, and passes to the final pipeline. |

- **Attempt** (6f0f9878). The first run is as before, but probes each `remove`, `set` and `gsub` in place whose condition is true only for such an input. If none would change the document, its result stands.
  Otherwise the pipeline runs again, and every condition but those of `drop` and `fail` also reads that input. An upsert needs a get only then.
- **Rejected, without a run.**
  - Processing the upsert as a partial document gives 400 to updates that 0.5.0 stored correctly.
  - The new inputs for every processor: a `grok` or `drop` would then refuse or lose lines that hold no secret.
  - The new inputs for redactions alone: a `remove` of `message` would run without the `grok` before it, and lose the text.
  - Every combination of the values of several repeated keys is exponential, so the nth values are read together.
  - Single values under `!`, or null and empty ones: `!(ctx.tags instanceof List)` and `ctx.user == ''` would erase valid values.
- **Why it was undone.** It passed both scripts, but an independent model's test found eight regressions against 0.5.0. Silent losses in common pipelines are worse than a hole that an unconditional redaction avoids.

  | Effect | Script |
  |---|---|
  | After a `grok`, "remove `message` if parsed" read an earlier write's field, and removed an upsert's unparsed text. | `upsert_loses_text_to_stored_condition.py` |
  | A `remove` whose condition held for one value took all values, or a real array of that name. | `repeated_key_loses_values_to_removal.py` |
  | Six kinds of valid write got 400 or 413. | `upsert_to_new_index_is_refused.py`, `repeated_key_fails_guarded_processor.py`, `upsert_fails_to_copy_stored_field.py`, `wide_upsert_is_refused.py`, `update_after_versioned_write_is_refused.py`, `updates_of_large_document_exceed_step_limit.py` |

  It also cost 2.5 times the CPU time for upserts that needed the get, and 35% more for lines with repeated keys. It still missed a redaction after a conditional `rename` or `json`, and one whose field a pipeline had removed from the stored document.
- **Tests.** `doc_as_upsert_skips_conditional_redaction.py`, `repeated_key_skips_conditional_redaction.py` and `conditional_rename_skips_redaction.py` are expected to fail.
