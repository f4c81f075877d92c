# Freezing a format

Some fifty fixes change what a log entry does, and a log of 83ba994 must still replay to the state that 83ba994 gave.

| Option | Why not, or what it costs |
|---|---|
| A branch on the entry's format in each changed rule | One that is forgotten fails silently, on one replica. Several rules are shared with the planner, which has no entry to ask. |
| A new kind of entry for each changed rule | The old rules stay in the live packages for ever. |
| Checkpoint before upgrading, and refuse old entries | A server that was killed has a tail of entries whose fate only the next election decides. |
| **A frozen copy of the state packages** | Chosen. It was 20,817 lines with its generated code, and is about 18,700 once cut to what replay and the older converter reach. |

Format 4 only adds fields and kinds, so today's code reads the frozen state's snapshot as it is, and nothing is converted.
A leader's empty entry does not say which release it runs. So the frozen state is kept, and is what snapshots hold, until the first entry stamped 4. The real machine is given a copy whenever a term begins.
The first trial gave it one at every term. It is now skipped if nothing has been applied since.

The fingerprint of a request hashed the stamp, so a retry across the upgrade would have got 409. It now always hashes a stamp of 3.

The copy still calls a few functions of `protocol` and `schema`. `TestAReleasedLogReplaysToItsState` guards those: it replays 33 logs that 83ba994 wrote in its seeded simulation, and compares digests of the state and the rows. They reach 63% of the copy's statements.
One rule differs on purpose: a weather point near the year 6053 crashed that release at every start, and is now dropped.

The tests of upgrades used to found the cluster with today's code and strip what the old release did not know. Each release now founds its own.
