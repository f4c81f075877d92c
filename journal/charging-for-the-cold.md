# Charging for the cold

## The problem

The ledger counted caps, and a normal draw for a device with none. Twenty heat pumps held off for three hours and freed in one minute, 76 kW on 50, were accepted as granting nothing.
With other load forecast as -20 kW, 60 kW of turns fitted. The judge agreed with both. Only the planner, [through the reserve](catching-up.md), prevented either.
[The manual](../docs/ledger.md#the-three-bounds) has the rule that replaced that. This is how it was chosen.

## What each rule costs

Means of seeds 1 to 3; northmere and deep cold (northmere 10 °C colder) at `--scale 0.005`. Each loser is a patch in `experiments/catchup`, which applies to the commit that added it.
The guard `over_limit` fails on derated under every rule, the old one included, and is not counted.

| Rule | Firm kW a home: northmere | Deep cold | Burlington | Derated | Rough night | Runs of 15 that fail a guard |
|---|---|---|---|---|---|---|
| Before (1bad0f5) | 1.178 | 0.586 | 0.222 | 0.921 | 0.618 | 0 |
| **Debt from the plans, under the no-event peak** | 1.179 | 0.586 | 0.216 | 0.919 | 0.615 | 0 |
| `fixed-time`: rated power for two hours after any cap | 1.180 | 0.588 | 0.220 | 0.923 | 0.614 | 2, `recovery` |
| `inside-headroom`: catching up counts against turns and the reserve | 1.179 | 0.589 | 0.226 | 0.919 | 0.613 | 5, `recovery` or `debt` |
| `limit-only`: never above the limit | 1.178 | 0.582 | 0.211 | 0.982 | 0.615 | 0 |
| `whole-normal`: the debt grows by all of the normal draw | 1.178 | 0.586 | 0.215 | 0.914 | 0.615 | 0 |

I expected to pay in firm kW. No rule costs any to speak of, since a cut needs little room. They cost recovery, and only harder cases tell them apart:

| Minutes to recover, seeds 1 to 3 | Before | Chosen | `limit-only` | `whole-normal` |
|---|---|---|---|---|
| Five of ten transformers derated by a quarter | 467, 466, 348 | 466, 337, 367 | never, 552, 558 | 418, 358, 385 |
| The same, by half | never, three times | 417, 514, 375 | never, 487, 377 | 467, 581, 440 |
| Every link lost just after the first plans | 277, 285, 307 | 280, 300, 310 | 394, 338, 364 | 280, 300, 310 |

Derated by half, the chosen rule had added overload on 3 transformers of 30, where the old one had none and left homes cold all night.

- **A fixed time** is simplest, and makes every lowering fit. But it is too long for a warm home and too short for a cold one, so batches of cold homes two hours apart still pile up.
- **Inside the headroom** was my first design, and it spirals. An estimated debt takes a neighbour's turn, which raises that one's debt. The ledger's debts ran about 1.2 kWh a home above the planner's, so whole streets were held off with room to spare. Teaching the planner the charge did not mend it.
- **The limit alone** is the literal promise. It keeps homes cold behind transformers that pass it anyway, and its higher firm figure on derated is those homes going without.
- **Seven eighths** corrects a bias: the committed normal draw is a mean over the night, 15% above the evening's. It rescued Burlington's `debt` guard on two seeds of three under a tighter ceiling. Under the final one it shows only when derated by half.

## What else it took

| Change | By itself |
|---|---|
| A ceiling at the no-event peak, not at the no-event load of that minute | 6 of 18 runs failed a guard, then none |
| Two standard deviations in that peak, and the planner's simulation following the ledger's debts (not measured apart) | First plans alone recovered in 318 to 372 minutes, then 280 to 310 |
| Fitting plans in order of their ends, instead (dropped) | Earliest first: up to 469 minutes. Latest first: up to 337, with a 104% rebound |
| A turn without strips in place of a release that does not fit (dropped) | Nothing |
| Headroom as far as the last plan's end, so that a slot there can move back | With no meters, batteries ended 7 to 11% short, then 1 to 4% |

## What was given up

- **Time and space.** `BenchmarkBookTwentyHomes` takes about three times as long: 27 to 41 µs against 9 to 15, on a busy machine. There are four sums where there were two, over six more hours. On every-fault.yaml, 17% more plans are sent than by 1bad0f5, and the history is half as large again.
- **Lowering does not always fit.** If it did, a planner could book warm homes to leave together, and then take their turns away. It fits in the minutes lowered, and `Draft.Fit` moves the end.
- **A slot may lag behind its first turn**, if it is kept from a plan in force. Otherwise withdrawing a first turn would need room in every minute up to the next, just when there is none.
- **Forecasts have no command of their own.** The same owner would write both, so that would add a commit to every call and no safety. A booking may carry a forecast, plans or both. The floors and the third bound are what a false forecast cannot move.
- **One forecast for a device's whole night.** Preheating earns no credit, and a normal draw by the hour would remove the seven eighths.
