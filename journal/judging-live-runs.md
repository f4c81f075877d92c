# Judging a run without trusting the dispatcher

**Problem.** "No minute was overbooked" is easy to check vacuously. If the judge asked the ledger what was granted, or compared only the plans that devices
ended up following, a ledger that freed slots on silence would pass whenever the silent devices happened not to collide.

**What the judge does.** It keeps its own may-hold set for each device, from the plans that left a server and the acknowledgements that the device itself sent,
and sums them against the committed headroom at every booking. A device acknowledges before the ledger hears of it, so the judge's set is never larger than an honest ledger's,
and there is no tolerance in the comparison. It audits *before* each acknowledgement too: otherwise a quick one hides an overbooking that existed for a moment.

**Streaming or afterwards.** Keeping every plan and headroom of a full-size night to judge at the end would take, by estimate, 8 GB. The judge streams instead, one per shard,
and keeps only the plans not yet ruled out. Its tallies merge in any order, which is also what lets a live run be split among machines.

**Live runs have two clocks.** The device's side is logged on the simulator's machine and the bookings on the server's. A skew of tens of milliseconds is longer than a commit,
so sorting by time can put a booking before the acknowledgement that made room for it, which looks like overbooking. Options:

| | |
|---|---|
| Allow a tolerance | Also hides real races, which last about as long |
| Believe the record's own order | Lets the dispatcher say when a device acknowledged |
| Move the record's times as little as keeps cause before effect | Chosen. A booking goes after the device's own time for each acknowledgement committed before it, and before its plans arrived. |

**Time without a majority** is excused from the report's age. Measured only by asking the servers, a cluster that hung by itself would excuse itself.
So in a run that injects its own faults, only those faults can begin such a time.

**A limit.** A plan pushed to a dead connection cannot be seen from a live simulator. Every released plan in the record is therefore counted as sent.
