# Confirmed checkpoints

**A checkpoint counts only once a later audit has found its replica to agree with a majority, and only checkpoints are sent to followers.**

## The problem

Audits compare replicas' digests, and a majority overrules the rest. That needs the replicas to be independent witnesses. A leader sent its live state to any follower that had lost its place, so a copy of damaged memory was counted as a second witness.
With three servers that is a majority. `TestSpoiled`, in which one server's memory is damaged every two seconds among all the other faults, failed 12 seeds of 60 once it stopped erasing the damage in transit.

## Options

| Option | Seeds that fail | Why |
|---|---|---|
| The leader audits before it sends, and waits up to three seconds | 8 of 60 | When the receiver is needed for a majority, no audit can commit |
| The same, and it sends nothing while replicas dispute | 13 of 60 | Two witnesses cannot settle a dispute, and the third waits for ever |
| Each disputant rebuilds from a confirmed checkpoint and its log | Not built | It stops the group while both rebuild, and repeats for ever if the cause is a bug. The third server settles the dispute anyway, once it is independent |
| Confirmed checkpoints, but a founder's empty one is replaced by the live state | At least 2 of 60 | Both that were traced lost their majority before the first audit |
| **Confirmed checkpoints, the empty one too** | **0 of 3,000** | |

## What made it small

- **An audit confirms every earlier checkpoint of that replica.** Damage stays in memory, or else is overwritten and no longer matters. So a checkpoint needs no digest of its own, and replicas need not take theirs at the same entry. The stored state is simply not named until then.
- **The rows need no checkpoint.** Applying the log again already has to write the same rows, for restarts. So an image is the old state with the present rows.
- **A new server is named as a learner in the image,** since Raft ignores a snapshot that lacks its receiver. I first expected to need a fresh checkpoint and audit in every group for each join.

## Costs

The log, and up to two more states on disk, are kept until the next audit. A leader with a checkpoint to confirm audits at once if the states are small, and otherwise after a quarter of the usual spacing. That is at most one more digest on each replica for each of the leader's checkpoints. It was not timed at full size.
A receiver replays the log since the checkpoint, as a restarted server does. The sender no longer encodes its live state, which held the shard's lock.

My wrong guess was that an audit within a second would be soon enough. A test that writes many checkpoints in less than that then kept its whole log, and sent no snapshot.

A second wrong guess was that a server of format 6, which cannot read an empty checkpoint, would never be sent one if each group took a real one at once. An outside test replaced such a server's disk in mid-upgrade, and it was sent one both times.
A server now says in its beacon that it can read one. Any other is sent the live state of such a group, as before.

## What is left

Rows are not compared, and a backup is of the live state. A dispute that outlasts 64 MiB of log saves an unconfirmed checkpoint, because the alternative is to run out of memory.
