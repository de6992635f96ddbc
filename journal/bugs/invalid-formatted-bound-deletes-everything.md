# An invalid bound on dates in a custom format deleted every document

- **Found by** a model's comparison with OpenSearch, from an independent model's leads.
- **Symptom.** Under a template with `dd.MM.yyyy`, `d\*:<=31.04.2019`, `d\*:<undefined` and `NOT d\*:undefined` deleted every document, and `d\*:<now-30d` was refused. A search up to `32.02.2019` found dates of 2026. On a field declared as `yyyyMMdd`, `day:>=20990231` deleted every document.
- **Cause.** The inspection of a pattern knew only ISO 8601 dates. A bound that the format did not read was compared as text, or read as epoch milliseconds.
- **Fix.** The inspection reports a pattern's paths with formatted dates by themselves, one for each template, and they are checked as if named. No range compares such dates as text. A bound that would be a date with other digits is a 400. In a search of an undeclared field, such a bound that spells a number matches only numbers.
- **Cost.** Under such a template, a deletion through a pattern parses each selected string column up to its first date. Not timed. OpenSearch reads `lte: 31.02.2019` as a valid day, and refuses it in `term`.
- **Test.** `tests/reproductions/date_template_format_skips_literals.py`; its control covers the declared field.
