# Records of different pods were merged

- **Found by** an independent model's test of the command line.
- **Symptom.** In a Fluent Bit archive, an indented `log` was appended to the previous pod's record, and its other members were discarded. A `log` of over 16 KiB absorbed the next record.
- **Cause.** There was one open record for each stream name, and any long `log` without a LF counted as a part.
- **Fix.** A source is the stream and every member other than `log`, the time and the part tag. Each of up to 32 sources has an open record. `logtag` or `_p` says whether a line is a part; without either, a part has exactly Docker's size.
- **Cost.** By design: one key string for each container line in JSON.
- **Test.** `tests/reproductions/ingest_joins_json_records_of_different_pods.py`; `joins_container_lines_of_one_source_that_are_close_in_time`, `open_records_are_bounded_in_number_and_age`.
