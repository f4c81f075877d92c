# More kW behind hubs

## The problem

Behind [hubs](a-hub-in-the-home.md), `real-homes` was promised under half of what it was with firmware, and `real-homes-cold` an eighth. Yet rooms ended a cut only 0.9 °C cool, and almost none reached its floor.
A throwaway build printed the planner's verdict at each depth that it tried, its excess over the ceiling by step, and the true cut by minute.

Unless a row says otherwise, figures are kW a home on one feeder of 1,000 such homes.

## No setpoint above the resident's

A dead hub [left its boost standing](bugs/hub_leaves_setpoint_too_high.md). No thermostat that we drive has a timer for a setpoint, so the only safe boost is none.
The [brief raise that started a run](trying-the-hub.md#turns-that-go-unused) had the same flaw for a few seconds in each turn, and went too. The planner now expects a thermostat to wait for the bottom of its deadband.

That has a price. On `pickup` (scale 0.1, seeds 1 and 2) the rise in load after an outage went from 49% and 47% of the twin's to 63% on both, and the time over the limit from 10% and 6% to 20% and 18%.
A planner that did not expect the wait gave 61% and 69%, and failed `over_limit` on one seed of two of `two-peaks`.
Expecting the wait at first cost that scenario's evening, since homes still won turns that they would not use, and were then held. Bidding only for what they will draw took its promise from 0.67 to 0.77 (scale 0.15, four seeds). With the raise it was 0.80.

## What bound the promise

These are the worst step of the first plans, before the margin of about 0.08, on seed 1.

| Change | Worst step | Kept |
|---|---|---|
| Firmware, for comparison | 0.79 | |
| Hubs, as they were | 0.45 | |
| As a trial, part-power caps, which no hub can keep | 0.55 | |
| As a trial, the whole depth to the floor | 0.53 | |
| The floor is where the held thermostat really starts, worked out from the resident's setpoint. It had been half a degree higher for all. With the wait above | 0.51 | yes |
| With that, a run goes on to the top of the lowered deadband | No change | yes, since it is so |
| With that, the mark at which a home must run stays where it was as the cut ends. Its moving had made a spike of 0.37 at full depth | 0.51 | yes |
| With that, five minutes less of coasting are allowed for | 0.52 | |
| With that, air is brought up three times as late before recovery is due | 0.58 | yes |

Our first guess was the floor. It was the feeder's ceiling: with firmware an inverter that is owed a little heat gets a little, and behind a hub it gets a whole turn, which also warms its walls.
We took that last rule out again for a while, since over eight seeds it gains only 0.02, and puts recovery off by an hour. A factor of two was no better.
But once recoveries were given more room, four of six runs without it passed the feeder's ceiling (103.1 to 103.9%, at scale 0.4), and none with it. Those recovered in 319 to 347 minutes, against a limit of 360.

Leaving a warm inverter on, to spare it another start at full power, gained 0.01 and was not kept.

## What bound the delivery

The true cut then dipped between its 20th and 40th minutes, and one run of four failed `delivered` at 1,500 homes. With the servers killed after the call there was no such dip, so replanning made it.

A replan would end a turn that had just begun. The hub declined, since the thermostat keeps its minimum run, and the neighbour took the turn as well. The planner now knows that such a run is locked.
Declines fell from 193 to 15 in two hours. We expected that to mend the dip, and it did not.

The cause was the inverter. When its setpoint jumps back up it runs flat out and overshoots, where the planner had it stop at the setpoint. Means of seeds 2 to 9:

| The planner expects | Admitted | Firm | Runs with firm under admitted |
|---|---|---|---|
| No overshoot | 0.51 | 0.51 | 4 |
| Half a deadband, in a turn's first step only | 0.51 | 0.53 | 2 |
| A quarter of a deadband, always | 0.49 | 0.57 | 0 |
| Half a deadband, always. Simulated homes then end the night too warm | 0.49 | 0.59 | 0 |
| **Half a deadband, once after each hold** | 0.49 | 0.58 | 0 |

## In deep cold

A turn that covers a defrost books 10.7 kW for a unit that draws 3. Until a home has answered it is also charged its normal draw, so first plans leave out about half of the homes. That still binds `real-homes-cold`.

| Change | Result | Kept |
|---|---|---|
| The check that the ledger has room for a leaving unit's strips compared them with that large turn, and so always passed | The depth that recovery allows rose from 0.42 to 0.72 | yes |
| Count the defrosts' heat in a turn | No more was promised. Time over the limit was 111 to 124% of the twins', against 97 to 117% (three seeds) | |
| Let such units leave in place of a turn | 0.02 more in first plans | |
| Give units that run strips the deeper floor too | 0.15 and 0.21 promised, against 0.08 and 0.11, but both runs failed `over_limit` (scale 0.4) | |

It still fails `over_limit` or `reported` on some seeds, as it did before.

## The result

On seeds 41 and 42, which no choice was made on, `real-homes` at scale 0.4 went from 0.38 and 0.27 admitted to 0.51 and 0.37, and from 0.39 and 0.31 firm to 0.58 and 0.44.
Much of that is owed to changes made meanwhile for all homes, which give a recovery more room. Before those, the rules here had taken seeds 8101 and 8102 only from 0.39 and 0.32 to about 0.44 and 0.36.

## What is left

An inverter would give most at a steady, lowered setpoint. A plan cannot say that, and the ledger would have to charge its whole nameplate meanwhile. Both would need to change.
