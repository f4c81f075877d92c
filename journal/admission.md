# Admitting an event across shards

## The problem

An event touches up to 32 logs, may carry a minimum below which no home must notice it, and must survive a crash at any
step. Imports, weather, freezes and moves of homes have the same shape: one decision, many shards.

## One outbox for everything

[Versioned desired state](desired-state.md) has since replaced it.

Each of these could have had a state machine of its own in the control group. We gave every shard one durable, ordered
outbox instead. An operator's command is applied once, in one log, and what the shards must do is queued in the same entry.
The coordinator sends each queue's head and commits that it arrived. It keeps nothing that matters, so a new leader has nothing to recover.

Order does the rest. A shard is asked to reserve only when its outbox is empty, so it has every earlier import and event.
A home's arrival holds its place in the new shard's queue until the old shard has answered, so a later change finds it moved.
The cost is that a shard's changes go one at a time, at two commits each.

Being safe to repeat was not enough. A deposed leader's late copy of "freeze" would undo the "unfreeze" after it. So deliveries
are numbered, and a shard ignores one below its last. Our first test of that passed with the numbers removed, because it replayed
the old requests in their original order. It now replays them backwards, and fails without them.

`atEveryStep` in `internal/control/cluster_test.go` runs an admission, a refusal, a change, an import and a move against real
shards, with each of three kinds of crash after every single message.

## Offers stay out of the log

A reservation is committed in its shard, and the owner reads its offer back from there. So offers are gathered in memory,
and only their sum is committed. That leaves four commits between a call and its first plan: record, reserve, decide, release.

Events are decided one at a time, since a reservation may not be built upon. A shard has 20 seconds to answer, or 5 once the start
is near. Those are real seconds even on a sped-up clock, where an election alone would use up a deadline in the cluster's time.

## Making up across feeders

At first every section was asked for the same kW a home, once. An uneven fleet was then scaled down while it had room, and
could be refused below a minimum that it could meet. We saw it in rough-night, where one tight feeder kept a 0.6 kW ask to 0.56.

We considered previewing first and then reserving, which plans twice every time; and raising the ask after the release,
which is too late for the answer and the minimum. We built a third way: if the offers fall short, free the reservations
and ask again, with the shortfall spread over the sections that gave all they were asked. Virtual runs at commit d8fc648, with `maxRaises` at 0 and at 2:

| kW a home | Asked | Admitted, one round | with raises | Firm, one round | with raises | Recovery, min |
|---|---|---|---|---|---|---|
| rough-night, E1 | 0.6 | 0.561 | 0.600 | 0.613 | 0.659 | 305 to 316 |
| rough-night, E2 | 0.5 | 0.303 | 0.500 | 0.879 | 1.080 | 425 to 460 |
| rough-night's grid, one event, no faults | 0.9 | 0.821 | 0.870 | 0.955 | 1.024 | 168 to 186 |
| northmere at `--scale 0.01` | 1.5 | 0.871 | 0.871 | 1.065 | 1.065 | 305 |

It changes nothing where every section is at its limit. E2 failed the 360-minute recovery guard both ways at that commit, and the deeper cut made it longer.

Every home's plan waits for the extra round. So there is none for a shortfall of 5% or less, unless the minimum is at stake, and there are two at most.
