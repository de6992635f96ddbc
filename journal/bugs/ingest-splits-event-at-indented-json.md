# An indented JSON line split a text event

Found by an independent model's test of the command line, as a lead.

- **Symptom:** a request body between a message and its stack trace became a document of its own, and so did each later frame.
- **Cause:** every line that is a JSON object closed the open record.
- **Fix:** an indented object continues it. One with a time member does so only after an unindented line with a time, so indented NDJSON after a banner stays JSON.
- **Cost:** such an object's members are no longer fields. `--no-multiline` and `--format ndjson` keep them.
- **Test:** `joins_indented_json_to_its_text_record`.
