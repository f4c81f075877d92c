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
