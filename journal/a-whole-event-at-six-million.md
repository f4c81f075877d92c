# A whole event at six million devices

**Question.** No run of `six-million` has reached the end of a cut, or had its whole record judged. On five servers and eight workers of 8 cores, does one get through a call, a new target, a partition that heals, the cut's end and half an hour of recovery with every promise kept? Where does its time go?
One machine holds a ninth of those devices, so it cannot say.

**A first, short run** asks where the time goes before any change: a raise, a call with a worker killed and a call after a cancel have never been timed at this size.

## Set-up

2,000,000 homes and 6,025,037 devices in 128 shards. Five servers (2, 2 and 1) and eight workers (3, 3 and 2) are in three sites 40 ms apart, each on a virtual machine of 8 cores and 32 GiB, with 24 GB of free disk. More such machines hold 400 simulator parts and 720 gateways, in no site.
Their hosts are shared, their processors differ, and traffic goes through tunnels that use their cores. [experiments/machines](../experiments/machines/README.md) has the scripts. Each run was made once.

## Before: the drills at 806cb21f

`drills.yaml`, with sixteen machines of homes. Beside it, a script polled eleven routes of the API as a busy control room would, on each server in turn. The record was not read, so nothing was judged.

Seconds are from the order, the call, the loss or the start of the cut, over shards. Machines are the mean of their role until the 90%, in percent: computing, kernel and network, stolen, and idle. Waiting for the disk was 1% at most. [The limits](where-six-million-devices-wait.md#how-the-limits-are-counted) are counted as before.

| Phase | Limit | Half | 90% | Last | Workers | Servers | What the jobs waited for, and why the last were last |
|---|---|---|---|---|---|---|---|
| Protection planned | 5.5 | 37 | 42 | 44 | 56, 24, 6, 14 | 44, 24, 1, 30 | 20 s of listening, then 81% for a processor |
| Offer | 5.5 | 24 | 32 | 33 | 66, 14, 3, 18 | 41, 19, 1, 38 | 84% for a processor; 1,540 core-seconds. The last worker was 1.3 times as slow |
| **The answer** | **5.7** | | | **44** | | | Applying the order held 7 cores of each server. The first attempt ended at 37 s, and its retry at 44 |
| First plans sent | 6.5 | 36 | 38 | 42 | 59, 15, 3, 23 | 46, 20, 1, 32 | The decision |
| Nine in ten answered | 19 | 54 | 59 | 67 | 55, 22, 4, 19 | 49, 20, 1, 29 | Homes' links |
| Second round, and the cancel | 41 | 112 | 159 | 166 | 66, 22, 5, 7 | 57, 18, 1, 23 | 85% for a processor; 2,310 core-seconds |
| A worker killed in the next call: owners started | 4 | 11 | 19 | 21 | 73, 18, 4, 4 | 44, 23, 1, 31 | **Each worker had 7 threads in ticks, 4 in views and 3 in inputs, beside 4 in offers** |
| That call's answer, a minute after the cancel | 6.5 | | | **117** | | | The same. It took several attempts, and was admitted 1.69 kW a home of the 1.8 asked |
| A site cut off: 50 shards owned | 4 | 14 | 22 | 32 | | | Copies, and the worker that had restarted empty, which got most of the last ten |
| Cut: the first balance | 1 | 17 | 20 | 27 | 72, 15, 3, 9 | 63, 17, 2, 17 | Ticks and views |
| A raise | 5.7 | | | Over 120 | 70, 15, 3, 12 | 54, 19, 4, 23 | Not answered when the run ended |

| Single requests, s | Typical | Slowest |
|---|---|---|
| An emergency cut beside the call (two) | 1.4 | 1.4 |
| A booking's commit | 0.31 | 6.9, at p99 |
| `status` | 2.1 | 3.5 |
| The event's report | 5.1 | 40 |
| The alarms' summary | 4.4 | 54 |

A server held up to 18.9 GiB live and 27.8 resident, and a worker 11.8 and 24.1.
**Each store grew from 2.4 GB to between 19 and 22 in those 18 minutes.** So the drills and a whole event cannot share one run on these disks, as I had meant them to.

**What it shows.** Workers were about 90% busy from the call to the end, and mostly not with planning. After a cancel, ticks, inputs and views take two thirds of them.

## The whole event, at 25921614

`whole-event.yaml`, with twenty machines of homes, and six routes polled less often. The gateways ran 0a346ce3. The call asked 1.8 kW a home for 15 minutes, and was raised to 2.2. A site with two servers and three workers was cut off from everything for two minutes of the cut. The run went on for 31 minutes after the cut.

**All six promises held in all 400 parts, and no guard failed.** `debt` is not judged so soon after a cut. The last part had read and judged its record 94 s after the run's end.

| | |
|---|---|
| Promised; the true firm cut, kW a home | 1.80; 1.79. After the raise, 2.20; 2.26 |
| The true mean; the report's | 2.10; 2.00 |
| Armed by the start | 99.7% |
| Added overload; the worst feeder, of its no-event peak | None of 99,500 transformers; 99.9% |
| The oldest report | 7.4 s |
| The raise, answered | 13 s |
| The most memory on a server; on a worker, GiB | 20.0; 18.2. The heal added none |
| The largest store | 11 GiB |

| Phase | Limit | Half | 90% | Last | Workers | Servers | What the jobs waited for, and why the last were last |
|---|---|---|---|---|---|---|---|
| Protection planned | 5.5 | 37 | 43 | 67 | 52, 30, 4, 14 | 42, 25, 0, 31 | 20 s of listening, then 80% for a processor |
| Offer | 5.5 | 17 | 22 | 28 | 61, 17, 3, 20 | 47, 20, 3, 29 | 83% for a processor; 980 core-seconds. The last worker was 1.4 times as slow |
| **The answer** | **5.7** | | | **29** | | | The offers |
| First plans sent | 6.5 | 31 | 32 | 33 | 45, 32, 4, 19 | 52, 35, 1, 12 | Applying the order, on 7 cores of each server |
| Nine in ten answered | 19 | 47 | 51 | 57 | 57, 29, 5, 9 | 49, 30, 4, 16 | Homes' links. First plans were armed after 49, at p99 |
| Second round | 41 | 93 | 100 | 130 | 60, 21, 5, 14 | 55, 21, 2, 21 | 75% for a processor; 1,680 core-seconds |
| Cut: the first balance | 1 | 10 | 13 | 16 | 66, 24, 6, 4 | 53, 23, 1, 22 | The coordinator asks every 30 s |
| A site cut off: 42 shards owned | 4 | 10 | 13 | 14 | | | The first took 5.9, most of it in waiting out silence and electing leaders |

That call asked for less than there was, so its offer was cheaper than the drills'.

## After: the drills at 6afb4508

The same timeline, seed, polling and sizes of machine as before, on other machines. All promises held in all 400 parts. The run ends five minutes into the cut, so the cut's guards were not judged.
[Cheaper applying](the-tail-after-the-decision.md) came later, and has not run at this size.

| Phase | Limit | Half | 90% | Last | Last, before | Workers | Servers | What the jobs waited for, and why the last were last |
|---|---|---|---|---|---|---|---|---|
| Offer | 5.5 | 23 | 27 | 28 | 33 | 67, 16, 5, 12 | 44, 20, 2, 33 | 85% for a processor; 1,360 core-seconds. The last worker was 1.4 times as slow |
| **The answer** | **5.7** | | | **41** | 44 | | | The server logged it after 29.4 s. See below |
| First plans sent | 6.5 | 31 | 32 | 32 | 42 | 60, 17, 5, 18 | 48, 22, 1, 28 | The decision |
| Nine in ten answered | 19 | 51 | 55 | 113 | 67 | 54, 22, 5, 18 | 53, 24, 1, 20 | Homes' links. One shard's wait was not traced. First plans were armed after 50, at p99 |
| Second round, and the cancel | 41 | 106 | 119 | 167 | 166 | 59, 22, 5, 14 | 55, 24, 3, 17 | 87% for a processor; 1,940 core-seconds |
| A worker killed in the next call: owners started | 4 | 7 | 14 | 17 | 21 | 69, 20, 4, 7 | 52, 21, 1, 25 | Ticks held 2.6 threads of each worker, from 6.8 |
| That call's answer, a minute after the cancel | 6.5 | | | **102** | 117 | | | [It ran out of time](bugs/call_after_large_cancel_is_slow_and_short.md), and was admitted 1.61 of 1.8 |
| A site cut off: 56 shards owned | 4 | 12 | 16 | 19 | 32 | | | Silence, elections and copies |
| A raise | 5.7 | | | 18 | Over 120 | | | |

The first call was admitted 2.257 kW a home, and 2.259 before. The emergency cuts beside it were answered in 1.3 and 2.7 s, and their first plans armed in 1.4 and 2.9. A server held up to 15.4 GiB live and 26.4 resident, and a worker 13.2 and 26.5. The largest store was 16 GiB.

The caller had the first answer 11.5 s after the server logged it, where the whole event's had it after 0.2. The caller is one of 25 simulator parts on a machine that was 95% busy with that call's plans. I take that for the cause, and have not shown it.
`sim phases` takes an emergency cut's decision for the call's, so these tables have no row for the call's booking.

## What stands in the way

| Missed | Measured | Target | What binds |
|---|---|---|---|
| The answer, as the caller saw it | 29 and 41 | 30 | The offer: 28 s with workers 88% busy, at [300 ns a step](a-cheaper-offer.md) in a flat profile |
| First plans armed | 49 and 50 | 40 | They leave at 32 s, and homes' links take 12.9 s at the 90th percentile |
| A call a minute after a cancel, with a worker killed | 102 | 45 | 1,241 offers for 730 sections, beside the cancel's waves and views |
| A site lost | 14 and 19 | 10 | Nothing has an owner for 5.9 s. Then five workers fetch and start about four shards a second |
| A server's memory after a cancel and a second call | 26.4 | 20 | 15.4 GiB are live, and [the collector may take only a tenth of the cores](a-smaller-server.md) |

A call with a worker killed and no cancel before it was not timed.

## Faults that these runs showed

- [A raise was planned twice](bugs/raise_planned_twice_for_one_takeover.md) because one shard changed owner. That is fixed.
- [A call soon after a fleet-wide cancel is slow, and is admitted too little](bugs/call_after_large_cancel_is_slow_and_short.md).
- In the whole event, five of 730 feeders logged bookings at 105 to 106% of their ceilings, in the five minutes after the call. That is [a known bug](bugs/waves_book_a_peak.md).
