# Late requests

## The problem

A client sends "unfreeze" to a paused server, times out, repeats it elsewhere, and later has "freeze" confirmed. The paused server wakes and runs its copy.
A move and an opt-out were undone in the same way. Each server gave a request an id of its own, which guarded only that server's repeats.

An expected version settles it, wherever the delay is. But programs written for earlier releases send none, and "unfreeze" on the command line reads nothing first.
So a server stamps each request with an index of the control group, and apply refuses the request if its subject has changed since. The question was which index.

## Which index

`models/pause.pml` has one request, a server that may lag, pause or be cut off, and a client that may give up.

| The stamp | Undoes a later change | Refuses a request that is in order |
|---|---|---|
| None, but drop what waited through a pause | Yes: a server that is cut off is not paused. Planted as `late-request` | No |
| The index after a read barrier, which the check of the token already waits for | Yes: a slow barrier includes the later change (`SLOW_ANSWER`; in the model only) | No |
| The server's own, on reading the request | No | Yes. Planted as `stale-stamp` |
| The leader's if it comes within 0.5 s, or else the server's own | Yes, if the later change is confirmed within that time: 1 of 10,000 simulated nights | No; in doubt it answers 503 |
| **The one that the leader had when the request arrived, or else the server's own** | No | No; in doubt it answers 503 |

The server's own index was the first design. To measure it, one change went to the leader and the next, to the same operator, to a follower with a slow disk. Three servers ran on one busy machine.

| Delay of the follower's syncs | Refused of 30, own index | Refused of 30, leader's | Median answer, own and leader's |
|---|---|---|---|
| None | 1 | 0 | 2.9 and 3.8 ms |
| 30 ms | 30 | 0 | 63 and 61 ms |
| 300 ms | 30 | 0 | 604 and 600 ms |

A barrier that is merely bounded in time would not do either, since it waits for the slow disk. Asking the leader is one round trip, and needs no quorum: a deposed leader's index is too low, which is safe.

Taking the leader's present index assumed that only a client that has given up sends a later change. But a second operator waits for nobody. So the leader now gives its latest 32 indexes with their ages,
and the server takes the newest that is older than the request. That errs by the answer's time on the way. A confirmation and the next request cannot go round by the client much quicker than that, and the server asks up to eight times in case an answer was held up.

## What cannot be known

A server that was out of touch cannot tell a change confirmed just before a request arrived from one confirmed just after. It changes nothing and answers 503, not 409.
A client that still wants the change repeats it, as after any 503, and one that has given up does not. This also keeps older programs working, which repeat on 503 only.

The rule rests on time in one place. A standstill of under 0.3 s goes unnoticed, so a request counts as arrived when it is read.
After a standstill of up to 2 s, requests get the index from before it. After a longer one they are dropped. Both rules are needed besides the stamp: a server that wakes may apply the log before it reads its sockets (`NO_DROP`).

## Smaller findings

- **A request that changes nothing must still count.** "Move to t1" hangs, and "move to t2" is confirmed for a home that is already there. Unless that raises the home's version, the first then undoes it.
- **A retry is not the same command.** A server works out an import's changed rows and an operator's token anew each time, so the fingerprint leaves them out. An import is known by a hash of its rows.
- **Giving a token twice.** Tokens are stored only as hashes. Deriving one from the request id would bring a removed operator's token back when the id was used again. It is derived from the caller's own token and a random nonce,
  which the first outcome keeps, so neither a backup nor another admin can work it out.
- **Query parameters, not headers.** `If-Match` is the custom, but a misspelt header is ignored in silence, and this API refuses an unknown parameter.
- **A release has no stamp.** It undoes nothing, and a cold resident should not be refused because the nightly import touched the home.
- **So must a row that an import only repeats.** Only rows that differ enter the log, so a late file could clear a medical flag that a later file had confirmed. Refusing any import that another has overtaken
  would stop regions' files from being sent side by side. An import instead carries one bit for each row that it lists, 150 KB for 600,000 homes and their devices, and a row keeps the index of the last that did.
  That is apart from its version, or every version would change each night.
