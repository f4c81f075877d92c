# A format level

Two upgrades in a row stopped every server, and the second added 19,000 lines of [frozen rules](freezing-a-format.md). Both had one cause: applying an entry runs policy, so any change of policy changed what old logs meant, and no two releases could share a log.

Now a released entry never changes meaning, and a cluster has a level that an administrator raises. [The docs](../docs/messages.md#formats) give the rules. This entry says why they are those.

## Who makes sure that nothing new is logged too early

Release 982751f3 skips fields that it does not know, without a word. One proposer that forgets to ask the level would split the replicas.

| Option | Verdict |
|---|---|
| Every proposer asks | Nothing notices the one that forgets. |
| The encoder refuses any new field | A fix that always sets a field would make every call fail during an upgrade. |
| The encoder drops any new field | Right for a fix, since zero means the old rule. Wrong for a request: "all that is available" would become a call with no ask. |
| **Each field says which** | `since5` is dropped, and `needs5` refuses the command. `wiregen` fails on a new field with neither. |

`wiregen` knows the released messages from a list. Names alone would lose a type that is renamed or moved. So it also walks by field number from every message that it still finds by name.

The encoder cannot see a new value in an old field. The first was a new reason for a limit, which the old rule puts into other words. Its proposer asks the level, and [the comparison](the-release-as-oracle.md) flagged it.

## Where the level lives

It is the stamp that entries and snapshots already began with. A group's level is the highest stamp in its log, so it needs no field, and a snapshot at level 4 has the release's bytes.
A separate entry that sets a field was the first idea. But if that entry is refused, say for a token that has just been revoked, the old release still cannot read past it, and the level would claim that it can.

Shards learn the level from the updates that the control group sends anyway. An order with a new field therefore brings its own level, and there is no race between two messages. The coordinator already finishes updates through any crash.

## What does not follow the level

The plan was for greetings, frames, saved models and the disk to switch with it. Only the disk and backups do, so that an old binary refuses them by name. Before that it called such a backup damaged.

- A greeting names the oldest level that a server can work at. One that followed the level would lock out a server that was down as it rose.
- Messages between nodes are written whole. An old reader's skipping is the same as leaving out, and nodes must tell their builds before the level can rise.
- Saved models are bytes to a replica, so new fields in them split nothing. Leaving them out would only make two new servers lose what they have learned.

That last reasoning was too quick for settlement. A final row is worked out from its saved account as it is read, and new fields in the account changed the rows of moved homes. An old server would have given other figures, and saved them for good.
So at level 4 an account is concluded in the released fields alone. Reading the new fields found this; the upgrade tests, whose homes are plain, had passed.

A restored cluster keeps its backup's level. A disaster in mid-upgrade should not also take away the way back.

## Checks

`TestARunningClusterIsUpgradedOneNodeAtATime` makes nine restarts in mid-event, and took 86 to 116 s on a busy machine.

A separate load of six operators ran for three minutes on three servers, each of which drew its release at every restart. It had 36 faults and 2,444 confirmed changes, and its checker found no rule broken.
A second run, on later code, had 41 faults and 3,572 changes, and lost none. The checker noticed two differences between the releases: a server lists the record by its own release's rules, and a home that has overridden no longer counts as outstanding.

The live simulator ran 800 homes at 60 times real speed, with seven restarts during two events. No run broke a promise or overloaded a transformer. The first event was called before any restart:

| Servers | Its worst quarter-hour, % of admitted |
|---|---|
| 982751f3 throughout | 94, 82, 84 |
| Upgraded, two rolled back, upgraded again, level raised | 78, 88, 79 |
| The new release throughout | 106, 104 |

So an event that the old release has planned does about as badly through an upgrade as through as many restarts, or a little worse. Three runs cannot tell which.
