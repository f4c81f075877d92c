# One planner

## The problem

[The reconciler](the-reconciler.md) began as a way to let homes go with no planner. It grew to 2,200 lines, with a house, a feeder ceiling, an auction and margins of its own, but no joint simulation.
It alone worked in a freeze, after a restore, beside a reservation and after a cancel before the start, and seven open bugs lay in those states. A trial showed that a freeze needs two changes at once: the planner must run, and plans must be allowed to end later.

## What was chosen

Those states became a `Mandate` on each device. The planner's plans for them are booked as withdrawals, so replicas check that they start no cut.
Where no cut stands, the owner adds an *aftermath*: an order in the past that asks for nothing. Every rule of recovery then works unchanged, where a timeline with no cut would have needed a case in each.

About 750 lines of the reconciler are left. They count what is outstanding, and make the changes in which there is nothing to choose. An excluded home stays there: it gets one turn until it has caught up, and a medical one must not wait for a simulation.

## Deratings and overrides in a freeze

The owner's rig, with 20 identical homes that peak at 57 kW with no event. 48 streets were derated to between 35 and 54 kW, from 10 to 260 minutes after the call.

| | Streets over 60 kW: frozen, not frozen | Worst peak when frozen, kW | Streets with a home under 19 °C: frozen, not | Plans a device when frozen |
|---|---|---|---|---|
| Before | 42, 1 | 74.3 | 1, 0 | 7 |
| The planner runs, and holds no home that is free | 17, 3 | 64.9 | 2, 2 | 28 |
| A home that is let go for a while in its recovery may be held again | 1, 3 | 60.9 | 2, 2 | 28 |
| Withdrawals take turns at once, and do not first give the planner 150 s | 2, 1 | 60.9 | 1, 1 | 29 |
| Where the normal draw passes the limit, a turn is uncapped and not taken. Chosen | 1, 0 | 60.1 | 1, 0 | 29 |
| In place of that, the simulation gives no turn beside homes that are let go | 6, 5 | 64.1 | 0, 3 | 22 |

So a freeze now costs as many plans as any other time. Of 24 streets on which 4 to 12 homes override in a freeze, 10 passed their limits before, by up to 18.7 kW, and 4 do now, by up to 8.1.

I expected the planner and the withdrawals to fight, and built the 150 s of patience for that. It gained nothing: until the last turn has gone, the ledger lets no home go past the limit.

A freeze was to be planned on the last committed forecast. But load that rises in one must still take turns away, and a passing surge must not take them for good. So other load is the greater of the forecast from before the freeze and the present one. Temperatures stay live.

## Cancels in preheating

300 homes on roomy transformers, which peak at 451 kW with no event, cancelled nine minutes before the start. Each cell is for 25, 60 and 100 minutes of notice.

| | Held 45 minutes on | Peak in six hours, kW |
|---|---|---|
| Version 1, before | 116, 123, 118 | 515, 541, 644 |
| Version 1, coolest first | 138, 144, 122 | 612, 744, 827 |
| The same, and only where the simulation sees no echo | 139, 144, 122 | 616, 742, 824 |
| Furthest from the setpoint first | 66, 65, 24 | 614, 672, 702 |
| Turns for all, until they are warm | 144, 143, 135 | 540, 537, 599 |
| By lot, unless about to call | 80, 92, 66 | 526, 627, 722 |
| The same, with turns after half an hour. Chosen | 93, 106, 87 | 520, 551, 644 |
| Thermostats that resume, all at once. Chosen | 0, 0, 0 | 451, 468, 501 |

Coolest first looks fairest, and is worst: the long runs start first and the short ones last, so all reach the top of their swing together.

Following a resuming thermostat's own call through an ordinary recovery gained nothing: four seeds of `rough-night` had 4 transformers with added overload in all, against 5. So it is followed only after a cancel.

## Homes that miss a cancel

They were first treated like preheated ones, and left as soon as they were warm enough. Returning a few at a time, each batch took all of the feeder's room for good, and it drew 661 kW against a no-event peak of 440.
Leaving them to whole rounds gave 598 to 635. Giving them turns as well, which a later round can take back, gave 410.

## Releases

A release was checked by a load model of its own, in which neighbours went back to their normal draw as their plans ended. It now uses the ledger's sums, only in the minutes to which it adds, with reachable neighbours held for as long as it takes.
On 16 streets with limits of 47 to 60 kW and 3 or 8 overrides, 30 of 64 releases were refused before, and 14 are now. The peak was the same on 8, lower on 5 and higher on 3, by up to 7 kW. Those three had limits within 3 kW of their normal load.

## With the new sizing

The tables above are from before a section was sized only once. With that, 1 of the 48 derated streets passes 60 kW, frozen or not, and none has a home under 19 °C. Of the 24 with overrides, 6 pass their limits, by up to 9.1 kW.
After a cancel in preheating, version 1 peaks at 520, 561 and 659 kW, and thermostats that resume at 456, 465 and 509.

`TestOrders` passed 4,999 of 5,000 fresh seeds. In seed 42002134 a booking was committed 17 minutes after it was made. The judge had meanwhile moved a battery's debt six minutes on, and counted those minutes twice.

## What is left

- The ledger charges a thermostat that resumes for a run that it may not make, so tight transformers free them in waves.
- Until an upgrade is finished, a plan cannot end later in a freeze, and a warm home that waits over an hour after a cancel in one counts as outstanding.
