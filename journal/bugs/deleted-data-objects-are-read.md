# A node read deleted data objects (open)

- **Found by** [the audit of 0.6.0](../final-audit.md): `NoDeletedRead` counted 9 reads of 3 objects. No client got an error or a wrong answer.
- **Suspected cause.** A new replica copies a sibling's working set without a view lease, and ignores errors. That set keeps a chunk for 300 s or more, and objects are deleted after 330 s.
  22 replicas began to load about 6 minutes after those objects were written. The store does not record its readers, so that is unconfirmed.
- **Test.** The fault test with seed 601 showed it once. There is no script.
