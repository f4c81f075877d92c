# Scenarios that we had not seen

## The problem

Utilities bring their own files, and everything had been tuned on ours. So we wrote 47 new ones of 1,100 to 2,000 homes, each combining keys as someone looking
for a weak spot would: cold snaps, heavy houses, tiny rural transformers, strips, large batteries, power cuts, deratings, bad links, odd calls.
None showed a violation. Several failed a guard, and heavy houses gave half of what they could.

## Before and after

Virtual runs with seed 7, which was first run when most of the fixes were in. Before is commit 0e3da5d. After is the commit that added this entry, and includes
other work on the planner. **35 of the 47 held every guard before, and 41 after.** Firm kW a home, and the guards that failed:

| Scenario | Before | After |
|---|---|---|
| Burlington's 6 January, IEEE loads, heavy houses | 0.35, reported, recovery, debt | 0.28 |
| The same on 1 January, better insulated | 0.43, reported, recovery | 0.40 |
| Heavy houses, weakly coupled | 0.66 | 0.82 |
| Light air, with walls that last an hour | 0.71 | 0.96 |
| `derated.yaml` | 0.87, recovery | 0.86 |
| `large-batteries.yaml` | 1.03, debt | 0.85 |
| `power-cut.yaml` | 1.12, recovery | 1.11 |
| Every link down for 150 minutes | 0.97, reported | 0.97 |
| Burlington's 6 January, plain houses | 0.35 | 0.28 |
| A limit of 1.0 times nameplate | 0.92 | 0.84 |
| Strips and baseboards at -15 °C | 0.75 | 0.71 |
| Cars in 15% of homes | 0.84, recovery | 0.73, **recovery** (361 minutes) |
| 90 minutes without power, early in recovery | 0.91, recovery, debt | 0.91, **recovery** (393 minutes) |
| 30 minutes without power, just before the call | 0.80, reported | 0.83, **reported** |
| A quarter of homes override in ten minutes | 0.23, delivered | 0.22, **delivered** |
| A power cut during the event, on a quarter of the homes | 0.62, delivered | 0.61, **delivered** |
| The same, on all | 0, delivered, reported | 0, **delivered, reported** |

The other 30 held both times. The losses on tight transformers come mostly from the margin of 1.5% of the limit that the planner gained meanwhile.
`two-node.yaml` went from 0.66 on its own seed to 0.92-1.07 over twelve, one of which fails recovery by a minute.
`northmere.yaml` at `--scale 0.02` went from 1.142 to 1.135, and `textbook.yaml` stayed at 0.704.

## Heavy houses

The first quarter hour sets the firm figure, so learning the walls from the cut came too late. But a thermostat's cycles bend if there are walls, and
a thousand houses show that within two lessons: we read an exchange of 0.21 an hour against a true 0.21, and 2.0 against about 2.

| Tried, on `two-node.yaml` | Firm | Outcome |
|---|---|---|
| One node, its capacity learned in the cut | 0.66 | |
| One node with the capacity of a 2½-hour cut | 0.81-0.94 | Recovery 315-364 minutes |
| The same, given the temperature of the whole house | 0.91-1.03 | Never recovered: long turns were wasted at the top of the swing |
| Two nodes in the planner | 1.04-1.08 | Recovery 333-437: the air dipped between turns |
| And a claim that counts the dip | 1.04-1.08 | Recovery 242-271, though later changes to batteries' claims took it to 451 on one seed of seven |
| Fine steps, 1.4 times the dip, and the cut sized for all of it | 0.80-0.85 | Held, on three seeds |
| The same, not sized for it | 0.92-1.08 | Batteries starved: six of eight failed on debt |
| Fine steps, the dip, and the cut sized for a third of it | 0.92-1.07 | Chosen |

Until the walls are known, their misses pass for weather, by up to 2 °C. Skipping the first surveys everywhere cured that, and made a wrong forecast slow to correct for
ordinary houses, which two tests caught. They are now skipped only where walls appear. Three did a little better than four; that may be luck.

## A heater that never stops

In the cold snap the baseline sank by 3% during the cut. I blamed the history's estimate of warming and reworked it, to no effect. The cause was in the fit: a house that holds steady
at full power is explained by any loss if its warming is zero. Warming hit its lower bound, and the loss, a ratio to it, collapsed. Cooling is now solved after the bound.

## Limits below the normal load

Turns must fit under the limit, so after a derating 7% of homes were still cold at dawn, and in deep cold batteries stayed empty. Those devices are now let go under the no-event peak.
Half a standard deviation of the thermostats' swing below that peak gave added overload on one seed of three. A whole one, and the forecast's error, held on six of six.
Applied to noisy streets that merely lacked room, it made recovery with cars 25 to 50 minutes later, so it needs the peak itself to be over the limit.
Spending less of the batteries on such transformers changed nothing, and was dropped.

## The report

- A silent battery's energy was spread evenly, though it covers its heater's early turns. Following the heater's plan, with the next change, took the worst error from 0.136 to 0.03 kW a home.
- Blending each thermostat's modelled cycle into the baseline, by 0, 0.3 and 0.6, gave mean worst errors of 0.053, 0.046 and 0.048 over 24 runs. We use a third.
- Homes that an event leaves alone read 0.4 °C too cold on a feeder of strips. Distrusting them by 8 °C cured that, but failed the guard when the forecast was 3 °C out and the call came early. We use 1.5 °C.

## What is left

- No plan can cut load that is not there, or replace a quarter of the homes. Those promises break.
- After a power cut before the call, the report's worst error fell from 0.87 to 0.14 kW a home, which is still too much: the echo of the pick-up is overstated.
- Four events in three days of a cold snap failed recovery on two seeds of four, by up to an hour, on the evening after a morning event. One of the two failed `reported` as well.
- At -20 °C and falling we give only 0.15 to 0.45 kW a home, as there is no trough to repay in. Heat debt ends near 0.1 °C of the 0.25 allowed, but a looser target gained only 0.03 kW.
- A storm reserve on half the homes of a battery-heavy feeder delivered 80% to 91% on one seed of four.
