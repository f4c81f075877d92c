# The record's layout

## The problem

Every plan, acknowledgement and note must be on disk on all five servers, findable by event and by home.
The writes fall at the worst moment: 690,000 plans and as many acknowledgements within the 1.5 seconds
allowed for arming, on every replica. The reads are rare: a resident's complaint, an export after an event.
One home's record should take under 0.1 s.

## Options

**A row for each fact**, keyed by home, and a second row to find it by event. This is the obvious design, and best for reading one home.

**A block for each transformer and log entry**, keyed by day, transformer and log index, with no index at all. A home is
found by scanning its transformer, and an event by scanning its days.

`go run ./experiments/recordlayout DIR` builds both on Pebble for one shard of 20,000 homes: five events, six plans a home in
each, and acknowledgements in random order in batches of 200. Three runs on a shared 32-core machine that was about half busy:

| For each home and event | Blocks | Rows |
|---|---|---|
| Rows written | 5.8 | 24 |
| Time to encode and write, µs | 20.1, 20.4, 18.9 | 60.9, 57.6, 53.8 |
| Bytes on disk, compacted | 348 | 483 |
| Read one home, five events, ms | 1.4, 1.4, 1.3 | 0.09, 0.12, 0.19 |
| Read one event, 240,000 entries, s | 0.21, 0.25, 0.22 | 3.7, 3.2, 3.6 |

The experiment leaves out notes and headroom, and does not sync.

## What we chose

Blocks. They write three times as fast and export fifteen times as fast. A home reads about ten times slower, which is 0.3 ms
for each event in its history: a winter of 100 events should still take about 30 ms.

The day leads the key so that retention is one range delete. With rows keyed by home it would be one delete for each home.

## A wrong guess

We expected blocks to cut the number of rows twentyfold, one for each transformer of twenty homes. They cut it fourfold. Plans
do come twenty to a block, but acknowledgements arrive scattered, so most get a block to themselves. That improves by itself under
load, since the owner keeps one batch of acknowledgements in flight and the next grows meanwhile.

## Smaller decisions

- Entries carry the home's and device's ids, not slots, so a row can be read without the shard's state, and outlives it.
- A plan is recorded when it is released, not when it is reserved. A refused event leaves only its headroom rows.
- A note can arrive days after its plan was forgotten, so each device keeps which events its last few runs of versions served.
  Without that, the override of a home that was offline all night would have belonged to no event.
