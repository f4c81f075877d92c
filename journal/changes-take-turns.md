# Changes take turns

## The problem

With no fault, homes that draw 363 kW were promised 494. [A raise](a-target-that-moves.md) was admitted on a *reach* that a partition had kept for up to 30 minutes. That was dropped when anything on a list changed. The list lacked overrides, another event's raise under its old peak, a distant event's use of homes' limits, and a shortening.
A confirmed extension was tried first, but beside an earlier extension that had yet to be booked.

The entry's mark of the schedule was meant to prevent all this. It only shows that nothing was *committed* between the question and the entry. It says nothing of how old the answer was, or of whether the partition had booked what came before.

## The options

| Option | Verdict |
|---|---|
| Add the missing causes to the list | Not built. The next cause would be found in the field |
| Reserve first plans, and then decide, exactly as for a call | Not built. In a running cut plans move in waves, as old ones are answered, so a reservation could hold only the first wave and would prove little. It also bars the partition from steering until the decision, and needs a second kind of pending entry in both state machines |
| Plan it afresh, once all earlier changes are booked, and commit it only if no event has changed since | Chosen |

That is the usual optimistic transaction. The wait makes the planner see every earlier promise, and the mark makes the order in which changes were planned the order in which they are admitted. A later change waits for this one's booking in turn.
It differs from a call in one way: plans are booked just after the answer, and not before. Replicas check those plans, and bound a part by its partition's nameplates, but they cannot refuse the raise.

A raise uses the same search as a call beside other events. A confirmation starts from the dry run's aim, since two searches differ by a few percent and it must get 99% of its figure. That aim is simulated again, and the figure is dropped unless it is borne out. A dry run or an unconfirmed raise starts from nothing, because an aim that was found as homes came back had held later raises down.

On one partition of 2,000 like homes, a raise took 0.08 s of processor time, and the preview of a call 0.12. It has not been timed at full size. From a kept figure it had taken under a second for 600,000 homes.

An extension that is not confirmed on a figure was already planned, booked and only then admitted. It now waits only for confirmed ones, so a shard that is down seldom holds it up.

## Minute by minute

Each feeder was known by its worst minute. So a lower target could move kW to a feeder that had none in that hour, and a weak extension pulled the whole rest down.
A target is now divided in each minute. A raise lifts all minutes from the first that lacks it to one level, and only if that is at least what any of them keeps. To keep a deep minute *and* lift a shallow one to the level that was planned would spend heat twice.

The first design let a lower target also fill later minutes that had less. That made it wait for planning, and fail while the time is in doubt. It now does so only where a shape had asked for less. To fill the others, send the same target again.

## The test

`TestRivals` watches every promise of the control group and of each feeder. Wherever one rises, their sum must fit in the true heating of the homes that are left, with an allowance for the models' error.
Its first fleet could promise only about 60% of its heating, so even double promises mostly fitted. With a milder night and a higher ceiling, events take up to all of it.
Its first failure on the new code was the test's. After a power cut, heaters swing together for hours, and the forecast of their no-event draw reached 15 kW for a mean of 8.5. Such homes now count at their nameplates.
It first allowed the models a tenth. Two seeds in 60 passed that, with no kW counted twice: the forecast of a feeder's 20 homes was 14% high, and events took all of it. Such an event states no confidence, and the allowance is now a fifth.
Two seeds added a feeder's spare kW while the other feeder was short from overrides. That is sound, so the fleet's sum now leaves out such shortfalls. Each feeder's own check is as it was.
It also found a fault in the new code. A target that came while its own event's extension was being answered took those minutes for unpromised, and so wiped out a confirmed figure. A target now waits for that answer. And a raise that was planned as the minute turned was promised for the minute before.

Of seeds 200001 to 202000, three failed. Two were the fleet's sum above, and one was [a follower that lagged](bugs/follower_waits_for_anothers_decision.md). Each passed once that was mended, and the rest were not run again.
Version 0.8 fails 18 of seeds 1 to 60: 14 lower targets are refused, 3 confirmed figures are lost, and 1 feeder is overbooked. So the test is a weak detector of overbooking, and `TestARaiseIsPlannedOnWhatHomesHaveLeft` and the outside check each try that directly.
