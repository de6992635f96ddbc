# A range on a field pattern deleted numbers as text

- **Found by** an independent model's test of 3785e64. A comparison with OpenSearch found the other triggers.
- **Symptom.** With a template from `long` to `long` before one for `labels.*`, a range above 30 on `labels.*.keyword` deleted the number 5. With a template from `string` to `text` with a `.keyword`, `labels.*:<4` deleted 200. So did a later template's text multi-field in a mixed field, and in a declared one.
- **Cause.** A pattern selected the text and keyword subfields of every undeclared path, and they hold the text of numbers. It recognized a declared path only by its name or its `.keyword`.
- **Fix** (`subfield_ranges.rs`). A declared field gets no multi-field of a template. A range through a pattern reads the subfields of an undeclared one as follows.

  | Field | Search | Deletion |
  |---|---|---|
  | Has a template, and is not mixed | Only strings | The hits that also match with the text of numbers |
  | Has a template, is mixed without a word, and the pattern selects its own name | No subfield | The same as above |
  | Any other mixed field with a template | All values | 400, unless the range can hold no number's text |
  | Has no template | All values, as documented | The hits that also match without the text of numbers |

- **Cost.** Under dynamic templates, such a range reads every footer in its time range, and runs twice if a field is mixed. A negated range deletes no more than before, which can be less than in OpenSearch. The `.keyword` of a template for numbers is not recorded, so a range reads its numbers only by name. An alias's filter reads ranges as a search does.
- **Rejected.** Declaring the field [rounded its integers](numbers-get-later-multi-fields.md). Removing its subfields for every predicate would widen a deletion by `NOT labels.*.keyword:5`.
- **Test.** `keyword_pattern_deletes_template_numbers.py` and `pattern_range_deletes_numbers_as_text.py` in `tests/reproductions`.
