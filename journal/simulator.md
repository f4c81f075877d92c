# A simulator fast enough to tune on, and harsh enough to believe

The planner can only be tuned against runs, and the full scenario is 3.5 billion reports. It also has to be the same world in live mode,
split over machines that share only the file. All times here are CPU seconds on a shared 32-core machine under heavy load, so compare only within a row.

## Is it too kind?

Before trusting any figure for the ledger, we ran the industry's strategies and compared them with an independent one-minute model.

| | Independent model | This simulator |
|---|---|---|
| textbook, all at once: transformers of 100 with added overload | 88 | 82 on the file's seed; 82 to 89 on nine others |
| textbook, random delay, full cut: firm kW a home | 0.94 | 0.977, 0.939, 0.970 on three seeds, overloading 99 or 100 |
| northmere, random delay, full cut: firm kW a home | 1.09 | 1.104 at a tenth of the size, overloading 2,806 of 3,000 |
| northmere, random delay, largest cut with at most 1% overloaded | about 0.06 | 0.040 overloads 4 of 600, and 0.068 overloads 10 |

Nothing was adjusted to get these: the first run gave them. A test also requires that with no event a home's load equals its twin's
to the watt, through reboots, power cuts and car charging. Otherwise noise between the two would count as a reduction.

One figure deserves suspicion. At commit 30c8f44 the ledger gave a firm 1.160 on the full northmere, above the 1.13 of the independent model's
all-knowing controller. The full cut is only 1.3% higher here than there, which would explain half of the gap. Here 99.5% of devices are armed by the start, because
most unreachable spells are shorter than the notice; we do not know what that model assumed, and have not traced the rest.

## Dividing the work

We first meant to give each shard a goroutine and pass stray messages between them at a barrier, since a home on the wrong transformer is
metered in one shard and controlled from another. That delays those messages by the barrier's period, or needs a barrier every
simulated second, and the judge needs all of a device's entries in one place. Instead, shards that a misplaced home links are joined into
one *cell*. Cells share nothing, and stop together only when the operator or the cluster acts. We did not build the other design.
The cost is that a grid with map errors on many feeders of over 5,000 homes can collapse into a few cells, and so a few cores.

The operator is blocking code, run on goroutines in live mode and on coroutines in virtual mode. A state machine would have been written twice.

## Where the time went

| Change | Before | After | Measured on |
|---|---|---|---|
| Routine reports in a ring of one-second buckets, not a heap timed to the millisecond | 15.8, 15.3 | 4.8, 4.6 | A whole textbook run at twice the size, random delay. Firm kW was 0.625 both ways. |
| A transformer's devices report in the same second, not each at its own | 19.7 | 11.6 | Making and taking reports, northmere at a fiftieth |
| A device keeps its plan's end, floor and boost beside its own state | 16.5 | 10.5 | Stepping homes, the same run |

For the heap, pass `false` for `routine` in `turnWheel`. Commit 1fb1a97 has the scattered reports. Plans and acknowledgements are always timed to the millisecond.

We had guessed that the five twins would dominate, being five times the physics. They are 7%: stepped a minute at a time, they stay in cache.
Nearly everything that was slow was a cache miss, and the profile blamed one-line functions for it.

At commit 30c8f44 the full northmere took 362 s, 4,548 CPU seconds and 13.7 GB, at low priority, with a load average of 66 to 113. It had about 13 cores on average.

## What random timelines found

The fixed scenarios passed at once, rough-night on 100 seeds included. Random grids with 14 random steps, half of them within moments
of another, failed on 15 of the first 150 seeds.

| Finding | Whose fault | Fix |
|---|---|---|
| A device whose clock was minutes off rebooted with no link, and drew outside its booked minutes | The device's | It stores how wrong its clock proved to be, and widens its bounds by that at boot (51c822f) |
| With one server's clock stepped and another server down, there was a majority but no trusted clock, and the reduction report stopped | The owner's | It goes on measuring while it may not grant |
| A second cancellation was acknowledged and left out of the record | The control group's | It is recorded |
| A stepped server became the owner when others were down, and overbooked | The simulator's: it took the median clock of too few servers | It follows the real rule, agreement with a majority |
| Reports looked late while shards moved every 20 s | The simulator's: it asked each shard once | It retries for 3 s, as a server does |

The last two are the risk of a virtual run: its servers are a model, and must be kept in step with the real ones by hand.

Storing a correction to the clock, not a wider bound, would lose less heat. But if the host then set the clock right, the correction would make it wrong.

With homes and weather varied too, 17 of the next 900 seeds failed. In 16, most servers' clocks had been stepped apart, so nobody told devices the time,
and those that had lost their own held back their notes for ever, waiting to date them. We nearly excused that as outside the assumptions, but an
override must reach the record. A doubted owner now says that it cannot tell the time, and the device sends the notes undated.
In the other, two retried changes overtook each other, and the simulator gave them to the judge in the order asked, not answered.

A sweep of 25 odd but sensible files found two more: the planner panicked on a day so mild that some homes needed no heat, and a timer
drifting more than the 125 ppm that devices assumed drew outside its minutes after hours offline. A device may now state its own bound.

After these fixes, at commit 08b537f, 1,000 random timelines and 100 seeds of rough-night had no violations.
The recovery guard still failed on 38 of those 100 seeds, and the report guard on 2.
