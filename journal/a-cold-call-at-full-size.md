# A cold call at full size

## The roofline

One simulation of a home takes 9 to 11 µs on a core of its own, and its profile is flat: no function has over 7% of an offer. With all 20 cores busy, a call takes about twice the time that this predicts. Why was not isolated; the cores share a cache, and may be threads of ten.

| A cold offer, µs a home on one core | At 01707a3d |
|---|---|
| Sizing, in three or four simulations | 35 to 45 |
| The capacity's first plans, in three or four, and fitting them | 45 to 55 |
| Lighter plans, if the ask is under the capacity | 25 to 35 |
| Booking, applying, sending and acknowledging, on all nodes | about 70, of which followers put off 30 |

An answer in 1.5 s, which arming in 2.5 needs, leaves 50 µs a home on 20 cores: two or three simulations. So **no call without a preview can meet its target until a simulation is three or four times cheaper,** which takes a layout in columns. A preview in 0.5 s needs eight times.

## What was tried

600,000 homes at -21 °C with perfect links, on an idle 32-core machine, in turn. Seconds.

| | 01707a3d, three runs | With the first two changes below and [tidying](memory.md), one run |
|---|---|---|
| Armed after a preview | 1.99, 2.20; 8.61 when the preview was late | 2.29 |
| Armed with no preview, asked for 0.55 kW, which takes a raise | 22.3, 16.5, 26.3 | 14.0 |
| Armed with a kill, asked for 1.5 kW, without late joiners | 9.2, 10.4, 7.8 | 9.9 |
| A preview | 4.4 to 24 | 4.1, 5.7 |
| A cancel in force, p99 | 2.3 to 3.6; 7.7 and 11.2 in one run | 2.6, 2.7 |
| 200,000 return beside a call and a kill: current plan, p99 | 0.42, 0.41, 0.41 | 0.41 |

Two more runs of the later build ended with an error after their timelines, whose text was not kept.

| Change | Outcome |
|---|---|
| **A raise reuses each section's sizing and capacity** | Kept. One feeder that fell short had every other sized and compiled again. A raise now costs 35 to 55 µs a home in place of 130 or more, and its offers are the same to the watt. |
| Run the planner's threads at a lower priority | Dropped. Returning devices were no quicker. Planning outside the lock had already mended that. |
| Clamp by branches, in place of `min` and `max` | Dropped. 134 to 139 µs a home, against 126 to 130. |
| Build with a profile of the planner | Dropped. 120 to 133, against 121 to 143, on a crowded machine. |
| A standby with decoded models | Not built. A takeover of a full shard takes 0.12 s in `BenchmarkTakeOver`, and was 0.47 s with ripe models. It would cost each server 0.6 KB a home. With a kill the call is bound by the same planning. |
| Start sizing from an earlier answer | Not built. It saves two simulations of eight in the cold, and none on a mild night. It needs answers kept for every length, and an offer would depend on what was asked before. |
| Ask for capacities first, and make lighter plans once | Not built. It would take about a fifth off a call that is raised, and is the next thing to do outside the planner. |

## Short of cores

75,090 homes in four shards, with five servers and two gateways on one core, is 600,000 on eight. In one run on a crowded machine the cold call was answered in 19 s with 0.743 kW a home, against 5.7 s and 0.737 on five cores.
A preview in that run lacked a shard, for a reason that was not found. Shards were being moved and evened out meanwhile, so it does not show whether any changed owner for lack of CPU.

## A shed behind a call

Events are decided one at a time, so a shed waited for the call before it. At a sixteenth of the size on two cores it took up to 5.4 s, beside exclusions that took at most 0.6 s.

| Option | Verdict |
|---|---|
| Admit a shed with no reservation | Its feeder can book nothing while the call's reservation stands, so it would be answered sooner and act no sooner. |
| Refuse the call, and make it again | Every shed would cost a whole call's planning. |
| **Decide the shed first, and take back one feeder's offer** | The other shards go on planning the call meanwhile, and their offers are kept. |

The danger is a decision that counts an offer which has been taken back. Three rules prevent it. The control group ignores a decision on a call while a shed waits.
Afterwards the shed's shard is asked again, and only once it has the shed's verdict. And after that verdict, the command that takes an offer back does nothing.
`models/admission.pml` does not cover this. A test makes the shed at every step of a call, and compares each decision with what the shards hold. `TestOvertakenOrders` does so at random, under faults.

On the same timeline and cores, in one run each on a crowded machine, the slowest of five sheds went from 5.4 s beside a call of 5.5, to 1.8 s beside one of 14.8. That call was slower for a planner that had grown, and for the sheds, whose feeders it planned twice; the two were not told apart.

## Around the planner

The drills were profiled with `perf`, every process at once, on 96,000 homes in five full shards and four cores of a crowded machine. Cutting that profile into half seconds showed who had the cores at each moment.

| CPU, µs a home | |
|---|---|
| Booking, committing, sending and acknowledging a call, without the followers' applying | about 47, and 22 more in the simulators |
| A cancel | about 57, of which 13 is finding what can be withdrawn |
| A snapshot | 4.5, of which 3 is the forecast |
| A takeover, for each home of the shard | 22, nearly all reading and decoding models |
| An offer for about all there is, sized on a sample | 130 |

So arming 600,000 homes takes 1.4 s of 20 cores with no planning at all, much of it the kernel's, for one packet each way. Planning still binds every call with no preview: the answer is two thirds of the time or more.

| Change | What was seen, in single runs |
|---|---|
| [Sounding](sounding.md) | A confirmed call was answered in 0.9 s in place of 2.9. |
| [Joining once neighbours have answered](late-joiners.md) | At full size, armed p99 with no preview went from 54 to 77 s, to 7.5 to 11.3. |
| Servers on one host divide its cores among their planners. Each had taken them all, so 100 threads planned on 20 cores | The slowest exclusion went from 1.25 s to 0.28, and the slowest shed from 4.6 to 1.0. This was measured together with sounding. |
| The same, but in equal shares | Dropped. A server that led two shards of five had one core for them, and calls took 18 to 21 s. Shares go by the groups led. |
| A planner with no orders forgets its last ones | It had learned of a cancel only with the next call, and planned that again at once: 10 core-seconds beside the call's own 12. Not timed by itself afterwards. |
| Saves and routine rounds wait while a call or a wide cancel is delivered | A save had taken 0.7 core-seconds beside one call. Not timed by itself. |
| A new owner reads its sections side by side | At full size a takeover takes 0.2 to 0.4 s at rest, and 0.5 to 1.9 beside a call. |
| A standby with decoded models | Still not built. In the quiet cold run, the call with a kill was armed no later than the one without. |

Five runs of the drills at full size, and one earlier, overbooked no minute. So the [ledger's mend](episodes.md) holds there. None of the nine runs at that size ended without a result, and why two once did is not known.

These were not traced, for want of a profile at full size. [A later entry](what-the-drills-waited-for.md) has one.

- A shed takes 1 to 3 s there, against 0.4 to 1.4 at a sixth of the size. It simulates its whole feeder, and sheds are decided one at a time.
- The slow cancels, of 7 to 9 s, all came 20 s after a killed server was restarted.
- Two runs failed the count of reports at rest. So few reports suggest that the two readings were taken together, because the first was late. A third run had a preview of 58 s at about that time.
- Shards changed owners in one run whose host withheld its cores, and in another just after its timeline, as every device disconnected.
