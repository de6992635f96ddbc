# A million short lines with a pipeline passed the memory limit

- **Found by** an independent model's test of clients and connectors.
- **Symptom.** One HEC request of 2 MB took a node of 512 MB to 835, and two took one of 2,048 to 2,500.
- **Cause.** The staged items were admitted whatever their number, and their errors were not counted.
- **Fix.** Both count in the share that a write's pipelines may use, and the items before any pipeline runs.
- **Cost.** Such a request gets 413 on a small node, also for repaired lines without a pipeline: 100,000 on a node of 512 MB. Exempting those would bring the bug back, since they are staged alike. The manual's syslog-ng batch has 4,000 lines.
- **Test.** `stores_a_bulk_above_the_memory_share`.
