# A server's memory

With 600,000 homes a server held 11.4 KiB for each, against a target of 6.

## Where it is

A heap profile of five servers with 37,649 homes in two full-size shards, after four calls, once [models had moved to rows](models-in-rows.md). It leaves out each server's own gateway and the planner's pools, which do not grow with the fleet.

| Live on a server, for each home | Bytes |
|---|---|
| Devices, homes and accounts, with their names and indexes | 1,200 |
| Plans, what they served, and recalls | 700 |
| The Raft log | 500 |
| Control's directory | 340 |
| A fifth of what an owner holds, of which the last save of its models is 270 | 1,200 |
| All, with what is not named | 4,700 |

So over half of what was resident was garbage, or memory that the collector had freed and kept. No layout of the state could have met the target while the heap may double.

## Options

| Option | Verdict |
|---|---|
| `GOGC=25` | Not tried. A call allocates about as much as is live, so each server would collect three or four times in it, at some 3 core-seconds a time. |
| That, raised to 100 as a call begins | Not built. Previews, imports and surges would each need the same hook. |
| **Leave `GOGC`, and collect and give back when the server is calm** | One rule, which reads only the runtime's own counters. |

## What it gains

Full size, on an idle 32-core machine, in KiB a home. The later build also had other changes, none of them to memory.

| | 01707a3d, two runs | With it, one run |
|---|---|---|
| At rest, 30 s in | 5.82, 5.82 | 3.92 |
| In the second round of the third call in a minute | 10.63, 10.84 | 9.65 |
| Call to armed after its preview, p99, s | 1.99, 2.20 | 2.29 |
| CPU a report at rest, µs | 15.7, 16.8 | 18.8 |

**It lowers what a server holds between bursts, and hardly its peak.** Size machines by the peak. The last two rows may be its price: a call now faults its pages in, and the first tidying falls in the ten seconds that are measured. One run cannot tell.
