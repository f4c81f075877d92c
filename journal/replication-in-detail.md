# Replication's thresholds and mechanics

[The manual](../docs/replication.md) gives the rules that an administrator needs. This entry keeps the details that matter only to someone who changes the code, as they stood at format 5. Each section links to the entries that give the reasons.

## The gate

See [the start-up gate](start-up-gate.md) and [going back in history](going-back-in-history.md).

A server behind its gate follows the leader, and votes only for a log as advanced as the one that it heard of. Once its own log is, the gate is open.

One server that was down when its removal was accepted counts as heard, if a majority held every change without it then. If it is one of three and returns, it has no say until it is out. Any other is waited for until it is out.

A forced group leaps to a term that counts the time of the forcing, so that its entries cannot pass for a missing server's, and a later forcing prevails over an earlier one. One that returns with lost changes sees the difference and stops, or is given a snapshot in their place. It never answers from them.

`force-gate` checks its token with a majority of the servers, so one of them has heard of any removal.

After a salvage or a forced gate, the shards are sent the whole fleet again, with the releases of the last six hours. A backup that is of one moment does not need that. A salvage is dated by the latest time in any of its groups, as old releases' backups are.

## Founding

See [whose disk](whose-disk.md).

Founders found a cluster only when every one of them says that there is none, so a wiped founder joins the existing one. Once a server has been ready, `secrets.json` names its cluster:
it then never founds again, however long it hears nobody, and refuses a `store/` of another cluster. The list of servers follows one that moves to a new address.

Invitations, `secrets.json` and what is fixed in `config.json` have checksums, which an upgraded server adds when it is first ready. So has every part of a backup, but for the header of one from the first three releases. Certificates are checked by their signatures.

## Leaders

See [elections](elections.md), [congested servers](congested-servers.md), [deaf servers](deaf-servers.md) and [detours](detours.md).

| Event | What happens |
|---|---|
| A leader's process dies | The others elect as soon as its connections break. A large process keeps them for a second or more while its memory is freed, and is then replaced for its silence. |
| A leader goes silent | The others elect after 0.5 s. That grows to at most 4 s while servers are seen to stall and come back, as on a machine short of CPU, and shrinks by 50 ms a second. |
| A leader is cut off from the majority | It can commit and confirm nothing. After 2 s it stops sending, so that servers which still hear it can elect another, and later it steps down. |
| A write takes over 3 s, or three in a row over 2 s, which health names; or the server is [not sure of the time](../docs/time.md), drained or leaving | It hands its groups on, and leads only if no other can. After 4 s of one write it falls silent as a leader, if the others can elect without it. |
| A server keeps standing still: twice in a minute for 2 s, or for over a third of the time | It hands its groups on, five in each second that it runs, until it has run smoothly for 15 s. Health and the alarm `server_down` name it, it fails `/readyz`, and `safe-to-stop` does not count it. |
| A server lacks entries that were committed 3 s ago | It is handed no group. Health names it, it fails `/readyz`, and `safe-to-stop` does not count it. |
| Round trips to so many of the others that no majority is left have been 100 ms above their best, for 3 s or in four spells among 64 probes. Four times the longest recent wait for a processor, at either end, is allowed on top | The server counts itself as congested until 10 s after that ends, and hands on a group a second. When 3 s or more of it end, the streams between them are reopened. |
| A server is heard but does not hear, or has its own links to less than a majority | It is handed no group. Those that it does not hear count it as out of reach, in health and in `safe-to-stop`. |
| The link between two servers is down, one way or both | After half a second their messages, and requests to leaders, go through a third server. Both keep their groups and stay current. Health and the alarm `link_down` name the link. Snapshots and changes of membership take the same way, and so do devices' messages within about 5 s. |
| Over half of the running voters stand still or are congested | Until 10 s after that ends, no group is moved for slowness or for evenness. See [steady under overload](steady-under-overload.md). |
| A server owns more devices than another, by 1.25 times those of one of its shards; or it leads two groups more, and one is empty | After 10 s it hands one such over each second, but not during a call. Moving a shard by hand lasts only as long as that leaves things even. |

A leader is waited for about as long as replacing it would take. Above 160 MiB of state in all, which is about a million devices, the times for silence, standstills and writes grow by a second for each 320 MiB, and by 3.5 s at most.

A planned move first lets the changes in flight commit. New ones wait for it, for at most a second.

## During a call

See [arming](arming.md).

For 10 s after an event is called or changed, each server puts off what nobody is waiting for in the event's shards. It catches up over the next 10 s, shard by shard.

| Work | In those seconds |
|---|---|
| Storing and syncing entries | As ever, on every server. Durability is unchanged. |
| Applying them on the owner, with the checks of epoch and headroom | As ever, and before any plan is sent |
| Applying them on a follower, with the same checks | Put off, unless the replica is read, is behind its gate, or is next in line to a leader that has missed two heartbeats |
| Applying changes to enrolment, passwords and voters | As ever, on every server |
| Checkpoints and Pebble's compactions | Put off. Compactions always get half of the time. |

Reading a record in those 20 s makes one server catch up: for a home, in the shards that it has been in; for an event, in all.

## Storage

See [servers at rest](servers-at-rest.md).

All groups share one Pebble database and one sync at a time. It is compacted after about 400 MiB of writes. A group is checkpointed after 2 to 4 MiB of log with 32 shards, or half the size of its state if that is more; the control group also after a large import. Its log is kept back to the checkpoint before.
For a follower that is away, the leader keeps up to eight more such stretches. The log is also held in memory, so all groups together keep at most 64 MiB for that, or twice the size of their states. A server that has missed more is sent the group's whole state and record.

A state is stored, sent and restored in pieces of about 256 KiB, so it has no limit of size and its encoding is never in memory whole. A checkpoint writes one row for each piece, beside the last checkpoint's, and one small write switches over.
To send a state or back it up, a server first copies it to a temporary file in its data directory. [States in pieces](states-in-pieces.md) has the time and memory that each step takes.

An owner's models are large, and no replica needs to read them. So the log carries only a patch against the last save, and each replica stores that as a row.
They are as durable as any change, and are in snapshots and backups. Settlement's totals are logged as patches too, every five minutes round a cut and every 15 otherwise.

Saves are hourly, and every 15 minutes in a cut. Between hourly ones the owner lends each server a fresher patch, which it keeps in memory. A server that has missed one starts from the last save.
At format 4, models and totals are logged whole, every 15 minutes. [Models in rows](models-in-rows.md) has the sizes.

Replicas compare digests every minute, and a second less often for each 4 MB of the cluster's state. The comparison waits during a call. While no majority agrees, it is repeated every 10 s.

## Between servers

Servers use HTTP over mutual TLS on one port. Heartbeats, log entries, snapshots and calls each have their own connections, so a large entry delays no heartbeat. Calls share theirs, by HTTP/2.
An idle server sends each of the others one message every 100 ms, which holds the heartbeats of all its groups and its answers to theirs.
Each server probes the others twice a second. If one gives no answer for 5 s, the connections to it are dropped and calls to it fail.
A stream of which nothing has been read for 3 s is opened again, and a snapshot that stands still for 20 s is given up.

| Limit | |
|---|---|
| One log entry | 64 MiB |
| Accepted and not yet committed, in one group | 128 MiB or 16,384 entries |
| A call or its reply | 256 MiB |

## Old formats

See [a format level](a-format-level.md) and [converting released data](converting-released-data.md).

Data of format 3 is read as it is, and its log entries are applied by a frozen copy of that release's rules. Only `internal/cluster/migrate` reads formats 1 and 2.

| Data | When it is converted |
|---|---|
| A backup | As it is restored |
| The record, limits, the list of servers, terms and votes | At the first start, in one atomic step |
| A group's state | At the first entry of its first upgraded leader. Until then old entries are applied by a frozen copy of the old rules, so an election decides the fate of each log's tail as it always does. |

Fields are carried from the old state to the new by name. One that is renamed, moved or removed needs a rule in `migrate`, and that package's tests fail until it has one.

Format 5's fixtures hold a paid event, a programme and its statement, every kind of device, a shared limit, pickup schedules and a series of peaks. Writing them takes about 4 minutes.
