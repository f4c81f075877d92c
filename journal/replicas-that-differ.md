# Replicas that differ

Nothing compared replicas outside the simulation. A flipped bit, or a rule that reads more than the log, would have gone into a checkpoint and stayed. With two releases applying one log, that became likelier.

## At which entry

| Option | Verdict |
|---|---|
| At checkpoints, which encode the state anyway | Free, but each server takes them at other entries, and an idle one takes none. |
| Every so many entries | The cost then follows traffic, and peaks in a call. |
| A new kind of entry | The old release stops on it, so there would be no check during an upgrade. |
| **An empty entry that begins no term** | Every release passes over it. The leader chooses the moment, and avoids calls. |

An old server gives no digest. Its checkpoints are compared once it has been upgraded.
A restart takes no digests of the entries that it replays. An idle control group can hold weeks of them, at 0.1 s each.

## Cost

Three runs each, on a busy machine, with `BenchmarkDigest` in `owner` and `BenchmarkLargeControlState` in `migrate`:

| State | Size | One digest |
|---|---|---|
| A shard of 20,000 homes in mid-event | 10 MB | 23 to 25 ms |
| The control state of 600,000 homes | 57 MiB | 66 to 107 ms |

Thirty such shards and the control state come to 370 MB and 0.8 s, every 150 s. That is 0.5% of one core on each server, and the wait grows with the size, so that the share stays under 1%.
Those shards' models are half an hour old. Older ones are larger, but are only copied. The rows are not compared: they grow without bound, and follow from the same state and entries.

## Reloading

Raft's own snapshot replaces the log, and a follower refuses one that it has passed. Wiping the group would forget entries that it has acknowledged.
So the server asks one of the majority for an image, makes that its checkpoint, and applies its own log again from there. Meanwhile its gate is shut, which already meant "leads nothing and confirms no read".

The seeded simulation spoils one server's state every two seconds amid its other faults. It found two mistakes:

- With audits due every second, one group always came first and starved the next. The one that has waited longest now goes.
- In 5 of 3,000 seeds the cluster hung. The wrong server had the only log that could win an election. It would take no image beyond what it knew to be committed, and the others, gated for want of a leader, would send none. Now an image is taken as word of a commit, and gated servers send too. All 3,000 then passed.

Until the next audit, a wrong leader can still answer, send plans, and give its state to a new server.

## The first real difference

A walk through the command line failed once in CI with "server1 has not caught up", and then passed 30 times. I first suspected a stale beacon, but those come every 200 ms, and the server had been ready for seconds. Only an audit shuts a gate that has opened.
With an audit at every tick, and each differing state written to a file, the walk failed about one time in three. The leader's state was 16 bytes longer.

A refused import is remembered under its request id, with its faulty rows. The first answer was the very value that the state kept, and the API wrote the file's line numbers into it. A repeat's answer was already a copy.
Now answers are copied on their way into the state and out of it. The audit had healed this every time, which is why no test showed it. So a live run now fails the guard `replicas_agree`, and a test on real servers fails, if any server has strayed.
