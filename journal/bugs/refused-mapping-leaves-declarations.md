# A refused mapping update left declarations

- **Found by** an independent model's test of 0.5.0 (`refused_mapping_leaves_declarations`).
- **Symptom.** After a 400, a field was a declared `long`, which truncated 0.75.
- **Cause.** The declarations that a change of templates needs were a catalog change of their own. They also covered numbers to which a template without a type never applied.
- **Fix.** They are in the update's transaction, and such numbers stay undeclared.
- **Test.** `replaces_dynamic_templates`.
