# An update that reordered keys inside an array was no `noop`

- **Found by** an independent model's test of updates.
- **Symptom.** `[{"y":2,"x":1}]` over `[{"x":1,"y":2}]` reported `updated`.
- **Cause.** To tell long numbers apart, all digits were compared in their order in the text.
- **Fix.** Numbers are quoted before both values are parsed, so each is compared exactly under its key.
- **Cost.** One more copy of two values whose digits have equal sums.
- **Test.** `ignores_the_order_of_keys_inside_arrays` in `dunlin-indexer`.
