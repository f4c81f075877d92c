# Going back in history

A restore, a salvage and a forced gate can each lose changes, and the last two can lose different ones in each group. All three now end in the same steps.

1. The control group starts a generation. Plan versions, passwords, invitations and indexes all carry it.
2. Each shard is overruled before it has an owner. It doubts every device, takes the control group's revision of each event, cancels those that the control group lacks, and lets go of homes that belong elsewhere.
3. The control group sends everything again, unless the groups are known to be of one moment. A shard refuses updates from the other side of its overruling.

## How a forced gate is noticed

| Option | Why not, or why |
|---|---|
| The request commits the generation | It may die, and its server may never lead. |
| The first command of a leapt term starts it as it is applied | That command was planned with the old versions. |
| Each leader sees the leap in its term, and commits the generation first | Chosen. It needs nothing but what Raft already stores. |

A forced term counts milliseconds, and the generation is read from it. A count would be used twice by two forcings of the same old disks. The first design kept the leap of two million terms, and a server that had been forced twice then deposed a majority that had been forced later.

## Who prevails

The control group does, even where a shard has more. An event that only a shard knows could be neither seen nor cancelled. Passwords are the exception: the higher number wins, wherever it is found, since a revocation must stand.

## What it costs

Nothing can tell a forcing that lost nothing from one that did. So each one doubts every device, and a transformer with a silent device takes no new cut for up to 48 hours. Event ids skip a thousand.

A transformer that only a shard knows stays in that shard, with no homes, until it is imported again. The control group keeps each release for six hours, to repeat it to a shard that has lost it.
