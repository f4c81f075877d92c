# Leaving old levels

With format 6 published, every leader could run at levels 4, 5, 6 and 7. About 45 checks in owners, the coordinator and the API chose an old behaviour, and any redesign would have had to keep each. Few were tested together: seeded upgrades only ever began at level 4.

Now a cluster runs at level 6 or 7. Older entries are still applied by their own rules, since logs must replay. The price is one stop of all servers for whoever skips 5446114d.

## Who raises the level

| Option | Verdict |
|---|---|
| Each server rewrites its own disk | No server knows alone which of its entries are committed. That is why formats 1 and 2 needed [frozen rules](freezing-a-format.md). |
| An administrator runs `finish-upgrade` | Checking a token and taking a request is running at the old level. A step that must always be taken is better not asked for. |
| **Each group's leader, as its first entry** | One entry is atomic, so a crash needs no rule of its own. |

The level goes to 6, and not to 7. That is the least that lets the cluster run, and `finish-upgrade` still checks the gateways before the last step.

A shard cannot wait for the control group's update, as it does for later levels, because an owner is what logs an update. So a shard with homes logs one empty entry before it gets an owner. A new cluster's shards begin at level 4 too, since an empty log may be an old release's. They have no homes, and skip that entry: it would have moved the timing of every seeded run for nothing.

A backup is raised as it is read, before the restore is worked out. Restores had rules for level 5 of their own, and those are gone.

## A server that is started too early

Someone will follow the old manual, and restart one server at a time. If that server raised the level, the others would stop at its entry, and the cluster would lose its majority.

| Option | Verdict |
|---|---|
| Refuse the old servers' greeting | It names the oldest level that a server can work at. 982751f3, 046e874a and 5446114d all say 4, and the last must be let in. |
| Refuse by the disk's version | It cannot tell a stop of all servers from a restart of one. |
| Exit on meeting an old server | The service manager starts it again, with an election each time. And a second new server would take the old ones' majority away. |
| **Vote and replay, but lead and serve nothing** | The old servers carry on. `/readyz` fails with the reason, which also stops the manual's loop. |

"No old server answers" is not enough to raise the level. An old server whose answer was only late could be the one that commits the entry, and then stop. So a majority must say that it runs this version, and none that it does not. Asking all servers would have broken forcing the gate when one is lost in the upgrade.

A server of 5446114d could run at level 6, but it counts as old here too. Raising the level under it would take away its way back to 046e874a, which nobody had agreed to.

## Finding the checks

Those in `decide` and `operate` were all for running. In `state`, both kinds look alike. Coverage of the oracle's stored cases told them apart: ten checks were reached by no entry of any format, and each turned out to be in a preview, a restore or the proposing side.

## Wrong guesses

- Deleting level 4 was expected to close [the rows that add up high](bugs/moved_homes_provisional_rows_add_up_high.md). It does not: the figure is missing from what 982751f3 saved.
- A test of withdrawals after a restore at level 4 was expected to pass at level 6 unchanged. On its tight street, a removed device there keeps its turns to recover. It now gives the street room first.

## Old saves as bytes

`migrate` filled today's `forecast` and `settle` structs by reflection, so no field there could be renamed without a rule for formats 1 and 2. It now writes format 4's bytes itself, in about 300 lines. Tagged copies of the structs would have been as long, and `wiregen` would have added a reader that nothing uses.
On 5,000 random saves, both ways read back the same. The first try differed on one: a habit of all zeros must be no habit.
