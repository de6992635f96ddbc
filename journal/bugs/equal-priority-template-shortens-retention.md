# A template of equal priority replaced another's retention

Found by an independent model's test of tenants and limits.

- **Symptom:** after a template for `*` with 7 days, audit indexes got 7 days instead of 400.
- **Cause:** overlapping patterns at one priority were accepted, and the name that sorts last won.
- **Fix:** such an index template is refused, as in Elasticsearch. Its twin, a legacy template of equal `order`, is refused only if both set different
  retentions or policies, since all legacy templates apply. Putting a stored template again unchanged is not checked for overlaps, because shippers do so at each start.
- **Not changed:** overlaps that an earlier release stored keep their order, which also decides mappings. The changelog has the upgrade step.
- **Test:** tests/reproductions/equal_priority_template_shortens_retention.py, and `refuses_ambiguous_retentions`.
