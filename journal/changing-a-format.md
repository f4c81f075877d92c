# Changing a format under a running cluster

This is how format 1 became format 2. Format 3 came by [another way](converting-released-data.md), and the code described here last ran in 1bad0f5.

The first release promised that a new rule takes effect only when every server can apply it. Reading the code, half of that was there: servers told each other their formats, an alarm showed a difference,
and a server stopped at an entry of a later format. Nothing decided when to start writing one. Raising the constant would have stopped every old server at the first entry, and made the new one refuse its own snapshots.

The need came with [factory resets](notes-after-a-reset.md), which take three more numbers for each device.

| Option | Why not |
|---|---|
| An operator's command that finishes the upgrade | A step to forget, and until then overrides are still lost |
| A control command, sent on to each shard | Two new kinds of change and a stored field in control, to carry one number |
| Optional fields at the end of a value | Old servers refuse trailing bytes, and the fields are in the middle of a snapshot |

Every entry already begins with its format, so the entry itself is the switch. The owner writes the newest format that every member has named, and the first such entry that applies raises the shard's.
Two details mattered. The members must all have answered in one round: with remembered answers, a server that is down to be taken back to the old program would still count as new.
And a home can move between shards that are in different formats, so its handover names its own.

The cost is that nobody can go back once the last server is upgraded, without a backup from before.

## Guards

The layouts have no tags, and one method both writes and reads. So a round trip passes even when two fields have changed places, and only bytes from the released commit can tell.
A filler gives every field of every message, command and snapshot a different value. The released commit wrote those samples, with the fields that it read back; the tests demand the same fields, and the same bytes when written again.
Learned models and settlement totals are opaque there, and are covered by the stored data directories.

`TestRollingUpgradeDuringAnEvent` runs the released program. It upgrades one server, takes it back, upgrades two, has a released server join from the new ones' snapshots, and finishes with the gateway.
Between steps every server extends the event, and devices override. It takes 7 s. With the owner made to write format 2 at once, it had not finished after 25 s. It has 60 devices, so it says nothing about a full fleet.
