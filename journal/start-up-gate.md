# The start-up gate

## The problem

Raft assumes that a server remembers its votes and acknowledgements. A disk restored from a copy has forgotten some, and so has one whose write-ahead log was damaged near its end. Neither can tell.
With three servers it takes one laggard and one old disk: with no gate, the story in `internal/sim/cluster/story_test.go` elects a leader without a committed entry in under a second.

## Gates tried

All were put to `models/gate.pml`. States are those stored when the search ended.

| Gate | Result |
|---|---|
| None | Two leaders in one term (3 servers, 156 states) |
| Hear from any majority of the others | Loses a committed entry (5 servers, 1,465,446 states). The leader is the one not asked; it holds my old acknowledgement and commits later. |
| Hear from all, and do not vote until my log is as long as theirs | Deadlocks after a black-out (3 servers, 181,942 states). Only a leader can lengthen a log. |
| Hear from the leader and a majority, or from all; then vote only for logs that reach what I heard | **Loses a committed entry** (5 servers, 75,044 states) |
| The same, and candidates check their votes | No error in the searches below |

The fourth row is the starting design, less its round through the log. Asking for the leader's word and a majority's terms proves the same as committing an entry would, and needs nothing of the leader.

Its hole is a vote in an election that is still going on. V votes for C in term 3, and forgets. The other three are still in term 2, so V passes its gate and helps the old leader commit.
Then C's delayed request reaches one of them, and with V's forgotten vote C has three of five. Three servers cannot show this, because V must hear from C.
I suspected it while writing the argument down, and the model confirmed it. Random simulation is not relied on for it: `TestAForgottenVoteElectsNobody` scripts it on the real code, and fails without the check.

Three cures were weighed, and only the last was built. Waiting out any election before opening rests on clocks. Passing every server's latest start along with each vote needs that knowledge to survive old disks too.
Having the candidate ask its voters "are you still the run that voted?" once it has them all costs one round trip an election and no state.

| Search of the final gate | States | Errors |
|---|---|---|
| 3 servers, 3 terms, one restart or black-out | 1,848,224 | 0 |
| 3 servers, 2 terms, two restarts or black-outs | 2,103,693 | 0 |
| 5 servers, 2 terms, one restart | 24,082,091 | 0 |
| 3 servers, 3 terms, two restarts or black-outs | Out of memory (6 GB) at 40 million | 0 so far |

The model has one entry a term and fixed membership, and a disk goes back to a prefix of its log, never to an overwritten branch. The simulation has none of those limits.
The model also got stuck when the only log that reached a floor was itself forgotten, which is why a server goes on asking until its gate opens.

## A leader never rewinds a follower

The library keeps what a follower acknowledged for the whole term, and the starting design forces a new term to clear it. A new term means a new owner, which loses the shard's telemetry.
Removing the follower and adding it again on the leader alone resets it. My first try did both in one change, which the library turns into a joint configuration that keeps the old figure.
Two separate changes would shrink the majority for an instant, and could commit an entry. So a stand-in voter that never answers holds the seat in between.

## What the simulation found

The first 500 seeds passed, and I took that for a good sign. The next few thousand found eight faults, seven of them a cluster that never recovered. Each involves a change of membership, which the model lacks.

| Seed | What happened | Change |
|---|---|---|
| 657 | The leader was to leave, and every other server was drained | A leaver hands over to any caught-up voter |
| 643, 647 | A leaver, already out of one group, could never pass its gate there, and so never handed over another | Handing over does not wait for the gate |
| 665, 771 | A floor came from a leader whose disk was then wiped, and its old word kept the other way from being tried | Both ways are always tried, and peers say which disks are gone |
| 389 | **Unsafe, and caused by the fix above.** An old disk knew two voters, heard that the other was replaced, and opened alone | A majority must really have spoken |
| 474, 1416 | After a power cut a learner had the longest log, which no voter could reach | Only voters' logs count |
| 8971 | I had kept counting learners while a promotion was pending, to be safe. The same deadlock | Dropped: a majority of the new voters includes more than a minority of the old |
| 2294 | A replacement was promoted before the dead voter was removed, then wiped too: three dead of six | An unreachable voter can always be removed |
| 8003890 | The same, when the replacement joined 1.2 s after a power loss, and the leader had yet to miss the old server | A voter whose address a later server speaks from counts as gone |
| 2812 | A leaver was taken out of the roster's group before it learned that it was leaving | Its peers tell it |

The seeds are those of the first simulation, at 4f8df67 and the fixes after it. With the dispatcher on top, 5 of about 1,700 seeds then found a nil pointer in the planner while replanning.
The next 10,000, at 0d9b2a8, found one more deadlock (seed 1260). A removed server was told to stop as soon as one server knew that it was out of every group.
That one was then wiped, and the rest still counted the leaver toward their majority. Now it runs until every reachable server knows.
Seed 15450, at 30c8f44, was its cousin, and is a flaw of Raft as the library has it: only the leaver heard that its removal had committed, so the rest needed its vote, and its log was too long to give it.
Servers with no leader now tell each other which change is committed. `TestARemovalThatOnlyTheLeaverKnowsOfBlocksNoElection` deadlocks without that.

## What it costs

After a black-out, one server that does not come back keeps the other four shut until an operator forces the gate. So does restarting one of three while another is down.
I looked for a way to tell a clean disk from a copy of a clean disk, and there is none from inside the process.
