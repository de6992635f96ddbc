# The autoscaling signal

## Problem

Search load rises 7.5 times in two minutes. CPU utilization stops at 100%, so a proportional rule sees a factor of 1.67 at
most, and needs four rounds of starting nodes to get there. Shrinking too early throws caches away in the middle of an incident.

## Decisions

- Every second, the leader turns the members' CPU, queues and refusals into a recommendation. The target is 60% CPU, with no
  change between 45% and 70%.
- **A saturated tier grows 2 to 8 times at once.** The refused fraction reveals the hidden demand: 200 nodes that refuse 75% ask
  for 1,334.
- **Recommendations start from the ready nodes**, not from the last recommendation, which would compound every second while
  nodes are starting.
- **Queues on idle nodes do not count**, nor do those of an indexer that cannot reach the store. More nodes would not help, and
  shards are never removed, so a store outage would otherwise enlarge the cluster for good.
- Growth needs 3 consecutive samples. The desired count is the highest of the last 120 s (600 s for indexers), and falls by at
  most half per step. A new leader starts from the current count.

## Not measured

The rules are tested on synthetic samples only, and no constant has been tuned against a surge with a real scaler. The mean
over the tier hides one overloaded cell, which is left to the searchers' own spreading of hot indexes.

## Rolling updates

With 8 indexers, an imitated rolling update raised the shards from 64 to 96 for good, and the signal from 8 to 12 at 0% CPU. Both followed the peak number of nodes.

- Only load raises the signal now. Nodes that it did not ask for are not kept, except during a new leader's first 10 s.
- A higher count must last 5 minutes to add shards, and any drain restarts that time. A plain delay would not do: a slow update keeps extra pods for longer than any delay.
- A new cluster, or one that more than doubles, gets shards at once, because placements are permanent and its first indexes would share a few shards.

## Overload that shows as timeouts

A saturated tier's demand was estimated from refusals only, so a tier whose searches timed out asked for twice its size, three times over. Searchers now also report
answers over arrivals. On a synthetic sample of 7.5 times the load and no refusals, 200 nodes ask for 1,500, where the old rule gives 400. On a ramp the signal asks for
the load that has arrived, and predicts nothing.
[overload-priorities.md](overload-priorities.md) replaces that ratio, and has runs with a scaler.
