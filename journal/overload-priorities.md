# Priorities in an overload, and signals of offered load

## Problem

When searches rose 7.5 times in 10 s, every search queued for up to 9 s, and then all kinds were refused alike. The signal asked for up to 16 nodes where 7 were needed.

## Design

- **Four priorities**, from what the root has answered in the last 6 minutes: first-time searches for hits, first-time aggregations, cheap repeats, and costly repeats. A repeat differs only in the
  position of its time range. A refused search is not recorded, so its retry keeps its priority. Priorities order one tenant's searches, and tenants still share the cores equally.
- **A queue is served in order of arrival until its oldest search has waited 200 ms**, so nothing changes below capacity. Then the most urgent goes first, and one grant in 8 goes to the oldest.
- **Refusals are on arrival, once a queue has grown for 2.5 s** on busy cores. The backlog of a failover is long but shrinks, so it is refused nothing. A search counts only those that are at least as urgent
  against its limit, and a few of each priority are always admitted.
- **The signals compare offered with completed work**: expected CPU time for searches, counted once however many replicas are tried, and bytes for writes.
