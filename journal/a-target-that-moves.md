# A target that moves

A system operator sends a new figure every five minutes. An amendment could not serve: it makes a new event, with its own report and settlement, and takes a call's whole search, which is seconds at 600,000 homes.

## How a raise is admitted

This choice was wrong, and [has been replaced](changes-take-turns.md).

| Option | Verdict |
|---|---|
| Reserve and decide, as for a call | It repeats the search and books first plans before it answers. It also holds up every other call, twelve times an hour |
| Commit first and promise later, as for an extension | It cannot be refused, or bound to a minimum |
| Keep the capacity that the call found | That was for a cut which might have been preheated, and says nothing of what has been spent since |
| Each partition keeps its *reach*: what it could promise for the rest of the cut | Chosen |

A reach is the call's own search, without plans, run aside every 20 minutes. It takes 3.5% of a simulation's processor time in a cut. An old one errs on the safe side: the partition has given no more than its reach since, so at least as much is left.
It is dropped when anything that a call's capacity rests on changes, and a raise then waits for a new one. The live feed needs the same figure for its room up.

The server that takes the request asks the owners for promises and reaches, divides the target, and commits the parts with the revision. Shards move their promises as they apply it, so a failover loses nothing and no answer waits for a planner.
The entry carries the mark of the events' schedule, and is void if a call or a change came between. That is what keeps a kW from being promised twice.

A lower target takes the same share of each partition's promise, and needs no reach. A higher one takes the same share of what each has to spare, so all keep the same part of their room for steering.

## What it follows

Once a target has moved, the cut is steered to exactly what was admitted, and no longer a little above. `tracked` allows 10% either way, and at 0.4 kW the usual surplus would have used nearly all of it.

The plans still hold their margin. With every link lost 20 minutes after a raise, 1,800 homes gave 99% of the target in their worst quarter hour, and were off it in 9 of 14 periods.

We expected to need a shorter lead than three minutes, or rounds every five. Neither was needed. A new target brings on one whole round, which enlists homes or gives them turns, and [trims](steering-a-cut.md) mend what its waves leave. The first run of `follow` passed.

## Refusals

A refusal is a revision that changes nothing, like a refused call's event. So it is on record, and a repeat of the request gets the same answer. OpenADR has no such answer, so there it is a 409, and the document stays as it was.

A test found that two questions in one millisecond took a reach from before a rival's call for a fresh one, because it went by the time. A request now remembers which partitions it has asked.
