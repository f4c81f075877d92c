# Mirrors

## The problem

Reports were 0.1 to 0.6 kW a home out in heavy houses and with inverters. Each earlier fix had added a rule for one way in which the weather could hide from a cut: gusts, fronts, a surplus, a loop, fading sunshine.

Figures are the worst 15 minutes' error over what the guard allows, so under 1 passes, as the mean of two to five seeds. They are the seeds that the choices were made on; [the band's entry](an-honest-band.md) has fresh ones.
A throwaway build recorded what the models were told, and the truth for each class of device. Replaying that took 3 s for a run's 15 to 100, and gave the run's own error to within 0.01 kW a home, or 0.05 where counters are coarse.

## The error, by cause

| Scenario | Cause | kW a home |
|---|---|---|
| `plain-inverters` | The units' loops were still swinging, with a period of six hours | -0.09 rising to +0.10 |
| `all-inverters`, one seed | Houses that never cycle had shown no walls, and their slow cooling passed for a thaw of 10 °C | -0.6 |
| `two-peaks` | The zone's weather was surveyed from houses whose walls were still cold or warm from a plan | -0.3 to +0.3 |
| `thin-morning`, `all-strips` | Relays report 4 to 7% more than they draw | +0.05 |
| `thin-morning` | The walls of homes with setbacks give heat at night and take it back at dawn, which history taught as every home's free heat | +0.05; +0.2 in the forecast |
| `real-homes` with a wind | Not seen | -0.22 |
| `thin-morning` | The judge's truth has the luck of the unenrolled homes' cycles in it | ±0.03, and no report can know it |

## The idea

A baseline of normal draw is wrong in proportion to the whole draw, by whatever the weather hides. But the difference between a house and the same house with no plan obeys no weather at all: only the heat withheld, and what air and walls store.
So the mirror is given each minute's miss of the real house. Its error is then in proportion to the reduction, and comes from three numbers that a cut shows well.

## Learning the three numbers

| Tried | Result | Kept |
|---|---|---|
| An extended Kalman filter for each house, with a second stage for what they share | 3.1 over one seed of four scenarios, for 2.6 before. While a heater is steady, the filter learns from the movement of its own estimates: the walls' rate went to a tenth of the truth, and plain houses got an exchange of 1.7 | |
| The same, linear in the warming, and feeding the mirror | 3.2 | |
| Least squares on measured signals alone, with walls of three fixed rates, and random effects over the zone | 1.46 at once. The exchange comes within 2% | yes |
| Learn the walls' rate from thermostats' cycles too | It fell to half of the truth over a night. A sensor's error is in both the rise and the walls, and their product has a mean. `all-strips` 1.43, against 0.85 without | |
| Put every common miss down to the weather | A wrong rate confirms itself, if all homes are held at once: 6% low with no wind, 13% with one | |
| Put none down to it | `real-homes` with a wind 2.8 | |
| Only a miss that comes within minutes | A slow wind 6% low | |
| And meanwhile learn the rate only from how houses differ | Within 4% | yes |
| Learn what strips give against the compressor | It went to its bound, since strips that hold a house answer every draught | |
| Learn the part-load curve, within 0.08 of the usual; within 0.03 | `all-inverters` 1.54; 1.15. One cut shows little of it | 0.03 |

My wrong guess was that hours of fine readings from a thousand houses would show the walls' rate before any cut. They show it precisely, and wrongly.

## Each further change, by itself

| Change | Gain |
|---|---|
| Compare meters ten minutes apart, not three, less what all streets did together | `all-strips`' bias from +0.15 to +0.06 kW a home |
| An inverter that no plan has touched is its own baseline | `real-homes-cold` from 2.2 to 1.1, with the next |
| Study no step in which strips hold a house | |
| Space the phases out again after each fit, until the house is known | Light air, an hour after the first report: 0.56 to 0.26 |
| Study nothing for 84 minutes after a long silence | A power cut at sunset: 2.3 to 1.05 |
| Rest the mirror's compressor after a power cut | The worst quarter hour from 0.23 to under 0.1 kW a home |
| A plain house leans a fifth of the way to its shadow, not a third | `weak-heat-pumps` from 0.75 to 0.50; others within 0.06 |
| A calibration does not fade in an event; a sure one is used sooner; the nameplate takes up what others leave | One seed of `all-strips` from 1.30 to 0.78; `low-watts` from 0.70 to 0.41 |
| Homes with setbacks count a tenth in the free heat | `thin-morning`'s forecast from +0.19 to +0.08 kW a home |
| Sunshine fades in the forecast | `real-homes` from -0.03 to +0.02, `all-strips` from -0.22 to -0.16, but `real-homes-cold` from +0.13 to +0.21 |
| Count a defrost's strips alike above and below the rating | `real-homes-cold`'s forecast by -0.05 |
| Slopes on the weather after dark only | `real-homes-cold`'s forecast by -0.07. With fading, it costs `real-homes` 0.12 kW unless the planner doubts inverters less |

## Coarse sensors

Feeding the mirror through steps of 0.56 °C gave 3.2 in heavy houses, and 2.9 in plain ones. Using the reckoned temperature between steps was worse, and so was taking the rounding's variance out of the sums.
So such a mirror gets nothing from its house. It runs on the zone's weather, plus what such houses lately drew beyond their mirrors: 0.67, against 1.5 without that.
Plain on-off houses have no mirror. Their baseline was already at 0.2 to 0.5.

## Before and after

| Scenario | Before | After | Scenario | Before | After |
|---|---|---|---|---|---|
| `plain-inverters` | 1.51 | 0.46 | `all-inverters` | 3.15 | 0.93 |
| `two-peaks` | 2.22 | 0.91 | `all-strips` | 0.80 | 0.62 |
| `thin-morning` | 1.61 | 0.91 | `preheated-rooms` | 0.76 | 0.54 |
| `real-homes` at 0.3 | 0.79 | 0.70 | `real-homes`, a slow wind | 3.10 | 0.75 |
| `real-homes-cold` at 0.3 | 0.98 | 0.57 | `all-strips`, a weak wind | 1.62 | 0.85 |
| `untidy` at 0.003 | 0.70 | 0.74 | `real-homes`, a power cut at sunset | 7.95 | 1.35 |

A mirror costs about 1.2 µs a minute, and 300 bytes in a save of 1,400.

## What is left

- The planner still plans with each house's lessons, not its tracker, though the tracker knows an inverter's walls far better.
- The forecast of heat pumps on their strips is 0.15 to 0.3 kW a home too high in deep cold, and that of light air 0.15 too low at sunset.
- Unenrolled load was not tried as a witness of the wind. It would help only where sensors are coarse.

## Smaller rules

A mirror is run at five places in its thermostat's cycle. What a house has not shown of the heat that it stores is taken from the others of its feeder and weather zone.
Under a plan, a loss of more than about 6 °C beyond its neighbours' is not passed on.

A heater with no mirror has its normal draw as its baseline, leaning a fifth of the way to where its thermostat would be in its cycle. After an outage or a change of setpoint, its house is run until up to eight hours after it is back in the deadband.
