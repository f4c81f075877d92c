# From the call to the last acknowledgement

At f10456f, 600,000 homes were armed in 3.3 to 4.0 s against a target of 1.5, and in 6.1 to 8.4 s with a server killed at the call, against 5. Twice the homes took 15 s.

Whole-fleet figures here are from an idle 32-core machine, with servers and gateways on 20 cores. Profiles are of a quarter-size copy: 150,000 homes in 8 shards,
servers and gateways on 5 cores, simulators on those and 3 more, sampled with `perf` while other work used the rest of the machine. Times in core-seconds are from that copy.

[Later work](failover-under-load.md) shortened failovers, narrowed what a read has to catch up, and profiled the call again.

## The figure was wrong

Arming ends when the acknowledgement is committed. Live runs took the time in the record, which is when the owner proposed it. No entry can hold the time of its own commit.

| Way to learn it | Why not |
|---|---|
| An owner has one batch in flight, so the next batch's time bounds this one's commit | The last batch has no next, and in a small run that is most devices |
| Poll the event's count of armed devices | Gives no time for each device, so its link delay cannot be taken off; and it walks every ledger |
| A histogram of commit times in `/metrics` | Only bounds the worst batch, and a scrape surveys every transformer |
| **Each server lists when it applied each recent batch** | Built (d191080). The simulator asks all of them twice a second and keeps the earliest. A batch that nobody reports counts as never committed. |

The difference is small: 20 to 40 ms at the median and less in the tail. Figures from before d191080 are low by that much.

## Where the time went

| Core-seconds until armed, one run each | f10456f | d191080 |
|---|---|---|
| Planning | 2.0 | 2.0 |
| Applying entries | 4.2 | 0.9 |
| Pebble's flushes and compactions, and checkpoints | 2.6 | 0.0 |
| The servers' collector | 1.5 | 0.9 |
| Call to armed, s | 3.95 | 2.79 |

More than half of the servers' work in a call was work that nobody waited for. An entry is committed once it is stored, and a follower's state is only read behind a barrier.

**Followers now put off applying** for 10 s after a call or a change, and so do checkpoints and compactions. Every replica still makes every check, only later, and the owner makes them before any plan is sent.
We had rejected this because it leaves followers furthest behind when a failover costs most. That was a guess, and wrong: a shard's whole call takes one replica about 0.1 s to apply, and only the dead server's shards need it.
A shard was without an owner for 0.92 and 1.47 s with it, against 0.97 to 2.06 before. The rule is in the consensus core, so the seeded simulation mixes it with every other fault.

- The first version sized the wait by the fleet, at 8 µs a home. On a smaller machine it ended mid-delivery, and the catching up landed on the acknowledgements: 3.32 s.
  Waiting too long costs nothing, since the backlog is one call's either way. So it is a constant.
- A low priority for followers' threads would need no timer. It was not built: a starved thread holds up its whole process at each collection.
- Pebble has no switch for compactions, so the file system makes them wait when they create a file.
- **The price:** a home's record may be in any shard, so the first read of one within 20 s of a call makes a server catch up in all. That took 0.88 s, and 2.5 s at 1,200,000 homes, against 0.04 s later on.

Smaller things in the same seconds:

- A report that crossed a new plan on the wire was answered with a second copy, which brought a second acknowledgement. With reports every 10 s and a second in flight, that is a tenth of the fleet.
- Any look at status, alarms or metrics surveyed every transformer again if a ledger had changed: 0.4 core-seconds each time, under the owner's lock. For 5 s after a call the last survey serves.
- The answer to a call names about 13,000 transformers and was not compressed. JSON answers now are.

## What it came to

Each figure is one run. The machine is virtual and its host was at times busy, so the spread is wide. Later commits also have a cheaper gateway and planner.

| Homes | Commit | Decision, s | Armed p99, s | With a kill, s |
|---|---|---|---|---|
| 600,000 | Before, timed to the proposal | 1.3 to 1.6 | 3.3 to 4.0 | 6.1 to 8.4 |
| | d191080 | 1.39 | 3.16 | 4.24 |
| | c9a7631 | | 2.36, 2.01, 1.68, 1.94 | |
| | 9bffe2e, logging its stages, on a busy host | 1.12 | 2.61 | |
| | d0c0b2b | 0.92 | 2.40 | 3.87 |
| 1,200,000 | Before | | 15.0 | |
| | 9bffe2e, logging its stages | 1.70 | 5.36 | |
| | d0c0b2b | 2.04 | 10.4 | |

**A healthy call still misses 1.5 s.** Both phases are bound by the processors. In the quarter-size copy on a quiet machine, deciding took 0.55 s, three fifths of it planning.
Delivery took 1.0 s and filled all 8 cores: two fifths in gateways, mostly the kernel's cost of one write and one read for each device, two fifths in the simulators, and the rest in owners, the log and the collector.
At full size, from the last offer to the median release took 22 ms. With five servers on one virtual disk, a sync sometimes took 0.4 s.

| Also considered | Outcome |
|---|---|
| Hold off the collector and Pebble's flushes too | Built. Both left the profile, 0.6 core-seconds of 11. Armed in 1.84, 1.55 and 1.81 s, against 1.55, 1.87 and 1.70 without, run in turn. It costs memory and can stall writes, so it was dropped. |
| Release each section as it is booked, when a call has no minimum | Not built. Overlap would save only the cores that idle while planning, about 0.2 s here. A raise could then no longer free the reservations, and a freeze could not refuse the call whole. |
| Smaller bookings | Not built. One is about 100 bytes a home. Writing and sending them is about a ninth of the first phase. |
| The owner applies its own booking without decoding it | Not built. By the profile it is about 4% of the first phase, and the owner would run other code than its followers. |

**At 1,200,000 homes** the decision takes twice as long, and delivery three to six times. We found nothing in the servers that grows faster than the fleet, but two things outside them do.
The fleet's ordinary reports, simulated on the same machine, take twice the cores and leave fewer for the burst. And a delivery that lasted over 4 s had every unanswered plan sent again, into the queue that was holding it up;
owners now wait while answers are pouring in (d5ebb5d). Neither was measured by itself. The slower run shed 4,320 urgent reports at some point, and why it was twice as slow is not known.

The faster run was stopped 5 s after a cancellation, which had not been answered by then, and the judge reported an acknowledged change as lost. It takes an unanswered change for one that was not made, which would explain that;
the finding's text was not kept. The longer run had no violation.

## With a kill

We had blamed the extra rounds of a call that falls short. In the quarter-size copy the second round took 1.2 s of 7.5. Nearly 4 s went on the dead server's own devices, which all shook hands again at once
and left the planner a tenth of a core. That copy overstates it, since a server there holds a twelfth of the devices and not a forty-second. At full size the decision came in 1.7 and 2.9 s and arming in 4.2 and 3.9,
so the rounds were left as they are. Planning only the sections that have room, or trying asks without booking them, would each save under half of one round.

The view of one home, which the benchmark uses to see that a shard has an owner, first waited up to 3 s for *every* shard's outbox. It now waits for its own.

## Voting again

A leader kept its log for two checkpoints, which is about two rounds of planning. A server that was away longer was sent each shard's state and its whole record, so its return grew with the cluster's age.
The gate needs only the log to be stored, not applied. A leader now keeps up to eight more checkpoints of log for a follower that is behind (200247d).
That keeps a short absence from depending on the record's size. It did not speed up the benchmark, whose record is minutes old: 9.7 s, against 8.4 to 11 before.
In the quarter-size copy it took 2.3 s, against 2.5 and 3.3: 0.8 s to open the store and load the groups on one thread, 1.0 s to receive the missing log while the checkpoints were restored, and 0.4 s to confirm the control state.
Applying that log took 5 core-seconds, most of them after it was voting. Loading the groups side by side is the next thing to try.

## Not found

Servers with 4 cores had stayed over 90% busy for minutes after an extension, on an early build. In the quarter-size copy an extension, with one server down, cost about 10 core-seconds at once, 10 in catching up, and 10 in one wave 30 s later,
and the servers were at rest within 40 s. Over the whole run, flushes and compactions cost about as much as applying. Much of what they rewrite is log entries and checkpoints that will soon be deleted; files of their own would avoid that, and need a new data format.
