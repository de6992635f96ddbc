# Valid requests of Loki and HEC senders got a permanent refusal

- **Found by** an independent model's test of 0.5.0, by a reading of the senders' source.
- **Symptom.** 400 for `/otlp/v1/logs` and for the Collector's HEC heartbeat, and 403 for Vector's `GET /ready`.
- **Cause.** They were read as writes to, or reads of, an index.
- **Fix.** The two paths are served, and the heartbeat is acknowledged and dropped.
- **Test.** `converts_each_form_of_event`, `typed_paths_exclude_the_paths_of_other_products` and `holds_a_tenant_whose_new_name_lacks_its_former_pipeline`.
