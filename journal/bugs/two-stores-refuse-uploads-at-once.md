# Shards refuse writes after two stores begin to refuse uploads at once

- **Found by** a model's work on [the fix for stores that fail in turn](stream-moves-between-refusing-stores.md).
- **Symptom.** The two of three stores without `meta/` answered every PUT with 500. Writes to 5 and to 10 of 20 indexes still got 429 after 120 s, and the health was red. The working store held two of the four log prefixes.
- **Cause**, from the code: a stream with both stripes in the failing stores is not replaced. Nor can any stream avoid both if they hold three prefixes, which the script does not cover.
- **Open.** No fix was attempted.
- **Test.** `two_stores_refuse_uploads_at_once.py`.
