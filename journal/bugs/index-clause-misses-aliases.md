# Deletions removed documents that a clause on `_index` excluded

- **Found by** an independent model's test of the core.
- **Symptom.** `must_not` on `_index` with an alias excluded nothing: with a pattern, if the key could only read the alias; inside an alias's filter; and during an alias swap.
- **Cause.** Patterns saw only the names that the request may change. Filters were added after the clauses were resolved. The clauses and the target came from two reads of the catalog.
- **Fix.** The search client resolves all three together. It reads the target between two equal resolutions of the clauses, also when it resolves the target again.
  Patterns see every name that the key may know of, and a filter's see all.
- **Cost**, from the design: a search with a name on `_index` takes up to four catalog look-ups instead of two. A swap and its reversal that both complete between two of them go unnoticed.
- **Test.** `crates/dunlin/tests/api/index_clauses.rs`.
