# A new plan says nothing of the past

An acceptance run with no majority from mid-cut until 25 minutes into recovery reported a mean of 901 kW against 1,190 delivered, though its total energy was right to 1%.

A gap is filled in the shape of the plan that the device holds. But a device that returns is replanned within seconds, before the next minute's booking, and a plan's caps begin when it is made. The held minutes before that were taken for normal running, and so were given a share of recovery's energy.

Each entry now remembers the plan held at its last booking, and uses it for the minutes before the new plan begins. `TestAGapFollowsThePlanThatWasHeldInIt` gave a mean of 2.9 kW for a true 4.0, and now gives 4.0.
A smaller acceptance run with every server down over the end of the cut then reported 144 kW against 161.

Saving that plan with the totals would be exact, but would write every device's plan again every few minutes. So a new owner starts from the plan that it finds, and minutes between the last saved totals and the start of that plan are still taken as normal, which under-reports.

## Releasing many homes at once

An operator's release is an override, so it is not booked. In the owner's test rig, 20 heat pumps had 36 kW of room, and some were released ten minutes after a two-hour cut.

| Released | 0 | 2 | 5 | 8 | 12 | 16 | 20 |
|---|---|---|---|---|---|---|---|
| Minutes over the limit | 0 | 2 | 2 | 2 | 5 | 119 | 125 |
| The same, with the neighbours cut off | 0 | 35 | 36 | 65 | 105 | 118 | 125 |

From 2 to 12 the transformer showed as at risk. At 16 and 20 nothing did, so there is now an alarm for it. Making a release wait for headroom was not tried:
it is made for a resident who needs heat, and whose own override would do the same at once.
Released homes have since been made to [take turns](catching-up.md) where they must.

## Filling a gap

When a silent device returns, its total says how much it drew, but not when.

- The energy is given the shape of its plans, and of any override, floor run or loss of its clock that it reports. If it was sent plans meanwhile, the energy shows which it took. A surprise goes first to the minutes outside the cut.
- A house is run on from its last known temperature, at the power that its heater was last seen to use. A battery follows its home's load and its heater's plan.
- If a heater was overridden, or left alone for two hours before a cut, its thermostat is run in houses of several sizes. Those count most that give its total, and the temperature that it returns with.
- If its total moves in steps, the estimate stands until the total next moves, or for 65 minutes. Totals that have fallen are not believed for five minutes.
- Totals are committed together with how far each device was counted, so a failover is a gap like any other.

A wave of overrides while most links are down can put the report out by 0.08 kW a home. With a model that is only minutes old, the row of a home that overrode while offline is out by about 0.2 kWh, and at worst 0.8.
