# Going round a broken link

## The problem

With one link of three cut, between the control group's leader and a shard's owner, both kept their groups, since the third server gave each a majority. Nothing passed between them.
A cancel was confirmed and never arrived. Each also had stale replicas of the other's groups, so it could not answer a read, and a revocation hung on every server.

## The options

| Option | Verdict |
|---|---|
| Pass requests to leaders through a third server | Needed, but not enough: the two ends still have stale replicas and know no leader. |
| Also have a stale server hand each whole API request to a third | With five servers and a few broken links, no server may be current in every group. It also leaves logins on stale state. Not built. |
| Move all groups to a server that reaches everyone | Puts the whole fleet on one machine, costs every owner its soft state, and there may be no such server. Not built. |
| Pass Raft's own messages through a third server too | Chosen. No replica goes stale, so no code above replication has a second path for it. About 100 lines, inside the core, where the seeded simulation tests it. |

Raft already allows for messages that are late, repeated or out of order, so a detour adds no new case to its safety.
One hop is enough for the requests that matter. A server leads by choice only while it has its own links to a majority, and any two majorities share a server.

## A wrong first try

A link first counted as down once it had been silent for longer than the patience with that peer. But the first envelope to arrive by the detour ended a silence, which tripled the patience, so the dead link counted as up again.
A server that heard only the leader called itself fit, and a hand-over took two elections. Now a link is down only when envelopes come by a detour and none has come straight for half a second. Silence alone, as on a machine short of CPU, changes nothing.

## Result

In the three-server case, cancel, derating, opt-out, unenrolment, move, release, shed and revocation were each answered within half a second, and none of the 80 homes behind the broken link was cut.

Snapshots and administrators' changes of membership still need the direct link. A server that falls behind a leader's log while that link is down answers 503 until the link is back or the group moves.
