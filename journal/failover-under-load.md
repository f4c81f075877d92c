# Where a failover's time goes, and three regressions

At 4558ad1 a shard of the 600,000-home fleet was without an owner for 1.0 to 1.5 s after a kill, and once for 3.4 s in the double surge. We suspected that followers had too much to catch up.
Returning devices also took five times as long as in the first release, and ten times as much telemetry was shed.

A patched build printed the time of each stage, and of every owner's turn, checkpoint, write or stall that was slow. Full-size runs were on an idle 32-core machine.
Small ones had 126,000 homes in 7 shards, with servers and gateways on 4 cores of 7, beside other work. Every figure is one run.

## What it came to

| 600,000 homes | `speed.yaml`, 4558ad1 | 4b636ca | `double-surge.yaml`, 4558ad1 | 4b636ca |
|---|---|---|---|---|
| No owner after a kill, s | 0.69 | 0.72 | 2.73 | 1.06 |
| The slowest of five planned moves, s | 0.281 | 0.036 | 0.077 | 0.032 |
| Link back to current plan, p99, s | 2.76 | 1.60 | 12.5 | 6.96 |
| Armed for the missed event, p99, s | 31.7 | 34.1 | 42.6 | 40.7 |
| Telemetry shed | 57,827 | 0 | Not read | 0 |
| Call to armed, p99; with a kill, s | 4.17; 4.47 | 2.22; 4.30 | 1.96; 4.34 | 2.17; 4.18 |
| A killed server voting again, s | 10.7 | 11.8 | 9.5 | 12.5 |

Both runs of `speed.yaml` had a busy host, and the first more so. The later commit also has a cheaper gateway, so the quicker return of devices is not all due to what follows.
Every run was stopped early. The first double surge ended while a server was still returning, so its counters could not be read and the benchmark failed it.

## A kill

| Seconds from the signal until the last of its shards, at 4558ad1 | At the call | At the call | In the double surge |
|---|---|---|---|
| Its leader is given up | 0.46 | 0.48 | 0.53 |
| A survivor stands | 0.61 | 0.63 | 0.68 |
| Half of them lead, with every entry applied | 0.63 | 0.64 | 0.82 |
| An owner answers | 0.69 | about 1 | 2.73 |
| The longest that building one owner took | 0.27 | 0.43 | 1.88 |
| The dead server's connections break | 1.03 | 0.97 | 3.92 |

**Catching up was not the trouble:** it took under 80 ms.

**A kill is not noticed at once.** The kernel frees a process's memory before it closes its sockets, which for 3 to 5 GB took 1 to 4 s. So every failover of a large server is by silence, and half a second is the floor.
[The first measurements](elections.md) were of servers in one process, and could not show that. We kept the half second: the patience is three times the longest recent silence anyway, and heartbeats are 0.1 s apart.

**Building the owner was.** It took 60 ms of processor time, a third of it page faults. With every core taken by handshakes, one build in the small copy spent 618 ms waiting for a core and about 400 more blocked.
Of its 47 MB, 36 were one slice of device models growing by steps. Sized once, the build takes 25 ms and 18 MB, and in the same small surge it took 79 to 98 ms, against 302 to 1,121.

Three smaller changes:

- **The dead leader still had a place in the line.** A group gives up by its own last heartbeat, while the server counts as reachable until its last word in any group is as old.
  So most groups waited 150 ms for its turn, its groups spread unevenly, and four were moved again in the middle of delivery. It is now left out, and nothing is evened out during a call.
- **A pre-vote that comes early is kept.** Survivors with different patience ignored the first request, and it was repeated 150 to 450 ms later. They now answer it when they give up, so nobody need wait a tick for the others either.
  In `BenchmarkFailover` the median fell from 103 to 22 ms after a kill, and from 523 to 485 after silence.
- **The first in line catches up after two missed heartbeats,** so that this overlaps the wait. It was not measured alone.

| Also considered | Outcome |
|---|---|
| Decode by offset, so that no pointer is written for each field | Built. Taking over took 19.6 and 20.4 ms, against 21.0 and a disturbed 43.6. Dropped. |
| Build the owner during the silence, or keep one ready | Not built. It would save under 0.1 s now, and owners would have to follow a log that they do not lead. |
| Raise the servers' priority over gateways | Not built. It needs a privilege, and only helps where they share a machine. |

## Returning devices

The suspect was again the followers' catching up. The slow turns told another story: 157 of over 150 ms, the longest 2.0 s, came 40 to 50 s after the call, and 16 in the 35 s before.

A call left every section with the same timer. So the whole fleet took its second round of planning in one instant, and was sent its second plans, on top of a surge that already used 25 of 32 cores.
The first release did the same, but 50 s after the call, when this scenario's surge had just ended. Bringing the round forward by 10 s had moved it inside. That is from reading the two, and the first release was not traced.

A large shard's sections now take that round between 30 and 50 s after the call, by a hash of the feeder. Shards of under 1,000 devices keep their timing.
Allowing each server one round at a time was not built: turns stretch tenfold on a full machine, so by the trace the double surge's rounds would have taken over half a minute.

It is still four times the first release's figure. A turn that plans a section holds its whole shard, and in the surge that took up to 1.8 s. Planning outside the owner's lock would end that, but needs a copy of the ledgers.

## Shed telemetry

An owner's queue held 1,024 *batches*. In a surge each login sent off the few reports that its gateway held, so one slow turn filled it with a few hundred kilobytes at most. It now holds 8 MiB, however that is divided.

## Records and logins after a call

These two were the followers. One that had put off an import could not check the new devices' passwords. And since a home may have been in any shard, reading its record made one server catch up in all 32.

Entries that change enrolment are now never put off, and a second kind of barrier, `Skim`, waits only for those. A read skims every shard, which shows where the home has ever been, and catches up only there.
The seeded simulation checks skims as it does barriers.

| Also considered | Why not |
|---|---|
| Have the directory remember a home's former shards | It changes the control group's snapshot, which has no format gate. |
| Ask each owner | Owners are at their busiest then, and older servers would not know the question. |
| Catch up when a login fails | The device would still be turned away once. |

In the small copy, reads began 4 s after a call. The slowest took 0.39 and 0.73 s, against 1.00 and 0.86. **That still misses 0.1 s.** The first read in each later shard took 0.06 to 0.19 s, which is its catching up,
and the rest about 5 ms. Why the very first is slower still was not found. Only reading at the owner would meet the target.

## Arming was not improved

Of 2.0 to 2.2 s, the decision takes 0.72 to 0.87, and half of the shards have released within 20 ms of it. These profiles are of 96,000 homes at 4558ad1, on the same 4 and 7 cores.

| Phase | Cores in use | Where they go |
|---|---|---|
| Deciding, 0.46 s | The servers' 4 | Planning 55%, the owner's applying 10%, and the rest mostly sending, receiving and storing five copies |
| Delivering, 1.0 s | All 7 | Simulators 43%, gateway processes 17%, servers 38%. Over half of a server's is its own gateway, and mostly the kernel. Applying is 11% of it, owners' turns 4%, and the collector 3%. |

The planner's profile is flat, with no function above a tenth of it. Replicas, shards and owners together are about a tenth of the machine during delivery, so nothing in them can give the missing half second.
It would take fewer system calls for each plan, or more cores.

## Voting again

This got slower, for a reason that was not isolated. A trace of the small copy showed two things that grow with the fleet and run on one thread.

| | Before, s | After, s |
|---|---|---|
| Reading the groups from disk, now side by side | 0.49, 0.58 | 0.24, 0.27 |
| The control state | 0.87, 0.96 | 0.67, 0.57 |
| From the start to ready | 1.58, 1.89 | 1.29, 1.12 |

Checkpoints are due by the size of the log, and the entry that carries out a staged import is tiny. So every restart imported the whole fleet again. A checkpoint now follows a large import.
The first figure after is with that checkpoint taken at once, when the outboxes hold a second copy of the fleet; the second is with it taken once they are empty.
The benchmark's own figure stayed at 1.7 s, probably because its client backs off while the port is shut, in steps that grow to a second. Neither change was measured at full size.
