# Leases and workers

## The problem

Five servers took every report, kept every model and made every plan, so more machines added no memory and little speed. A shard's owner was its Raft leader, and its epoch the term. So an owner could run nowhere else, and every missed heartbeat cost a takeover, whose load brought the next.

## The design

1. **The epoch is in the log.** An `Assign` names one run of a holder. The state lets in a numbered command only with that epoch and a higher number than the last. A command with no number is the leader's own, and is still fenced by its term.
2. **The host keeps an owner's proposals** until they or later ones are applied, and offers them to each new leader. Package `owner` changed by two lines.
3. **A shard's leader gives out its lease,** and passes requests on to the holder. So every caller still looks only for the leader.
4. **A worker is a `Host` whose `Replica` is its check-ins.** It gets a copy and then a feed of committed entries, for one lease. Anything that goes wrong ends the lease, and the next starts afresh.
5. **A worker has no opinion on the time.** It takes one server's whole finding, and servers collect its devices' statements.

## Options

Only the first row was measured. The rest were decided by reasoning, before building.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| When does a lease on a server end? | At once when its holder is dead or unfit, but after 5 s of silence while most servers are slow | A fixed expiry above the election's would slow every failover. One equal to it would move the owner at every election |
| Who places leases among servers? | The replicas' [rules for leaders](steady-under-overload.md). A lease goes along with a planned hand-over, and an election's winner hands the group back | A second set of rules for leases would have to learn all that again, and would add a hop to every booking of a small cluster |
| Who places them among workers? | Each shard's leader, by one pure function of every shard's lease | The control group's leader would be a second election to wait for |
| Do servers keep shards beside workers? | Only while there are fewer workers than servers | Giving workers everything puts the fleet on the first one added, or the last one left. Equal shares never take planners off the voters |
| Is a worker a Raft learner? | No | It would be in every group's configuration and the gate's reasoning, need a disk, and be sent the whole record |
| Does it get the control state? | No: a time zone, the revocations and the time | That state grows with the fleet, and holds the authority's key |
| Does it run a timekeeper of its own? | No | Its clock would count toward majorities that the manual promises of servers |
| What places a copy in the log? | A count of commands in the lease, kept in the state | A server that has loaded a snapshot does not know the index of its last command |
| What renews a lease? | Check-ins, which take no shard's lock | The feed waits behind a takeover, which at full size outlasts the lease |

**Epochs across histories.** An epoch is the greatest of the last plus one, the term, and the generation times 2²². Generations count seconds, and forced terms 4,096,000 a second, so each way of going back outranks the one before.

**Going back also needs time.** The epoch stops a worker from booking, but not from sending a plan that the new history has lost. So after a restore or a forced gate, a cluster that knows of workers gives no lease until its servers have run for the 5 seconds that a worker's lease lasts.

## Wrong guesses

- **A holder gave up its lease as soon as it saw no majority.** A server that wakes from a pause sees just that, until the others' beacons name it again. So the lease moved in exactly the case that it was built for. It now waits out the 5 seconds.
- **Check-ins went one after another.** On a network that loses one message in ten and holds some for seconds, one late call was taken for 2 s of silence. The first seed showed 12 moves in two minutes. Up to eight may now be open.
- **The check of a worker's copy counted the refused parts.** In one seed of 800, a spoiled copy refused one transformer of a booking and the servers the other. The counts matched, and the worker sent three plans that no ledger had. It now compares which parts were refused, and whose accounts changed.
- **A copy carried the rows of each chain of saved models.** After a leap in the time, a shelved save is the beginning of a later chain, so some rows came twice, and the worker started without its models. No seed failed: a takeover that took 2 s stood out in another seed's trace. The simulation now fails any worker that lacks its models.

## Measured

In the seeded simulation, with 1 ms links and syncs of up to 8 ms, from the fault until the shard has an owner:

| Fault | Level 6, ms | With leases, ms |
|---|---|---|
| The owner's server is killed | 51 | 61 |
| It loses power | 472 | 484 |
| It is paused | 468 | 486 |
| The owner's worker is killed | | 202 |
| That worker is paused | | 2,203 |
| A server fails, with the owners on workers | | No takeover |

The first three are means of five seeds, and the others one run. A lease costs a failover one commit. Starting the owner beside that commit would hide it, but two holders could then claim one epoch at the gateways.

**Twice the workers.** `speed-cold` at a scale of 0.08 has 48,000 homes in 19 shards. One server had six processors, and each worker one of its own, by `--worker-cpus`. The call asked for all that there was, with no preview. The runs took turns. Other work kept the 32 processors at a load of 55 to 150, and could use the pinned ones too, so trust the CPU times more.

| Workers | Call to answer, s | The busiest worker's CPU in it, s | All workers' CPU, s | The server's CPU, s |
|---|---|---|---|---|
| 1 | 4.18, 4.62, 5.42, 5.77, 5.28 | 3.82, 4.46, 4.85, 5.72, 5.25 | The same | 0.5 to 0.8 |
| 2 | 2.49, 3.28, 3.28, 2.67, 2.30 | 2.44, 2.70, 2.46, 2.51, 2.19 | 4.2 to 4.9 | 0.5 to 0.7 |
| 4 | 1.54, 2.67, 5.48, 1.64 | 1.17, 1.59, 1.64, 1.41 | 4.0 to 5.4 | 0.5 to 0.7 |

By medians, two workers answer 2.0 times as fast as one, and the busiest one's CPU time falls as much. From two to four those are 1.2 and 1.6, against an aim of 1.7. The total work does not grow. What binds is the spread, since 19 unequal shards leave the busiest of four workers with 29 to 33% of the work, and in the slow runs the other load. The runs from the fourth on had a later planner.

The first three of each admitted from 35.8 to 36.0 MW. One run with no workers admitted 35.2 MW. That looked like a difference until six small runs, on either build and with or without a move, admitted from 4,279 to 4,338 kW with no workers. Two with workers admitted 4,336 and 4,335.

**A site lost.** `lost-site` ran once with six workers, at a scale of 0.005 and twice real speed, and broke no promise. When the busiest site was cut off, its workers' shards had new owners after 2.1 s.

## Limits

- A worker learns of a lease at its next check-in, up to 200 ms later, and the old owner has stopped by then.
- Requests to a worker's owner pass through the shard's leader, imports of history too.
- A worker's copy is not audited by digest. Damage that changes no entry's outcome goes unseen until the lease ends.
- Every server still applies every entry, so servers' memory grows with the fleet.
