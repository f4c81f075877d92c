# Keeping past ledgers

## The problem

Asked for last night's ledger, the console said "Nothing is booked or metered". A ledger holds only the plans that devices may still hold, and the view's past was a ring of 60 minutes in the owner's memory.
The API moved an earlier `from` up to that hour without a word. A new owner had no past at all. Minutes with a meter reading and no booking were drawn with the present limit, so a derating made the hour before it look overloaded.
Whoever looks into a failed transformer does so the next morning, so this is when the view is needed most.

## Options

**Replay the record.** It has every booking, plan and acknowledgement, so nothing new would be stored. We did not build it. The record has no meter readings and no limits between bookings, so those need rows anyway.
The replay would be a second copy of how accounts change through moves, releases, restores and reserved plans, and a change to the counting rule would redraw nights that were booked under the old one.

**File what the owner saw.** The owner already traced each minute. It now proposes those minutes as pages, which every replica writes to the record and drops with their day. We chose this.

## What it costs

`go run ./experiments/soak` on the first five days of `scenarios/month.yaml`: 2,000 homes and two fleet-wide events a day, one run each. Some recovery runs through most of those days, so most minutes are booked.

| | Record, bytes a home | For each home and event, added | CPU of the whole simulation |
|---|---|---|---|
| No pages | 7,469 | | 119 s |
| A row for each transformer (`PageWidth = 1`) | 11,476 | 401 | 126 s |
| A row for 32 transformers, as columns of differences | 9,497 | 203 | 120 s |

A day with no event adds 17 bytes a home. Sharing a row halves the cost, and a reader pays by decoding its neighbours: 9.6 ms for a day in which all 32 are booked throughout (`BenchmarkReadingABookedDay`, on a busy machine).
We did not try a row for a whole shard, since one transformer's read would then grow with the fleet.

## The meter is filed late

Readings come late, in daily batches, or again as corrections. Filing them as they come would need a mark for each transformer, and rows that overrule rows.
The forecast already keeps a day of quarter-hour means, takes corrections to them, and saves them for the next owner. So a quarter hour is filed once, when it is 20 hours old, and the shard needs one mark.
A correction that comes later than that still teaches the forecast, but does not reach the ledger.

Booked minutes also keep the reading that was there when they were filed, since a restart surge is lost in a quarter hour's mean. If the final mean contradicts those readings, it is shown in their place.
Our first version of that rule flattened a whole hour after a failover. The new owner had no readings by the minute, answered each minute with its quarter's mean, and each of those passed for a correction.
Minutes and means are now asked for apart, and a mean that lacks some minutes corrects nothing.

## What an owner takes with it

Minutes are filed five at a time, two minutes late, so a change of owner loses up to seven. The next owner could sum the plans that are left, but the replaced ones are gone, and the sums would look as sure as the rest.
It files those minutes as lost instead, and every interface says so. Filing each minute would shorten the gap to three, for five times the log entries and keys.

A former limit is not left to the owner. Each replica notes it as it applies the change, so no failover can redraw it.
