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

Nothing can tell a forcing that lost nothing from one that did. So each one doubts every device. Event ids skip a thousand. What a silent device then costs was a choice:

| Option | Why not, or why |
|---|---|
| Bar its transformer for 48 hours, as after a restore | Built first. With 5% of devices silent it barred two transformers in three, and an admitted event armed 0 of 38 homes. |
| End the doubt when the missing server returns with nothing more | A gate is forced because that server will not return. |
| Doubt only devices that the present disks know to be in an event | A lost event may have been called and planned wholly in the lost history. |
| **Charge it the most that any lost plan could give it, which is its rated power in every minute** | Chosen. The ledger already did so for withdrawals. |

In the owner's tests, 20 homes behind a tight 70 kW offer 13.7 kW with one silent device, and 12.8 if it is also in doubt. With three they offer 13.1, and 0.5 in doubt. A restore still bars the transformer, as its runbook has always said.

A transformer that only a shard knows stays in that shard, with no homes, until it is imported again. The control group keeps each release for six hours, to repeat it to a shard that has lost it.
