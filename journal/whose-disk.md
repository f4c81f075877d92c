# Whose disk is this?

Three faults had one shape: a server took its disk, or the lack of one, for proof of who it was.

## A wiped founder kept its identity

A test failed about once in 300 runs under load: after a power loss on all three, the wiped one founded the cluster again.

The first guess was that a restarted peer answered from the blank status that a node holds at start. It cannot: the status is
filled in from the disk before the listener is served. The cause was what "established" meant: some group has a leader now, or the
roster's term is not 1. Under load the other groups can elect and commit before the roster has. After the power loss nobody leads
and the roster is still in term 1, so both peers said that there was no cluster. The roster alone had been asked because restored groups
start in any term. A founder now stores the sum of its first terms, and any other sum means established.

That does nothing for a lone founder, which has nobody to ask. It waited 400 ms for a call, and any wait is too short for some outage.
So membership is now also kept outside `store/`, in `secrets.json`. A marker file of its own was the first design, but it would outlive
a restore that is copied over the old directory, and then forbid the founding that the restore needs. The price: emptying every store no longer gives a fresh cluster.

## A server came back from a given-up history

After the gate is forced over an old disk, the missing server holds committed entries that the others have replaced, possibly with the same terms and indexes.
Raft answers any append below its commit index by vouching for that index. So the server either served its own history as healthy, or leaders resent to it without pause.

| Option | Why not |
|---|---|
| Refuse every server that was missing at a forcing | Most forcings lose nothing, and each would cost a copy of all the data |
| Store each fork point, and compare when a server returns | It needs new stored state and a new exchange, and misses a server that was only cut off and never restarts |
| A hash chain over each log | It changes every entry, for a case that needs an operator's override |
| **Leap in term when forcing, and compare appends with the committed log** | Chosen. No format changes, and the check is skipped until a group has been forced |

Only the last was built. With it, the returning server stops at its first append, and leaders stay at 4% of a core. If the leader has
compacted past the fork, the server is sent a snapshot instead, which is as right but says nothing. The leap is random, so two forkings of one log differ.

## A server moved

The roster kept a server's first address for ever, so nobody else could have it. The roster's leader now records a move. An address alone no longer
shows that a member's disk is gone: the name must match too, or a server that moved in would open the gate in a dead one's place.

A test in which three servers take each other's addresses then failed once in 492 runs. One of them knew only addresses that were now empty or its own, and
was found only if it was listening in the moment before its neighbours learned of each other. Servers that miss a member now also call, once a second, the addresses that others have left.

## A hung disk

A leader already gave up its groups after a write of 3 s. Counting that as down was rejected, since a large import on slow disks would then take the whole cluster out of
service. The limit is 10 s, with a sync every 5 s on an idle server. So `safe-to-stop` can be wrong for the first 15 s of a hang.
