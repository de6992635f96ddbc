# A strict field refused dotted keys under `subobjects: false`

- **Found by** an independent model's review of strict fields.
- **Symptom.** `time.max` beside a strict `time` got 400. So did `"9223372036854775807.0"` in a strict `long`.
- **Cause.** `subobjects` and `disable_objects` were ignored, so each period implied an object. The integer was rounded to a float.
- **Fix.** Those options are recorded, and no object below them is checked. The integer part is read exactly.
- **Cost.** None known.
- **Test.** `strict_field_refuses_dotted_key_without_subobjects.py` in `tests/reproductions`.
