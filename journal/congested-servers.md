# Two congested servers stalled the other three

## The problem

The outside check narrowed the links *into* two of five servers to 1 Mbit/s, with tail drop, under 2,768 devices. The control leader was one of the two.
No promise of safety broke, but a write and a whole report through a sound server took 30 to 40 s, against the check's limit of 30. Any other fault cost under 10 s.

A leader behind such a link still sends heartbeats, so nobody stands against it. It hears just enough to pass check-quorum, and our patience, which grows after each harmless silence, made that easier.

Each server ran in a network namespace of its own on one machine, behind a router with `tc tbf`. One fault lasts 6 to 20 s or until service returns, and the next begins as soon as the cluster is whole.

## Finding a signal

| Signal | Why not |
|---|---|
| Silence from a majority | There was little. Most probes still came back within a second. |
| A slow commit | A slow disk or a large call looks the same, and then every leader would resign at once. |
| A round trip above a fixed limit | On a long route no server would ever be fit, and nothing could be drained. |
| **Round trips that stay above the link's own best** | Built. Logged clock probes took 130 to 5,000 ms, nearly without a break, where they had taken under 40. |

A link is congested after six probes in a row that are 100 ms above its best. A server with no majority over other links is unwilling to lead, which is the state that a doubted clock already had.
No message between servers changed. The limits of 100 ms and 3 s were chosen so that the burst of a call stays inside them; no others were tried.

## Three steps

| Build | Faults | Over 30 s | Longest of the rest |
|---|---|---|---|
| Before | 7 | 5 | 9 s |
| Unwilling while congested | 12 | 4 | 23 s |
| and a forced election, and congestion remembered for 10 s | 60 | 1 | 28 s |
| and streams reopened when congestion ends | 46 | 0 | 28 s; the next, 19 s |

The rows have different seeds and loads, and some runs were stopped early, so the counts are rough. The last row repeats four seeds that had failed.

**I expected the first step to be enough.** The server knew that it should go, and could not. Raft tells a successor to stand only once it has acknowledged the last entry, and that
acknowledgement is what a congested leader does not get within the second that a hand-over may take. An unwilling leader whose hand-over times out now sends the message anyway.
Any server may stand at any time, so this is safe; a successor that lacks entries loses, at the cost of one more election. The seeded simulation now makes servers unwilling among its other faults.

**The last stall was not in the congested servers at all.** Leadership had moved within 11 s, and then the three sound servers failed to commit. One of them had been congested in the *previous* fault.
Probes to it were fast again, but one peer's stream to it stayed slow for half a minute, with gaps of seconds. The kernel uses BBR, which can go on pacing a connection at a policed rate; I inferred that, and did not read the socket's state.
A new connection has no such memory and no stale backlog, so the first prompt probe after congestion reopens the link's streams.

**That step first broke snapshots** (52d9d5f), as an independent reading found. It ended calls as well as streams, and a snapshot makes its own queue: 60 MB over 20 Mbit/s with a 130 ms queue
was cut four or five times in a minute and never finished, where it had taken 26 s. Calls now go on.

## Left

One fault in 46 still took 28 s, and was not traced. Congestion that begins before a link's first probe is taken for its normal state.
