# A heavy index on a shard that could not commit got a light index refused

- **Found by** a model's review while fixing the missing head: that change altered the random draws of `refuses_heaviest_index_first`, which then
  failed. Its scenario failed for 10 of 24 seeds.
- **Cause.** Bytes that are logged while a commit is overdue count five times, but a batch under 16 MiB was admitted without regard to its size.
  One batch could raise the pressure from below a heavy writer's threshold to above a light writer's.
- **Fix.** On such a shard a batch's threshold is lower by its additional weight, as it already was for a larger batch.
- **Cost,** by design: while a commit is overdue, a batch is refused earlier, by up to an eighth of the default budget.
- **Test.** `refuses_heaviest_index_first` in `dunlin-indexer`, which now runs 24 seeds, the old one included.
