# Why this is a cluster

## The problem

The arithmetic fits one machine: 30,000 ledgers, and about 69,000 reports a second. Devices also ride out an outage by
themselves, since every plan names its restart slot. So why not one server and a backup?

Because of one promise: what has been acknowledged survives the crash of any minority of nodes. It matters more than it seems.
A plan that a device holds is load that will appear, whether or not a ledger remembers it. A dispatcher that loses its
last second of writes grants those minutes again. A restore here has to stop granting on a transformer until every device has spoken, and
5% of devices are always silent: with 20 homes, about two transformers in three have one at any moment.

## Options

These were weighed and not built.

| | Why not |
|---|---|
| One server, with a standby that follows it | If it waits for the standby, either one's death stops both. If it does not, it loses acknowledged plans. And nothing fences the old one |
| Stateless servers on etcd or a SQL database | Headroom must be checked where the write is ordered, or a paused owner can still overbook. And it is a second system to run on the coldest night |
| One Raft group | One leader plans, applies and hears from every home, and its death pauses them all |
| Three replicas of each shard among five servers | Two servers are a minority of the cluster but a majority of some shard |

## What we chose

Every server votes in every group. That costs five copies of everything, about 1 GB of heap on each server during an event
on 600,000 homes, and adding servers adds no room for state. Past that limit, regions are separate clusters.

It buys more than the promise. Any server can check a password, find a home's shard or read the record from its own
replica, after one barrier. Only changes and an owner's live figures are forwarded, by one function that repeats them through a change of leader.

## What we got wrong

- We ended a forwarded call when its leader was replaced, but not a barrier. A server that was cut off gave no stale
  answer, yet held its caller for the client's whole 10-second timeout. Both now go through the same function, which also ends when the majority is out of reach.
- The plan for clocks was to stop granting once the peers' readings disagree. But they are compared only now and then,
  and until then a stepped clock would be told to devices. The cluster's time now runs on the monotonic timer, and
  takes up a change of the wall clock only after the peers agree with it.
- A restore was to add one to the generation in the backup. Restoring the same backup twice would then issue the same
  plan versions twice. The generation is now the time of the restore.
