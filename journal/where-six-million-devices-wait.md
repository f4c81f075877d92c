# Where six million devices wait

**Question.** Workers have run only with 48,000 homes on one machine, where two to four gave 1.2 to 1.6 times. With `six-million` on five servers and eight workers, each on a machine of 8 cores:
how long does each phase take beside what that hardware could do, are the machines busy or waiting, and why are the last shards last? One machine holds a ninth of the devices, so it cannot say.

## Set-up

The full size: 2,000,000 homes and 6,020,178 devices in 128 shards. Five servers (2, 2 and 1) and eight workers (3, 3 and 2) are in three sites 40 ms apart, each on a virtual machine of 8 cores and 32 GiB. Sixteen more such machines hold 400 simulator parts and 720 gateways, which reach each other over loopback.
The hosts are shared with strangers, who at times take half of a machine's processor time. Traffic goes through tunnels that use about 0.7 of a core on each node. There was no delay between sites during the imports, nor from gateways to sites.

Every node ran with `--trace`, and the tables are what `rebound sim phases` printed, shortened. [The manual](../docs/simulator.md#where-the-time-goes) says how to make them again.

## The first table

At 720486ce with tracing added, which is before any of the work below. The site was killed three minutes after the call, and its two servers came back empty 3.7 minutes later. The run ended three minutes into the cut.

Times are seconds from the order, the call, the loss or the start of the cut, over shards. Machines are the mean of their role until the 90%, in percent of their processors: computing, kernel and network, stolen by the host, and idle. Waiting for the disk was never over 2%, though servers wrote 100 to 230 MB a second.

| Phase | Limit | Half | 90% | Last | Workers | Servers | What the jobs waited for, and why the last were last |
|---|---|---|---|---|---|---|---|
| Import of the fleet | 16 | 170 | 170 | 170 | 2, 3, 3, 92 | 15, 11, 11, 62 | Seven uploads, one after another, each applied by one thread of the control group |
| Import of history | 6 | 208 | 234 | 252 | 5, 7, 9, 79 | 13, 15, 12, 59 | The simulators, which made the histories while they connected six million devices |
| Protection planned | 5.5 | 30 | 37 | 45 | 49, 21, 5, 24 | 41, 26, 4, 28 | Nothing begins for 20 s, in which a new protector listens. Then 84% for a processor. The last worker was 1.7 times as slow |
| Offer | 5.5 | 26 | 55 | 63 | 41, 11, 12, 36 | 27, 17, 7, 48 | 88% for a processor. **Six workers ended after 18 to 33 s. The other two had 3 of their 8 cores stolen, and took 54 and 63** |
| Booking | 5.7 | 27 | 55 | 64 | 36, 11, 11, 42 | 30, 17, 6, 46 | The offers. A commit took 0.35 s, and the slowest 1% took 3 |
| **The answer** | **5.7** | | | **64** | | | The same two workers |
| First plans sent | 6.5 | 65 | 66 | 67 | 44, 16, 12, 28 | 25, 20, 18, 36 | The decision |
| Nine in ten answered | 19 | 78 | 84 | 88 | 26, 19, 15, 40 | 44, 24, 9, 23 | Homes' links. Gateways' machines were 24% idle |
| Joiners | 20 | 72 | 79 | 85 | 23, 21, 17, 39 | 58, 23, 6, 13 | Only 21 shards had any, since protected devices could not join |
| Second round | 41 | 136 | 166 | 195 | 44, 17, 11, 28 | 43, 21, 4, 30 | 84% for a processor, behind 1,880 core-seconds of planning. The slowest worker again |
| Site lost: 48 shards copied | 2.5 | 6.5 | 20 | 20 | 54, 18, 14, 14 | 36, 30, 3, 30 | 2 s to find the workers dead, and 4 the servers. Then 1.5 s for each copy |
| Their owners started | 4 | 10 | 28 | 43 | 51, 17, 12, 19 | 37, 30, 3, 30 | **Two takeovers at a time, beside seven planners that worked on expectations.** Three workers were done after 13 s, and the slowest had been given ten shards too |
| Cut: the first balance | 1 | 11 | 25 | 43 | 59, 13, 16, 12 | 35, 20, 2, 41 | Every section saves its models as a cut begins. One worker stood still for 2.7 s, and lost its 26 shards |
| The cut's report | 0.3 | 1.8 | 3.9 | 8.1 | 64, 14, 12, 10 | 53, 19, 5, 22 | It came as every shard measured its minute |

| Single requests, as owners saw them, s | Typical | Slowest 1% |
|---|---|---|
| A booking's commit | 0.15 | 2.4 |
| A shard's part of the live feed | 0.001 | 1.7 |
| Its alarms | 0.2 | 4.4 |
| Its balance against the promise | 0.001 | 8.1 |

| The most, GiB | Live heap | Whole machine |
|---|---|---|
| A server | 14.7 | 25.2 |
| A worker | 10.0 | 19.3 |

### How the limits are counted

| Limit | From |
|---|---|
| Offer, protection | One pass of the planner, described and fitted, which was measured at 170 µs for an all-electric home. That is 340 core-seconds, on the workers' 64 cores. A booking adds five round trips between sites |
| Plans sent | A write and a read for each device, 17 µs, on the gateways' 128 cores |
| Answered; joiners | The scenario's links, whose round trip is 12.9 s at the 90th percentile |
| Second round | It waits 30 s for answers by design, and then needs one pass |
| Takeover | 2 s of silence; 2,260,000 devices at 24 µs on the 40 cores that are left; 1 GB of copies |
| Imports | 8,100,000 rows at about 2 µs on one thread, which is an estimate; 370 core-seconds of learning, which is measured |
| Balance, report | One look at each device, 6 µs, on 40 cores; a report that has been drafted needs only its sums |

### What it showed

1. **The tail is half of the call.** Shared by what each worker could do, the same work would have taken 28 s. The sound workers' cost, on all 64 cores, comes to 21 s. Stolen time stayed on a machine for minutes, so the past predicts it.
2. **The rest is computing.** An offer simulated each device four times, and cost 650 µs a home on a sound machine.
3. **Shards kept moving.** A worker that stood still for 2 s lost all its shards, was given as many back ten seconds later, and stood still again: 130 takeovers in four minutes. With four workers left, servers took shards as though five of them were up.
4. **An empty server led groups before it could serve them.** It counted as caught up 24 s before it had read the control state, and the leases of those groups ran out.
5. **Every device's former plan stayed in memory,** behind the first element of a list that had been resliced.
6. Servers were never the limit of the call, but used 3 to 6 cores throughout. A quarter of that was compaction.

## The second run

**Question.** With those mended, and the planner's own gains: where does the time go now, and is the cut delivered and reported through half an hour with the site lost?

## The third run

**Question.** The second run's call showed three more faults, which are mended below. Are they gone? And what do a preview, an emergency cut and a call with a worker killed take at this size?
