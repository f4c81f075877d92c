# Models that cannot be read

A takeover waited two seconds for a shard's saved models, and then went on with defaults. Its next save [erased them on every replica](bugs/read_error_erases_learned_models.md).
Two aims pull apart here. Nothing may be saved over what could not be read. But a shard with no owner delivers no cancel and no medical exclusion.

| Option | Why not, or why |
|---|---|
| Wait for as long as it takes | Models that are really damaged would stop the shard for good |
| Give the lease to another node | It takes an election or a lease for each try, and never ends if all fail |
| Start at once on defaults, and save nothing | Most errors are on one server, so minutes would be measured on defaults for no reason |
| **Ask the other servers; after ten seconds serve on defaults, and save nothing** | Chosen. One server's errors cost a round trip |

A server calls a save *damaged* only if it read its rows with no error, after a barrier, while its state still names them. Rows are stored just after their entry is applied, so missing rows alone prove nothing.
Defaults are saved only once every member says so. A server that is down may have the last good copy, so it must come back or be removed first.

The stand-in saves totals, since those are pay. They rest on cautious models for as long as it serves, so it [makes no row final](bugs/stand_in_ends_wait_for_meters.md), and the relieving owner [mends its heaters' baselines](bugs/stand_in_underpays_cut.md). It refuses histories for that feeder, because it could not keep them.
A home that moves to another shard meanwhile takes the stand-in's model along, and the relieving owner [sends its own after it](bugs/home_leaving_stand_in_loses_model.md).

It saves a sound feeder's models only while that has exactly the transformers and devices of its last save. Noting each move was tried first, and [missed some](bugs/rename_under_stand_in_erases_models.md); nor would a second stand-in know of the first one's.
Saving no feeder at all would be simpler, but would refuse histories that can safely be kept.

A worker knows only the servers that are up, so its leader does the asking. A worker of format 7 would save over what its copy lacks, so it is given a whole copy or none.

The ten seconds were chosen and not measured. They are longer than an election, and much less than the five minutes in which a change should arrive.
