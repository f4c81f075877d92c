# Converting released data

Format 3 changed the encoding of everything, the shape of both state machines, and the rules by which entries are applied. The three releases' directories and backups had to open whole, even if killed in mid-event.
All servers may stop together, which removes mixed clusters but not the hard part.

## No server knows its own state

A log's tail may be committed without this server knowing, because the commit index is stored lazily and a follower hears of it late. Or it may be uncommitted, and the next election may keep it or drop it.
A server that folds its tail into a converted state can invent a change. One that drops its tail can lose a confirmed one.

| Option | Why not |
|---|---|
| Require a clean stop, with every log applied | A killed cluster would not open, and that is when it is needed |
| Convert a backup, and restore it | Changes after the backup are lost. A restore also raises the generation, so nothing is granted until devices have said what they hold |
| A tool that gathers all logs and picks the best | A second implementation of an election, changes of voters included, and the operator must bring the disks together |
| Translate each old entry into a new one | Today's ledger would refuse bookings that were accepted then, whose plans devices hold. Several kinds of entry have no successor |
| Keep the old rules inside the state machines, by format | What [format 2](changing-a-format.md) did. Every later change would have to work round them |
| **Freeze the old rules in `migrate`, and convert at one place in the log** | Chosen |

Only the last was built; the others fail on the argument alone. Raft runs as after any restart, with every term and index kept, so it decides each tail. A wrapper applies old entries with the frozen rules.

The first idea was for the new leader to propose an entry that ends the old format. That needs a retry when leaders change, and reads must wait for it. But Raft already begins each term with an empty entry, which precedes
the leader's proposals and every read. So the start-up step marks *all* old entries, the empty ones too, and the first unmarked one is the place. Followers convert as they apply it, before any barrier passes.
Until then a checkpoint or snapshot carries the old state, marked, because the first leader may need a lagging server in order to commit.

Each group converts alone, so control cannot first drain its outboxes into the shards: replicas would see them at different points. Undelivered changes become keys that are owed, which are safe to deliver twice.

The store is rewritten in place. Rows go to a fresh generation, as a snapshot's do, and one batch switches logs, checkpoints and version. A second directory would have needed two renames, with a moment between them
in which the old binary finds an empty disk and joins as a new server.

## Fields by name

The new state has mostly unexported fields, and was being reshaped while this was written. Exporting a builder for each type would have stated every layout a third time, and a forgotten field would be silently zero.
Instead reflection carries fields by name, and an old field with no place to go is an error. A test fills every old field, so a rename fails at once and names it. What is reshaped gets a rule of a few lines.
The price is speed, once: 3.4 to 3.9 s for the control state of 600,000 homes.

The frozen copy is about 6,000 lines, cut from the release by reachability from `Apply` and the decoders. It still imports `protocol` and `schema`, so the meaning of a version 1 plan must not change.

## What it takes

Three servers of three threads each, with 600,000 homes and no event under way, were killed and started again on a busy 32-core machine. This is one run.

| Start | Until all are ready | Peak memory of a server |
|---|---|---|
| 1bad0f5 | 2.9 s | 0.9 to 1.3 GiB |
| This release, converting | 12.7 s, of which the directory took 1.8 to 3.5 | 2.1 to 2.5 GiB |
| This release, the next time | 4.7 s | 1.5 to 1.8 GiB |

The record was nearly empty. Every row of it is rewritten, so a season's takes longer; that has not been measured.

## What testing found, and what is left

The test runs each release's program, settles one event, and kills three servers in the next with three different logs. It found that a gateway of another release was refused with no more than `EOF`, and that today's client
cannot drive an old server, since it sends request ids that those refuse. So clients are upgraded last.

- A request's fingerprint is a hash of its old encoding, and cannot be converted. So a request under an old id is [compared with what that one did](bugs/old_id_takes_any_request.md).
- A gated server is shown the converted state, so it knows tokens and revoked certificates before control has a leader.
- The old ledger kept no debt, and forgot a plan once it was replaced. A device is taken to have had no turn in the minutes of its cuts that its plans no longer show.
- An event's `Carried` stays empty, which is what the old data meant: those releases took a transformer out of an event when its feeder changed, and withdrew its plans. On real servers its 20 homes were free and kept their rows, with and without an upgrade.
