# One permit for each device

## The problem

The system worked out its own intentions afterwards. A cancel left a `Recall` of ten fields on each device. The reconciler and the planner both acted on it, and replicas worked out from each new plan's caps whether it was met.
The owner turned all that into a `Mandate` of eight fields for the planner, and invented an order with event 0 so that a cancelled event's homes had something to recover from. A dry run built its own mandates by other rules.

Nothing said when a device *may* be held. Replicas knew only some times when it may not, so they would book any hold for an event that nobody had called. And a home's page could give times, but no reason.
A review put 14 of 89 open bugs down to holds of different kinds meeting.

## What was chosen

`shard.State.Permit` gives a device's spans from the orders in force, and package `permit` judges a plan against them. [The manual](../docs/changes.md#permits) has the rules.

- **A cancel writes one minute on its event,** `FormerEnd`. Restores, redated cuts and moves used to mend every recall, and now have nothing to mend.
- **Bookings name their purpose.** That tells a planner's answer to a cancel from a copy of the old plan with a new pickup schedule.
- **A dry run asks the same function,** with one event supposed. So does the owner before it reserves plans for an event that the shard has yet to hear of.
- **Leaders have one path at both levels.** Below level 7, replicas still write recalls, and one function reads a recall as what level 7 would have kept. The upgrade converts them with that same function.

A permit takes about 0.35 µs to make and check, or 1 µs in a shard that remembers 300 events. The old check took 0.2 µs. Both were timed on one core of a busy machine, for a device with one plan.

## What could not be a pure function of the orders

I hoped to keep nothing on the device. Two facts are not in the orders, or in a plan: what the plan was made for, and whether the home was cut or warmed before the cancel reached it.

| Option | Result |
|---|---|
| Judge a plan by its minutes alone | Not built. A shortened cut that goes on for three hours lies wholly within its recovery span. The planner may rightly keep a warm home waiting for two, so no bound on depth tells them apart |
| Store each plan's spans beside it | Not built. It is the cleanest, but costs about 90 bytes a device by my estimate, on every server, and level 6 could not store it |
| Tell a home that has borne a cancelled cut by what its plan held | 9 cases of 3 tests failed. Plans drop the steps that have passed, so up to 9 homes of 20 that had been cut stayed outstanding. And a hold that a first wave had no room to take away made a home count as cut, so 4 that were still held showed as in force |
| A `Rebooking`, written only by bookings that follow a cancel. Chosen | Six fields. A home has borne the cut if it kept a plan from before the cancel for 15 minutes |

So the rules for minutes that were given up are mostly the old ones, moved. The shares went: they let a withdrawal meet a cancel beside a smaller cut, but since [one planner](one-planner.md) no withdrawal touches such minutes.

Protection's plans are still known by having no event, cut or restart slot. A device that sends its plan back after a restore says nothing of its booking, so a stored purpose would need that rule beside it. Replicas now refuse such a plan in a booking for a cut.

## What the replicas' new check found

I logged every plan that the permit refused and the old rules allowed, through the owner's tests and both simulators' tests.

| Plans | What they were | What was done |
|---|---|---|
| 750 | Protection's turns began 2 to 17 minutes before their order, which the manual did not say | The span begins half an hour early, and the manual says so |
| 11, in one night | While ending an order, a wave put a battery's refill off by 13 hours | They stay refused. Its old plan ends sooner |
| 1 | An event's plan lengthened a turn from an ended order by nine minutes | It stays refused |

The simulators' tests had none. Writing the naive twin showed me a way round the check in two steps. A plan that added no hold could name an event outside its scope, and that event's spans then counted for the next plan. A plan may now name only what the permit has.

## What it cured

| Bug | Before | Now |
|---|---|---|
| [A cancel between two other cuts](bugs/cancel_before_tomorrows_cut_makes_new_peak.md): seeds of 40 over 108% of the no-event peak | 9, at worst 138% | 0, at worst 104% |
| [A cancel in a pickup](bugs/cancel_in_pickup_leaves_cut_in_plans.md): homes of 20 outstanding 80 minutes later, on 12 streets | 19 or 20 | 0 |
| [Two cancels](bugs/two_cancels_leave_homes_outstanding_all_night.md): homes of 20 outstanding for the first | 18 | 0 |

I expected the permit alone to cure the first. It did not: the owner and the planner still differed on which orders were in reach. With the later cut near enough to be planned, or with no earlier cut, 12 seeds each stayed under 105%.

For the second I first took over with a plan that had only the pickup's turns. That left 2 to 17 homes outstanding, probably because the catching up after such a plan needs room. Keeping the old caps until protection has made them afresh needs none.

## What is left

- A programme's limits are not in the permit. The planner shares them out among events, some of them still undecided, and a rule in replicas that differed from its own would refuse plans that a promise rests on.
- A shard forgets a protection order as it is ended. Its homes' time to leave is the planner's, and a page puts their turns down to the last order that covered them.
- A plan can leave its permit by time alone, and the owner takes up to five minutes to [notice](bugs/home_leaves_permit_unnoticed.md).
