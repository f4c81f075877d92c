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
- **The plain programme gets the same ask.** At first it was asked for rebound's mean cut, which made it look weaker than it is. It now often gives more kW, and the page says so. It is charged for any new peak that it makes, as rebound is.
- **Like feeders share a sample.** A few transformers from each of hundreds of feeders would be too few for the planner to take turns among.

## Trials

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

## What is not solved

The cause of the low estimates was not found. On seed 7107, the fitted homes gave far less than the dispatcher reported. The gap closed when their backup strips were taken away, and was small when they were not fitted to history.
Two causes were tried:

- Two thirds of that fleet's thermostats report their nameplate, which may pass for a leakier house. With true readings the error went from −40% to −31%, so that is part of it at most.
- Four of the five misses have sun, which is not played and may pass for a tighter house. Fitting only to the hours of darkness helped one fleet and harmed two, and was not kept.

| Seed | True, on a later build | Error, fitted to all hours | Fitted to the dark |
|---|---|---|---|
| 7100 | 0.71 | +2% | −15% |
| 7102 | 0.52 | −50% | −81% |
| 7107 | 1.05 | −40% | −28% |

Two of those truths had moved by a fifth or more since the trials above, while their estimates had not. The forecasts had changed in between, in how they treat lockouts and misfits. Seed 7102 is at −20 °C, where a third of its heat pumps lock out, and the estimate plays no lockout.

A sampled estimate was not compared with a whole one at full size.
