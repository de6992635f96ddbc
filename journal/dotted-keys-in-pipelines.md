# A processor's field name reaches keys with periods

## Problem

Searches read `{"user.email": ...}` and `{"user": {"email": ...}}` as one field. Processors, as in Elasticsearch, read only the second. So `remove` with
`ignore_missing` silently stored every OTLP attribute that it named, and the manual's remedy, `dot_expander`, stopped at the first conflict of two keys.

## Options

| Option | Result |
|---|---|
| Keep Elasticsearch's rule, and repair `dot_expander` | Done too, but the default would still leak. |
| Expand every document before its pipeline | Not built. `db.system` beside `db.system.name` has no nested form, and every line would be rewritten. |
| Look at dotted keys only in `remove` and `gsub` | Not built. A `rename`, `foreach` or masking `set` before them would still miss. |
| Let `remove` of `log` also remove `log.level` | Not built. Pipelines for Filebeat remove `log` and `host`, and would lose the fields of ECS loggers. |
| **Resolve each name against every spelling, in place** | Chosen. A write goes to the nested field, as in Elasticsearch, and `set` also overwrites each other spelling. A conversion changes each in place. |

The first version wrote every value at the dotted key, and merged several spellings into an array. An independent model's test showed three redactions that 0.5.0
made and this missed: a condition and `remove` of a parent did not see the written value, and `gsub` failed on a merged null.
The second moved each written field to its nested spelling, which hid it from `ctx['event.action']`. So the rule now only adds to what Elasticsearch does.
The third let a `grok` that replaces its own field read the dotted key and write the nested one, which kept the secret. A write now replaces a spelling that the pipeline has read.

## Cost

A name with a period walks its objects twice. A pipeline that relied on missing such a key now changes it. Conditions keep Painless's meaning.
