# One host for servers and simulators

## The problem

Three pieces of code drove the state machines: the server's, the virtual simulator's and the seeded simulation's. Virtual mode also had its own copy of the backend, and the seeded one wrote straight to the log.
So nothing between an operator and a shard was ever simulated. Thousands of seeds passed while, on real servers, a confirmed cancel could be lost behind one broken link or a viewer's previews.

## The choice

The host stays plain blocking code, and waits only through a scheduler of six methods (`base/sched`). A server passes goroutines and timers. A simulator passes coroutines, which it resumes in a fixed order by polling the channels that they wait on.
The backend needed about twenty lines changed. A test forbids goroutines and timers in both.

| Weighed and not built | Why not |
|---|---|
| Rewrite the host and the backend as state machines with callbacks | Every request becomes a hand-made continuation, in the code that changes most. |
| `testing/synctest` | Only in tests, and it fakes time but not the order of goroutines, so a seed would not replay. |
| Five whole hosts in virtual mode | Five copies of every shard. One host stands for whichever server leads, and the seeded simulation covers the rest. |

## What it cost

Northmere at `--scale 0.05`, beside the last release on the same busy machine, four threads each. All gave the same kW.

| Virtual mode | Core-seconds | The release, at the same time |
|---|---|---|
| First version | 201, 187 | 159, 152 |
| No lock on each report | 187, 169 | 158, 138 |
| The coordinator has its turn only when the cells are at rest anyway | 147 | 145 |

The profile showed the lock, at 3%, and nothing else, so that was the first guess. The real cost was spread over everything: the idle coordinator's timer stopped all cells twice a minute, where they had run for up to five.
Commands also stay unencoded in virtual mode, as they were.

`sim bench` of speed.yaml at `--scale 0.02`, one run of each side by side, release then shared host: a call answered in 0.12 and 0.17 s, or 0.27 and 0.18 s as a server is killed; armed in 0.28 and 0.29 s; 133 and 129 µs of CPU a report.

## What the simulation then saw

On the logic as it was when the host landed, 311 of 1,000 seeds failed one of the two new checks.

| First failure | Seeds |
|---|---|
| More kW admitted than the homes have | 135 |
| Not in force: cancel | 65 |
| Unenrolment; opt-out; medical flag | 29; 26; 15 |
| Shortening; move; derating | 21; 19; 1 |

With desired state, corrections, commitments and detours it was 72 of 500, and with the reconciler 18 of 2,000. Those 18 changed the checks in three ways:

- In 11, a transformer was derated and had no room for a turn. The limit must win, so the check now accepts a held home there, but only if the operator is shown the alarm for it.
- In 2, a shed took kW that an event had been promised. That is its purpose, so sheds are no longer added to events. One later seed was over by 1%, from forecast error on twelve homes, so the check has the 10% of the guard `delivered`.
- In 4, a later event held a home early, and the check blamed an earlier cancel.

The last was a booking on which the ledger and the judge disagreed.

## Checks that were too weak

Planting bugs showed what plans alone cannot: an undone opt-out matters only if an event happens to follow, and a change that is never confirmed breaks no promise. Viewers who waited for their answers also stopped at the first paused server.
So changes are now read back at the end, every request must be answered within a bound, viewers never wait, and some requests are sent to a server just as it pauses.

| Planted bug | Seeds that caught it before | After |
|---|---|---|
| A late request undoes a later one | 0 of 100 | 3 of 40 |
| An import overwrites a correction | 3 of 100 | 7 of 40 |
| Letting go needs the planner | 4 of 100 | 4 of 40 |
| Previews have no budget | 5 of 100 | 4 of 40 |
| Promises have no ledger; cold homes are freed together | 31 and 34 of 100 | |
| Requests use only the direct link | | 0 or 1 of 40, so a test on real servers covers it |

That at once found a real fault. A pause of just under a second went unnoticed, so a request that had waited through it took a fresh stamp and undid a later change, in 3 of 300 seeds. Pauses are now noticed from 0.3 s.
