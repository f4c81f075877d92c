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

## What was changed

| Change | Its own gain |
|---|---|
| Workers get devices by their cores, less stolen time | In the second run a worker with half its time stolen had 6 shards, and ended with the others at 24 s. With 16 it would have taken about 64, by proportion |
| And less by what their planning has cost, against the median | The second run's last worker was twice as slow with nothing stolen. In the third such a worker had 9 shards, where stolen time alone would have given it 13, and ended at 31 s |
| Both are judged over a longer past | Not run at size. Replayed on the traces, moves fell from 173 to 62 and from 107 to 22. The slowest worker's share was 6% more and 4% less |
| Takeovers go ahead of planning, on every core | 90% of a lost site's shards had owners after 15 s, from 28, and the last after 17, from 43 |
| A worker with many devices may stand still for 4 s | No lease was lost as the cut began, where 26 had been |
| Servers count only while they are up, and only once they have read the control state | Not timed alone |
| An acknowledged plan lets go of the one before | Plans in a server's heap: 2.0 GB, from 3.2 |
| A shard's copy may be over 256 MB | It could not go to a worker at all |
| A worker that hands a shard back has not failed | About 40 shards fell to overloaded servers in the second run, and none in the third |
| Probes that a partition swallowed are not a lossy spell | Shards can be moved just after a partition. That was refused with 409 |

Tried and dropped:

- **Collecting garbage sooner** kept a server 2.4 to 4 GiB smaller, and cost it a core just when it had none to spare. The second run has this; the third does not.
- **Followers putting off a call's entries until its decision** helps where servers plan. Where workers do, servers are idle until then, and the backlog came on top of the plans' answers: in the second run leases went unconfirmed for 5 s. It now applies only to shards on servers.
- **Moving shards during a call,** to end the tail. A new owner has no fresh reports, so it would offer less.
- **A probe of a machine's speed** did not predict which worker would be slow. Only its planning does.
- **Keeping plans through a takeover** needed no change. A new owner already keeps those that it cannot much better. It sends 1.2 plans a device two minutes after a call, and 0.45 later.

## The second run

**Question.** With the first of those, and the planner's own gains: where does the time go now, and is the cut delivered and reported through half an hour with the site lost?

At d6dd1b15, on the same sizes of machine. The site was killed three minutes after the call and stayed lost. The cut began seven minutes later, and ran for 31.

| Phase | Limit | Half | 90% | Last | Workers | Servers | What the jobs waited for, and why the last were last |
|---|---|---|---|---|---|---|---|
| Import of the fleet | 16 | 196 | 196 | 196 | 2, 4, 6, 88 | 15, 8, 7, 69 | As before |
| Import of history | 6 | 233 | 248 | 266 | 6, 7, 10, 77 | 13, 14, 10, 63 | As before |
| Protection planned | 5.5 | 40 | 46 | 47 | 44, 21, 20, 15 | 39, 21, 12, 26 | 20 s of listening, then 84% for a processor. A fifth of the workers' time was stolen |
| Offer | 5.5 | 24 | 30 | 43 | 60, 12, 12, 16 | 20, 15, 16, 47 | 87% for a processor. **One worker was twice as slow, with nothing stolen.** Shared perfectly it would have taken 27 |
| Booking | 5.7 | 25 | 39 | 45 | 45, 10, 13, 32 | 18, 13, 13, 55 | The offers |
| **The answer** | **5.7** | | | **53** | | | Decided at 46. A caller then waits until every shard has the order |
| First plans sent | 6.5 | 47 | 48 | 49 | 39, 19, 10, 31 | 26, 13, 9, 51 | The decision |
| Nine in ten answered | 19 | 63 | 68 | 82 | 53, 22, 14, 11 | 41, 17, 13, 29 | Homes' links |
| Joiners | 20 | 70 | 81 | 96 | 49, 20, 14, 18 | 49, 17, 13, 20 | 55% for a processor; the slow worker. Now 127 shards have some |
| Second round | 41 | 104 | 133 | 216 | 47, 18, 13, 23 | 56, 15, 9, 19 | 72% for a processor, behind 1,580 core-seconds. The last shard had fallen to a server |
| Site lost: 46 shards copied | 2.5 | 6.7 | 10 | 13 | 43, 17, 11, 29 | 51, 27, 4, 17 | Finding the dead, then 67% for the copies |
| Their owners started | 4 | 7.8 | 15 | 17 | 36, 16, 9, 39 | 51, 25, 6, 17 | The copies. Gateways' machines had 1% idle, from 2,400,000 devices logging in again |
| Cut: the first balance | 1 | 24 | 25 | 27 | 82, 11, 4, 4 | 50, 17, 5, 26 | The slowest was not asked until 23 s |
| A report in the cut | 0.3 | 1.2 | 2.9 | 6.1 | 50, 12, 21, 16 | 29, 16, 6, 47 | The slow worker. An earlier one took 9.3 |

| Single requests, as owners saw them, s | Typical | Slowest 1% |
|---|---|---|
| A booking's commit | 0.15 | 3.5 |
| A shard's part of the live feed, in the cut | 1.2 | 3, at which it is given up |
| Its alarms | 0.5 | 7.9 |
| Its balance against the promise | 0.5 | 7.7 |

| The cut, through 31 minutes with the site lost | |
|---|---|
| Admitted; the true firm reduction; the true mean, kW a home | 2.26; 2.46; 2.54 |
| `delivered` | 109% of what was admitted |
| `reported` | 2.36, which is 7% low. The worst error was 0.20 kW a home, or 0.79 of what is allowed |
| Added overload | None, of 99,500 transformers |
| The oldest report | 98 s |
| Shards that changed owner | 2, in the last 30 minutes |
| Armed by the start; violations | 99.8%; none, both in a sample |

Those two guards are not formally run on a cut that has not ended, so these are their figures so far.
**Only 28 of the 400 parts read the record,** which is 420,723 devices. In the first run all 400 had not finished reading after eight minutes, so the rest were built to skip it. Arming, and the promises that need the record, come from those 28.
Merged with the rest they show as broken, since every unread plan counts as unrecorded. Loads, comfort and the report come from all 400.

In the cut the five workers were a third idle, but views may take only half of a node's cores, and the live feed's drafts kept those busy. So `status`, which waits 2 s, lacked its load figures.

## The third run

**Question.** Are the second run's faults gone? And what do a preview, an emergency cut and a call with a worker killed take at this size?

At 5e377bc9 with all but the third of the changes above, on fresh machines, which planned a quarter more slowly. It lasted eleven minutes. 48 of the 400 parts were judged, and had no violation.

| Drill | Seconds | Why |
|---|---|---|
| A call: offers at half, 90% and last | 32, 40, 43 | 1,990 core-seconds. Workers had 9 to 22 shards, and ended after 24 to 43 s. Shared perfectly it would have taken 35 |
| Decided; answered | 44; **79** | A caller waits until every shard has the order. One server stood still for 2 s as it applied that to all 128, and its groups' commits then took up to 26 s |
| Armed, p99 | 86 | Of the plans sent in the 150 s before the cancel |
| `preview --estimate` | 17 | 390 core-seconds. It said 2.24 kW a home with one shard missing, and the call was admitted 2.25 |
| Another, overtaken by the call and its cancel | Given up after 330 | Previews wait behind all else, and begin again when their shard moves |
| A call 3.5 minutes after cancelling the first | **Refused** | [The cancel still had every processor](bugs/call_after_large_cancel_is_refused.md) |
| A worker killed in that call, until its 8 shards had owners | 8 | |
| An emergency cut beside it | 7.4 | |
| A site lost beside it, until its shards had owners | 12 for 32 of them; 39 for 25 | **The worker that had just restarted was empty, so it was given 25.** It had forgotten that its machine was slow |

No lease lapsed for want of a leader's word. Shards moved about 15 times a minute while workers were busy, which is why strength is now judged over a longer past.

## Against the targets

| Seconds, unless named | Before workers | Target | Now | What binds |
|---|---|---|---|---|
| Call to answer | 81 | 20 | 53 and 79, missed | An offer costs 1,600 to 2,000 core-seconds of these machines' time, which is 25 to 31 s on 64 cores and five times the limit |
| First plans armed, p99 | | 25 | 60 and 84, missed | The answer |
| All armed, p99 | 557 | 110 | 94, met, in the sample | Joiners, which are 3% |
| First plans armed with a worker killed | | 35 | Not measured | That call was refused |
| A preview within 3% | | 1 | 17, missed | It would have to cost 64 core-seconds, and costs 390 |
| An emergency cut beside a call | | 3 | 7.4, missed | Not traced. Its worker was full of a cancel's waves |
| A site lost, until every shard has an owner | 20, at half the size | 10 | 17 and 39, missed | 2 to 4 s of silence, then copies from three busy servers |
| The most memory on a machine, GiB | 27 | 16 | 26.5 on a server and 19.4 on a worker, missed | A server's live heap is 13 after a call, and the collector doubles it |

## What stands in the way

1. **The offer's computing.** Workers are 16% idle in it, so no placement gives more than a third. Only a cheaper offer or more workers reach 20 s.
2. **A cancel's waves,** which are the one overload that changed an answer.
3. **Servers apply everything.** For 20 s after a decision they are the limit, however many workers there are. They write 110 to 230 MB a second for 2 to 15 that come in, and compaction takes about a core. Keeping large values out of the tree was not tried.
4. **Memory.** At rest a server has 7.4 GB live: 2.9 of devices, 1.4 of the control state and 0.9 of accounts. A device takes 472 bytes, of which 250 or more are rarely used. Histories are still in their devices' rows.
5. **A worker that restarts** should remember its strength, or take no more than its share of a lost site's shards at first.
6. A new leader that is over 5 s behind in applying still lets its shards' leases lapse.

256 shards were not tried. With 128, a shard is 6% of a worker's load, which is less than the error in its strength.
