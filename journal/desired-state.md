# Versioned desired state, in place of one queue for each shard

## The problem

Every change waited in its shard's outbox, and went one at a time ([admission.md](admission.md) has the reasons of the time). Order made it easy to get right, and these followed from it:

- A move was two items, and the arrival held its place until the old shard had answered. An import that moved 60,000 of 600,000 homes made 120,000 items at two commits each,
  and each departure scanned its shard's devices. A release on another feeder was not done after 121 s, and a call with ten minutes' notice was refused, because a shard reserved only with an empty outbox.
- With one link cut, a move out of an unreachable shard stopped a healthy one. There a release failed, and a shed was refused after 23 s.
- The answer to a revision waited for planning, and all else waited for that answer.
- The backend waited 3 s for all outboxes, and then answered "done" either way. A shard's refusal went only to the record.
- An import's rows were held twice until delivered, and weather once for each shard.

## What we built

[docs/changes.md](../docs/changes.md) describes it. These were the choices.

**Mark keys, and read values when sending.** An update is then a copy of control's state at one version, and "keep the higher version" is the whole ordering rule.
We first meant to keep a map from each key to its latest change, so that a key is owed once. But an answer then has to list its keys, and "has this change arrived?" is lost when a later change replaces it.
Plain lists of marks need only a position in the answer, and a count for each version says who is still awaited. A key that changes twice is marked twice, and a bound on the backlog caps that.

**Lanes, not a priority queue.** With one request in flight, a cancel would wait for a lost bulk update to time out. Each lane has its own conversation.
Every update starts at the front of its lane, so one that is lost is covered by the next, and a new change need not wait for the last one's answer.
Arrivals have a lane apart from departures, or a shard would let all its homes go before taking any in, and control would hold every handover at once.

**Moves are not a latest value.** In `models/custody.pml`, a shard that follows the wish gives two issuers at once. A move that starts before the last has landed strands the home.
A handover taken without its epoch is harmless for two moves, and gives two issuers with three: the model's first size missed it. The right rules pass with three moves and two releases, in 6.9 million states.

**Changes follow a moving home under their own versions.** Otherwise a release counts as done once the old shard has answered, although its plan is in a handover that no shard serves.

**The coordinator holds a call back, not the shard.** An answered update is committed, and only an owner that has applied it can commit a reservation, so the shard needs no index of its own.
`models/admission.pml` fails if a call does not wait, if it waits for an import too, if a restriction waits for a reservation, or if control admits from a remembered offer.

**A shard raises a serial itself.** The backend used to read the serial and ask for the next, so a revocation could not be recorded while any shard was behind, and two at once became one.

## What each part gains

Three servers and the test's devices on one 32-core machine, which other work kept at a load of 10 to 55. One run each, so read the sizes, not the digits.

| 60,000 of 600,000 homes move, in 32 shards | Outboxes | Desired state |
|---|---|---|
| The import is answered | 503 after 122 s | 200 after 2.6 to 3.5 s |
| A release on another feeder | Not done after 121 s | Under 0.5 s |
| A call on another feeder | Refused after 23 s | Admitted after 2 s |

Batches alone bring the import's time down: the moves take 294 updates (`BenchmarkMoves`). Lanes add nothing to that, and are for the changes that come meanwhile.
To see them alone we put every mark in one lane (`one-queue.patch` among the planted bugs, and the same for moves), made the backlog long, and derated one transformer again and again:

| The slowest derating, in 4 shards | One lane | Five lanes |
|---|---|---|
| While 600,000 homes are first imported | 6.0 s | 1.9 s |
| While 300,000 move | 4.7 s | 1.8 s |
| While they move back | 5.0 s, and some answered 503 | 1.6 s |

The median was 20 to 65 ms. What is left is in control's own log, not in delivery:

- The backend compared an import with the directory under one lock, which held the log for most of a second at 600,000 rows. It now takes 4,096 rows at a time.
  With 60,000 moves the slowest derating went from 1.1 and 1.2 s to 0.7 and 0.9 s.
- An import is applied whole in one entry, so that it is all or nothing. That takes about 4 µs for each new home with a device, 2.4 s for a first import of 600,000 (`BenchmarkFirstImport`, on the loaded machine).
  It is mostly cache misses in the directory's maps. Applying it in steps would need every later command to allow for a half-applied import, and we have not done that.

## Converting old outboxes

Draining them with the old code would be simplest, but each group is converted alone, at its own place in its log. So each queued item becomes a mark, and a home's first queued step its custody.
A test stops 300 random old clusters in mid-delivery, and compares the converted shards with what the old code would have made of them.

Old shards hold weather that control never kept. Had control sent its series whole, two feeds with a gap between them would have erased the forecast in the gap. So it notes the spans that it was given.
