# Failovers beside a call

**Problem.** With six million devices, a lost site's shards had owners after 17 to 39 s. The limit is about 4 s, and the target 10.
A run at 806cb21f, in which a worker was killed in a call and a site was later cut off, showed each step:

| Step, seconds | A worker killed: 17 shards | A site cut off: about 50 | Why |
|---|---|---|---|
| The copy arrives | 1.0 to 4.1 | 1.4 to 7.6 | A copy has about 40 MB. All between two nodes shared HTTP/2's window of 4 MB |
| It is decoded | 0.5 to 3.1 | 0.2 to 4.3 | It needs 0.4 core-seconds. Other shards' turns had the processors |
| The owner starts | 0.6 to 11.3 | 0.6 to 9.2 | It needs 1.6 core-seconds, of which 0.9 reads the saved models' patches. The same |
| The most that one worker was given | 7 | 11 | The one with 7 was the last, by 7 s |

In the half minute of the cut, one worker spent 22 core-seconds on takeovers, 50 on other shards' planning under their locks, and 25 on views.

## What was changed

| Change | Its own gain |
|---|---|
| Each copy has a connection of its own | Four copies over a simulated round trip of 40 ms took 0.43, 0.48 and 0.39 s, from 2.15, 2.07 and 2.18. That link has no slow start, which would add about 0.3 s. Check-ins no longer queue behind a copy |
| A copy is encoded into one buffer | Growing it had cost a server 1.7 core-seconds, beside 4.1 for making the copies. Not timed again |
| Views keep to one processor during a takeover | They could keep half. Not timed alone. The status and reports are slower for those seconds |
| A worker takes over at most a quarter more than its share | Of 57 shards among five workers, an empty one gets 12 to 15. It had got 25. Each of the rest may cost a second takeover later, when the load is evened out |
| A new leader confirms leases before it has applied its backlog | In the seeded simulation a backlog of 10 s cost a worker its shard, and now does not |

    go test ./internal/cluster/replica/peer -run - -bench Copies -benchtime 2x

## A new leader that is behind

A worker drops a shard after 5 s with no leader's word, and a leader gave none until it had applied every earlier entry.

| Option | Finding |
|---|---|
| Confirm whatever the state says | Unsafe. The backlog may hold the lease's end, and the former holder would go on claiming devices. `TestANewLeaderConfirmsNoLeaseThatItsBacklogEnds` fails with this |
| The worker keeps its owner, and only lets the devices go | Safe, but the owner would hear nothing for many seconds, and might take its devices for silent |
| **Confirm once every entry that could change a lease is applied** | Chosen. Such entries can be told by their headings, and a leader has them all in its log. It says just what it would say later, and no message changes |

A restarted worker still forgets its strength. I did not have servers remember it: it would lapse at a time that they could not keep out of a cut, and the share above bounds the harm.

## What stands in the way

- **These were not timed together at full size for this page.** With 30,000 homes in three sites, a site that was killed 0.3 s into a call had its shards owned again 1.1 and 1.5 s after the call, which was decided after 1.6 and 2.1. So fixed waits are small, and the rest is computing.
- At 600,000 homes on a busy machine, a call with a server killed took 14 s at 806cb21f. Its shards had owners after 3.3. Its offers took 372 s of threads' work, against 135 with no fault, and owners held their locks for 126 s over reports and a cancel's waves.
- Other shards' turns still share the processors evenly with a takeover. Holding them back would delay exclusions and emergency cuts.
- A takeover costs 2 core-seconds for 47,000 devices, so ten on one worker need 2.5 s of all its cores. Shorter chains of saved models would take nearly half off that, and cost more log.
- In a new cluster's first minute, the saved models have hardly any reports, and [a new owner offers almost nothing](bugs/first_reports_are_lost_with_their_owner.md). A site that was lost 25 and 60 s into a run left a call 0.42 and 0.44 kW a home, and 0.37 at 806cb21f. Lost after 80 s it left 0.74, and with no fault the call got 0.72. I took this for the price of a quicker answer at first.
