# An invalid aggregation below four levels of `terms` could get 200

- **Found by** the differential test (2 of its first 40 seeds), and as a lead by an independent model's test of 0.5.0.
- **Symptom.** `stats` of a keyword got 400 below three levels, but 200 below four if an upper level had no bucket.
- **Cause.** Four levels run one pass each, and no pass compiles what is below an empty level.
- **Fix.** The whole request is compiled first.
- **Test.** `refuses_an_invalid_aggregation_below_empty_levels`.
