# rsyslog lost a batch for one byte in an index name

Found by an independent model's test of the fixes of the write path. 0.3.0 has it too.

- **Symptom:** a Latin-1 byte in one dynamic index name got 400 for the bulk, and 72 to 100 of 100 valid lines were lost.
- **Cause:** only documents were repaired, and an action line with invalid UTF-8 failed the request.
- **Fix:** these senders' whole bodies are repaired. For others, such a line fails its own item.
- **Test:** tests/reproductions/rsyslog_loses_batch_for_invalid_index_name.py
