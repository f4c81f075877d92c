# A request's place in time

A request must not undo a change that was made after it was first sent, however often it is retried, and on whichever server. It must also not be refused for a change that came before it.

## What a retry carries

| Option | Verdict |
|---|---|
| A version read before the first attempt | Costs every change a read, which fails on the very server that is cut off |
| The stamp that the first server made, returned with its 503 | Nothing comes back after a timeout or a lost connection |
| The client's wall time | Needs its clock to agree with the cluster's |
| A memory of ids on each server | Helps only if the retry comes to the same server, and makes a plain repeat fail for a reason that its sender cannot see |
| **Its age in milliseconds** | Chosen. It needs only a timer, and is one header |

## From an age to an index

The leader dates each index by its timer, at the moment that it was proposed. That is a commit earlier than anyone could hear of it, which covers the time that a follower's question takes.
It answers with two bounds. A change up to `Stamp` came before the request, and one after `Latest` came after it. Only that is a conflict. One in between gets 503, and is not remembered.

A deposed leader would give too low a `Latest`. So that is asked for only after a first refusal, from the server that committed the refusal. A barrier before every change would have done too, at the cost of a round trip for each.

Timers do not outlast a leader. A new one may apply its predecessor's last change seconds after it was confirmed, and a restart replays them all at once. By timers alone, "freeze, kill the leader, unfreeze" would get 503 for ever.
The first cure was to keep the cluster's time for operators' last 4,096 commands, and to go by that for earlier terms, with half a second of doubt. But servers' times may be seconds apart: under a new leader that was 1.5 s ahead, a retry undid a later change.
So a command now carries its leader's timer, and the votes on the time tell each server how the others' timers stand against its own, to within a round trip. The dates serve only when no such comparison is left, as after all have restarted, and are then read with allowance for how far the servers' clocks differ.

## Refusals

A refusal is remembered for exact copies only. Binding the id itself would be simpler, but a program that mends a 400 and sends it again under the same id would then get 409, and nothing is gained: the copy and the mended request each keep their own answer.

Ids that OpenADR derives from a body remember no refusal and no sender, since the same body must work once the freeze is over.
