# What the drills waited for

Every timed row of [the drills](../docs/performance.md#calls) missed its target, and none had been profiled at full size.

## The profile

600,000 homes at -21 °C, with servers and gateways on 20 cores. `perf` sampled every process, and the samples were cut into half seconds.
Each column is one run of a call for more than there is. "Before" is 8bdf1947. "After" has the changes below, but for the gateway's.

| Core-seconds | No preview: before | After | A server killed: before | After | After its preview: before | After | A cancel: after |
|---|---|---|---|---|---|---|---|
| Seconds counted | 10 | 10 | 10 | 10 | 5 | 5 | 7 |
| Planning, with the [joiners'](late-joiners.md) | over 107 | 92 | over 99 | 86 | 23 | 15 | 0 |
| Gateways | 24 | 29 | 37 | 37 | 23 | 24 | 27 |
| Applying entries | 9 | 11 | 8 | 9 | 11 | 10 | 8 |
| Owners, under their locks | 9 | 10 | 9 | 8 | 7 | 6 | 14 |
| Collecting garbage | 6 | 8 | 4 | 4 | 2 | 0 | 4 |
| Takeovers | 0 | 0 | 4 | 2 | 0 | 0 | 0 |
| Armed or in force, p99, s | 12.2 | 9.2 | 11.2 | 8.6 | 4.4 | 3.6 | 3.4 |

**Processor time binds all of these.** 17 to 20 cores were busy in nearly every half second, and the five servers' shares were within a quarter of each other.
I had expected idle cores at the barriers, and so a gain from scheduling. There is little.

- After a preview, the work beside planning is about 50 core-seconds, which is 2.5 s. Half is the gateways', and about half of theirs is system calls.
- With no preview, an offer for all there is takes about 75. Half of that is first plans, simulated about four times while chilled homes are left out, and 30% is sizing. A light ask takes 45 or less. A preview is the same work.
- A kill adds 2 to 4 for takeovers, and about 10 for the handshakes of the dead server's own devices. A warm standby would save a fifth of a second.

## What each change gained

| Change | By itself |
|---|---|
| A gateway at rest reads once a second, and only 32 plans woke it. Now one does, for 2 s | The slowest exclusion had been 1.0 to 1.3 s in nearly every run, which is what gave it away. In three mild runs it is 0.26 to 0.27, and the slowest emergency cut 0.8 to 1.2 s, from 2.4 and 2.9 |
| Heaps are collected from half way once they have 512 MiB, in place of 4 GiB | 6.8 to 6.1 KiB a home after two calls, and 8.5 to 7.3 after a crowded one. It can put a collection, of 6 core-seconds, inside a call |
| A transformer with no device under a cap coasts: it has no bids and no room worked out | 61.4 to 57.6 µs a home in `BenchmarkOffers/speed-cold` |
| It runs ahead while it is in the cache. Simulations with no auction go one transformer at a time. A cut's sums are kept, and a snapshot allocates by the transformer | With the row above, 60.0 to 54.1 µs, and 66.8 to 60.4. Two later pairs on a crowded machine showed no difference. The joiners' round went from 23 core-seconds to 15 |
| An emergency cut ends its feeder's routine round, in place of waiting for it and then planning twice | Not timed alone. The slowest was answered in 1.4 s in place of 4.6, in one pair |
| A shard's largest feeder is planned first | Not timed alone |
| A scan skips the store's blocks of other groups | A seek had unpacked the next block of each table, often a checkpoint's. That was half of the servers' time in reading the record. Not timed alone afterwards |

The planner's changes give the same result.json in seven whole nights. The first version did not in `deep-cold`, and only there:
a transformer that ran ahead went by whether its feeder was chilly now, and not in the step that it had reached. The benchmark's checksum had missed that.

## What failed

| Tried | Outcome |
|---|---|
| Branches in place of every `max` in the inner loop | 60.4 µs against 60.4 |
| Touching a transformer's devices before its step, to fetch them side by side | 50 and 53 µs, against 45 and 56 |

Coasting is 60% of a light ask's steps, but only a quarter of those for all there is, which is the case that misses most.

## The check at rest

Two runs had counted almost no reports at rest. The benchmark began by reading up to four ledgers of each feeder, one after another, and that could outlast the stretch at rest.
Both readings were then taken together. Every drill began late too, and a cancel is timed from when it was due. Those two runs had the cancels of 8.4 and 9.4 s.
Two more runs of the old benchmark failed a check, one with a cancel of 15.5 s and one with a preview that began at its call's time. The ledgers are now read side by side, and the stretch keeps its length. None of ten runs has failed since.

## Still open

- **In the cold, the last two emergency cuts took up to 7.9 s, and exclusions up to 3.9.** The first three cuts took 1.2 s at most. The slow ones came 13 to 17 s after the crowding call. In the two worse runs that call also sent plans at once, which it did in no mild run. It was not profiled.
- On a mild evening a previewed call is answered in 2.7 to 3.6 s, against 1.4 to 1.8 in the cold. At a fortieth of the size every feeder reused its preview. A second raise would book everything twice, but that is a guess.
- A call with a kill was admitted 0.713 kW a home, and the same call with none, on 8 cores, 0.744. New owners plan before their devices have reported, which may be why.
- In that run on 8 cores, 14 shards changed owners after the call was answered. Two did so within five seconds of the timeline's end, and the rest after it.
- Arming can meet its targets only with fewer whole simulations, or several times cheaper ones. Each costs about half a second.
