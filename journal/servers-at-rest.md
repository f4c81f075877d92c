# Servers at rest pay for waking, and for copying what is about to be dropped

## The problem

With the whole fleet at rest, servers were about 9 of the 27 µs that a report cost, and we wanted 2 or 3. Saving the learned models had never been profiled.
An idle cluster also cost so much that 60,000 homes paid 83 µs a report. [The gateways' share](edge-cost-of-a-report.md) is a separate story.

These profiles are from `perf`, over all five servers of 4558ad1, with 180,000 homes on a busy machine. The whole fleet was timed, but not profiled.

| Two minutes with no save, 405 ms of CPU a second | Share |
|---|---|
| The servers' own gateways, which hold 89,000 devices at full size | 28% |
| Going to sleep and waking, and the runtime's monitor | 25% |
| Raft's ticks and heartbeats, and the streams and probes that carry them | 20% |
| Owners: reports 6%, of which two thirds was waiting for three cold objects; the alarms' survey 2% | 10% |
| The relay | 7% |
| The collector, and returning memory | 3% |

I expected the work done once a minute to matter. Learning, settlement and the save's own encoding together were under half a percent of the minute that held a save.
That save cost 7.5 s more than usual, and half of it was Pebble's flushes and compactions. Applying it five times cost next to nothing: a replica only keeps the bytes.

## What ships

| Change | Effect |
|---|---|
| An owner that hears only telemetry beats twice a second, not twenty times. An urgent report still gets the next 50 ms beat. | With the next two, an idle cluster fell from 181 ms a second to 137 |
| Answers to plain heartbeats leave with the next beacon. One that confirms a read leaves at once. | Half as many envelopes |
| A lane's connection reads its queue itself, with no goroutine and pipe between | One hand-over fewer for each envelope |
| While every group has a leader, the tick between two beacons is given at the next waking | 137 to 112, and 2,450 switches a second to 1,250 over all four |
| A batch's devices are prefetched before their reports are taken | Telemetry at owners fell from 26 ms a second to 14 |
| The survey leaves out the section's whole load, which no view read | 7 ms a second to 3 |
| Pebble compacts after a dozen flushes, not two, into one large level | A save costs the store half as much |

The idle figures are for three clusters of five servers and 32 shards, running side by side for 15 s.

**The late tick must not be given early, or with the next.** Either is simpler. But beacons arrive just as the alarm rings, so a server would now and then count four ticks between two of them,
grow patient, and take 100 ms longer over a silent leader. That was reasoned, not run. Given before the first input after it was due, the core sees the same times as before.
`BenchmarkFailover`, medians of ten: a kill took 100 ms before and 102 after; silence took 616 and 552, with worst cases of 623 and 652.

### The whole fleet

`scenarios/rest.yaml --until 'd1 16:34' --server-cpus 0-19` on an idle 32-core machine, one run each. 7797758 also has the gateways' prefetching.

| | 4558ad1 | 7797758 |
|---|---|---|
| Servers in two minutes with no save, ms a second; µs a report | 515; 7.4 | 465; 6.7 |
| The save, CPU-seconds above that; µs a report over 15 minutes | 57; 0.9 | 26; 0.4 |
| All nodes, µs a report, from 20 to 30 s; from 50 to 230 s | 23.7; 24.8 | 20.7; 21.2 |
| One home's record, s | 0.005 | 0.011 |

That is far less than I hoped, and not near 3 µs. About 1.8 of the 7.1 is the servers' own gateways, going by what the others cost.
Another 0.4 is the simulator: it asks each server for its commits twice a second, and each check of its token is a Raft read. The same requests cost an idle cluster 30 ms a second. They are still counted.

With 60,000 homes, side by side on a busy machine, servers fell from 356 ms a second to 251, and a report from 60 µs to 42 (4b636ca, whose gateways also read half as often).
**So the cost for each home is not flat.** For that, five idle servers would have to cost about 20 ms a second. They send 200 beacons a second so that a silent leader is replaced in half of one, and each wakes a thread on a cold core.

## Saving less often costs firm power

A save is 200 bytes a home, and every device's evidence changes between two, so there is nothing unchanged to leave out. That leaves saving less often.
Seeds 901 to 903 in virtual time, at 4b636ca; northmere is at `--scale 0.02`.

| Models are saved | northmere: firm kW a home | Recovery, minutes | rough-night: firm kW in the first event | Guards failed |
|---|---|---|---|---|
| Every 5 minutes | 1.168, 1.173, 1.173 | 287, 287, 282 | 0.548, 0.619, 0.646 | None |
| **Every 15, as before** | 1.171, 1.174, 1.174 | 280, 288, 282 | 0.548, 0.628, 0.590 | None |
| Every 15 in an event, else hourly (`experiments/saves`) | 1.138, 1.146, 1.138 | 293, 291, 292 | 0.552, 0.614, 0.651 | `recovery`, once on rough-night |
| Hourly | 1.065, 1.067, 1.058 | 309, 310, 311 | 0.564, 0.616, 0.557 | None |

I thought that saving hourly between events would be free. It would save 0.3 µs a report, and costs 3% of the firm power in a scenario that kills a server at the call.

## The store

Six full-size saves were written to one store, with real models as the data and a checkpoint of 8 MiB after every ninth entry of a group. One run each, on a busy machine.

| Flushes between compactions | Compression | CPU-seconds a save | Most disk, MB |
|---|---|---|---|
| 2, as before | Snappy | 5.3 | 455 |
| 2 | None | 3.5 | 772 |
| 2 | Pebble's "fastest" | 5.8 | 454 |
| **12** | **Snappy** | 2.7 | 750 |
| 12 | Pebble's "fastest" | 3.6 | 795 |
| 12 | None in level 0 | 2.9 | 1,419 |
| 24 | None in level 0 | 2.5 | 1,639 |

The price is 300 MB of disk, and more tables to look in for a home's record. Any one save may miss its compaction or get two, so trust this mean of six over the single save above.

## Not shipped

| Option | Why not |
|---|---|
| 2 ms of timer slack, as gateways have | 112 ms a second to 98 on an idle cluster, within the noise. The monitor would also be slower to take a processor back from a sync. |
| `GOMAXPROCS=1` | 120 to 83. It shows what waking a second thread costs, but a call needs every core. |
| No heartbeats for each group, only the beacon | Not built. It might save 20 ms a second, and released servers would call elections, so it needs a gate that peer messages lack. |
| Answering requests for the time on the slow beat | Not built. They are 0.55% of reports and keep owners on the quick beat, but a slower answer widens a device's clock error, which shortens its turns. |
| Huge pages | Not tried. Prefetching still takes 0.4 µs a report, probably in walking page tables, and this machine gives huge pages only on request. |
