# The bounds of aggregations ignored a dynamic template's `format`

- **Found by** an independent model's comparison with OpenSearch.
- **Symptom.** `date_range`, its `missing`, `hard_bounds` and `extended_bounds` refused `01/02/2026` under `dd/MM/yyyy`. Under `yyyy-dd-MM`, a bucket reported the wrong `from`.
- **Cause.** Their checks and the response looked only for a declared format.
- **Fix.** They also use the template's. Range buckets write their bounds in it.
- **Cost.** None known.
- **Test.** `tests/reproductions/date_template_format_skips_cross_fields_and_bounds.py`.
