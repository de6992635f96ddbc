# Mapping options: take effect or refuse

## Problem

0.1.0 listed the options that it refused and ignored the rest. A dynamic template with `type: ip` left a CIDR query empty,
`_source.excludes` returned the excluded field, and a field with a normalizer was refused by name but searched through `*`.

## Options

| Option | Outcome |
|---|---|
| Refuse every unsupported option when the mapping is stored | Rejected: Beats templates use `nested`, `enabled`, `dynamic`, typed dynamic templates and `query.default_field`, and a Beat sends nothing until its template loads. |
| Record each new field's type in the catalog, as Elasticsearch does | Not built. It puts a catalog commit on the write path. It is the only exact form of `match_mapping_type`. |
| Rules by path, applied when a query is compiled | Chosen. Writes and segments do not change. |

## Decisions

- The `value` of a `constant_keyword` was first refused in searches. That broke `data_stream.type:logs`, which 0.1.0 answered correctly
  for documents that carry the field. It is now a constant column, like `_index`.
- The stored `StringTemplate` ended in a boolean, which postcard encodes like the first two variants of an enum. It became
  `PathRule` with an enum, so no record needed a new version. The cost: mappings stored by 0.1.0 lack the new rules until they are sent again.
- Options that change what a write stores or refuses (`dynamic: strict`, `_source`) are refused with the mapping. A later refusal would
  come after the secret was stored.
- A query on a field below `nested` matches nothing in Elasticsearch. With no `nested` query to turn to, an error helps more than an empty result.
- Rules apply to old documents too, so an update with `dynamic: false` would hide existing fields. The update lists the stored fields and refuses that.
- Refusing all `routing` would give shippers permanent item errors where nothing can differ. It is refused only where it selects
  among several shards. The check precedes automatic creation, so a name without an index is checked against its templates.
- Declared default fields share one selector and one compiled predicate per type. Compiled one by one, a list of 1,000 would exceed
  the limit of about 900 patterns with a single wildcard term.
- `date_detection: false`, a template's `ignore_above` and templates for numbers are options of an undeclared field. Typing the whole
  path instead would turn Filebeat's undeclared numbers into keywords, and a refusal would stop its searches.
- The catalog parses a template's JSON again for a new index, which upgrades templates of 0.1.0 without a migration. Existing indexes are not upgraded.
- Equality by epoch milliseconds applies to named fields only: in a search of every field, each numeric identifier would read all string columns.

Nothing was timed. An index without rules adds a loop over an empty list for each path of a pattern.
