# An estimate from a utility's own files

## The problem

A planner's first question is how many firm kW their own feeders would give. To answer it they had to run a cluster, or learn to write a scenario.
`rebound estimate` builds a simulated fleet from the files of an import, and plays it through the real planner and ledger. A formula would be quicker, but would know nothing of transformers, comfort or recovery.

## What the files do not say

No import file says how a house is built, and that matters most. These are firm kW a home, for 600 heat pumps and a cut of three hours:

| Build | At −11 °C | At −19 °C |
|---|---|---|
| Cools slowly, single speed | 1.03 | 0.99 |
| Cools quickly, single speed | 0.69 | 0.63 |
| Cools slowly, variable speed | 1.13 | 0.61 |
| Cools quickly, variable speed | 1.10 | 0.72 |

So with no device history all four are played, and the range spans them. With a history, each home lives the same week in each build, and its hourly swings are compared with those that were read.

Giving each home its nearest build did badly, since a variable-speed unit hides how its room cools. Now the fleet's shares decide where a home's own history cannot.
That change came with fits of batteries' daily use and cars' habits, and the three were not measured apart:

| Fleet | Error before | After |
|---|---|---|
| `rooms` | +24% | −1% |
| Seed 1000 | +16% | +9% |
| Seed 1001 | −18% | −19% |
| Seed 1002 | −17% | −10% |
| Seed 1003 | +28% | +15% |
| Seed 1004 | −11% | −28% |
| Seed 1005 | −5% | −7% |

In mild weather, about a quarter of single-speed units in quick rooms still pass for variable speed.

## Other choices

- **At least three plays.** One play of 600 homes varies by 8% with its luck alone. So a single date is played three times.
- **Only the coldest day runs through the night.** The others stop at the end of the cut. That took EPRI's circuits from 607 to 462 seconds of processor time.
- **The plain programme gets the same ask.** At first it was asked for rebound's mean cut, which made it look weaker than it is. It now often gives more kW, and the page says so. It was later given [a second form](#a-fair-plain-programme). It is charged for any new peak that it makes, as rebound is.
- **Like feeders share a sample.** A few transformers from each of hundreds of feeders would be too few for the planner to take turns among.

## The first trials

Each fleet was written out by `rebound sim export`, and estimated from those files alone. It was then run itself, with a cut of three hours from 17:00, an ask that it could not meet, and a true forecast. Each truth is one run, with luck of its own.

| Scenario and scale | True firm kW a home | Estimate | Error |
|---|---|---|---|
| `neighbours`, 0.7 | 1.00 | 1.03 | +3% |
| `northmere`, 0.002 | 1.16 | 1.17 | +1% |
| `deep-cold`, 0.002 | 0.66 | 0.67 | +1% |
| `cold-week`, 1 | 2.35 | 2.33 | −1% |
| `all-electric`, 0.002 | 1.71 | 1.66 | −3% |
| `rooms`, 0.6 | 1.25 | 1.12 | −11% |
| `real-homes`, 0.25 | 0.87 | 0.74 | −15% |

An eighth, `two-node`, was run by mistake with only 40 homes, and was 45% high. One run of so few says little, and it is left out.

Built-in scenarios were used while the method was written. So twelve drawn nights with no faults were chosen afterwards, before any was run. Each has about 1,300 homes, with such flaws as wrong power readings and devices that ignore plans.

| Seed | True | Estimate | Error | Seed | True | Estimate | Error |
|---|---|---|---|---|---|---|---|
| 7100 | 0.89 | 0.73 | −18% | 7106 | 0.76 | 0.66 | −13% |
| 7101 | 1.94 | 1.73 | −11% | 7107 | 1.05 | 0.63 | −40% |
| 7102 | 0.38 | 0.25 | −33% | 7108 | 1.33 | 1.32 | −1% |
| 7103 | 1.10 | 1.01 | −8% | 7109 | 1.28 | 1.39 | +9% |
| 7104 | 0.74 | 0.60 | −19% | 7110 | 1.32 | 1.33 | +1% |
| 7105 | 0.69 | 0.54 | −21% | 7111 | 1.02 | 1.01 | −1% |

The aim was 15%, and five of the twelve miss it, all on the low side. The page's range was a tenth each way. After these trials it was widened to a quarter above, so they are no test of that range.

The cause of the low estimates was not found then. On seed 7107, the fitted homes gave far less than the dispatcher reported. The gap closed when their backup strips were taken away, and was small when they were not fitted to history.
Two causes were tried:

- Two thirds of that fleet's thermostats report their nameplate, which may pass for a leakier house. With true readings the error went from −40% to −31%, so that is part of it at most.
- Four of the five misses have sun, which is not played and may pass for a tighter house. Fitting only to the hours of darkness helped one fleet and harmed two, and was not kept.

| Seed | True, on a later build | Error, fitted to all hours | Fitted to the dark |
|---|---|---|---|
| 7100 | 0.71 | +2% | −15% |
| 7102 | 0.52 | −50% | −81% |
| 7107 | 1.05 | −40% | −28% |

Two of those truths had moved by a fifth or more since the trials above, while their estimates had not. The forecasts had changed in between, in how they treat lockouts and misfits. Seed 7102 is at −20 °C, where a third of its heat pumps lock out, and the estimate plays no lockout.

## Finding the causes

The drawer of nights had changed, so seeds 7100 to 7123 were now other fleets, with hubs and timed holds too. They served for development, with one play of each estimate. Only 14 of 23 were within 15%, and the errors ran **both ways**, from −27% to +53%. So "it tends to be low" had been chance.

Two things found the causes, where comparing cuts had not. One was to print each fitted trait beside the true one, on 200 homes. The other was to play the *true* fleet with one trait changed.

| Cause | How it showed | Cure | What it gave |
|---|---|---|---|
| Hubs and clouds were not played | A fleet on timed holds was 53% high | Two options | +53% to −8%. With 30% on timed holds, −26% to −11%, along with the sun |
| Variable-speed units passed for single-speed | With bursts of other load or night setbacks, only 20 to 75% were recognised | Play bursts, read setbacks from indoor temperatures, and compare only the hours of darkness | 70% or more recognised |
| Sun passed for a tighter house | Heat loss was 9 to 21% low wherever there were windows and sun | Fit the loss by night, and the fleet's windows by day | Windows of 4 m² were found as 3.5 to 6, and none as under 0.9. Seed 7114 went from −26% to +1%, along with the air |
| One size of air served all quick houses, and grew with the nameplate | A true fleet with 30% more air was admitted 8 to 16% more | Four sizes, chosen as below | True means of 1.05 kWh a degree were found as 0.93 to 1.26, and of 1.7 as 1.61 to 1.92. Seed 7116 went from +40% to +16%, and 7119 from +29% to +15% |
| Thermostats read exactly | The true 7107 gave 0.70, and 0.87 with sound devices | Find the step, from how often an hour's mean is a whole number of steps | Every step of 0.5 °C or 1 °F was found, and one of 0.1 in three. Alone: 7103 from −21% to −1%, 7109 from +19% to +3%, 7113 from +20% to +8%, 7107 from +26% to +19%, 7123 from +17% to −10% |
| Lockouts were not played; a daily battery began every run as at 16:00, and had no panels | By reading the code | An option; its charge by the hour, and panels from its morning's charging | Not measured apart |

The estimate counts its cut as the judge does, so that was no cause. Nor were the heat pump's table of speeds (2%) or a fifth less heat in the walls (0 to 2% of the cut), which is lucky, since no history shows the walls.

### Telling the air from a history

A heater's cycle lengthens with the heat that the air holds, so its hourly means swing more. But a cycle that fits an hour exactly shows no swing at all.

| Tried | Result |
|---|---|
| Compare each home with its own simulated week, allowing a fixed spread of 0.35 in the logarithm | The true spread is 0.3 in slow houses, and up to 1.1 in quick ones. Half of the middling houses passed for slow |
| Scale all airs by the ratio of read to lived swings | It runs away beside a cycle of an hour: a true 1.05 became 0.6 to 2.25 |
| **Compare each home's swing, and its correlation from hour to hour, with all its simulated peers'** | Kept. It needs no spread to be assumed |

### Not kept

Scaling each kind of heater's readings by its transformers' meters, to undo thermostats that report their nameplate. It found 0.87 to 0.97 for those, about rightly. But it also found 0.81 to 0.88 for sound heaters in three fleets. Two of them have bursts of other load, which heat the house and so rest the heater.

## Fresh trials

Seeds 7200 to 7211 were played once the method was fixed, and none was left out. Each estimate is the mean of three plays, and each truth is one.

| Seed | True | Estimate | Error | Seed | True | Estimate | Error |
|---|---|---|---|---|---|---|---|
| 7200 | 0.98 | 0.96 | −2% | 7206 | 0.34 | 0.36 | +6% |
| 7201 | [−0.74](bugs/baseboards_behind_hubs_dip.md) | 0, its least | | 7207 | 0.44 | 0.44 | 0% |
| 7202 | 1.25 | 1.34 | +7% | 7208 | 0.55 | 0.58 | +7% |
| 7203 | 1.12 | 1.13 | +1% | 7209 | 1.40 | 1.36 | −2% |
| 7204 | 0.60 | 0.60 | 0% | 7210 | 1.64 | 1.31 | **−20%** |
| 7205 | 2.09 | 2.05 | −2% | 7211 | 1.23 | 1.15 | −7% |

These were kinder than the development fleets. Of those 24, four were still over 15% out when last played, with one play each: 7107, 7116 and 7118 by +16 to +19%, and 7112 by −39%, of a cut of 0.12 kW a home. The built-in scenarios were not tried again.

## A fair plain programme

Switching off with a random restart makes the worst rebound, which flattered rebound. Now [the rival's](a-fair-rival.md) setback is played too, and the better is shown. A search for its settings would take longer than the rest of the estimate, so it has one depth, and a course that follows the share of quick houses.

| On the built-in sample | Firm kW | Peak, against 3,320 with no event | Overloaded, of 110 |
|---|---|---|---|
| Switching off | 301 | 3,600 | 4 |
| The setback | 231 | 3,050 | 0 |
| rebound | 255 | 3,300 | 1 |

On EPRI's two circuits, with a quarter enrolled, the setback and rebound both give 1,370 kW, and overload 1 and 0 of 1,352 transformers. So where few homes are enrolled and transformers have room, rebound gains little on a good setback.

## What is not solved

- Seed 7210 was not traced. A real single-speed unit loses capacity in the cold, and the estimate's does not, so its houses are fitted about a fifth too leaky. That counts in full once they lock out. Try a third kind of heat pump, with the curve of `real-homes`.
- A fleet with only variable-speed units shows nothing of its houses, and keeps the guess of half slow and half quick.
- A sampled estimate was not compared with a whole one at full size.
