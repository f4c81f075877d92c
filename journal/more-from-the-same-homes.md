# More kW from the same homes

Figures are kW a home, as admitted; firm, from single runs in virtual time. The forecast changed while they were taken, so compare only within a row or a table.
*Warm* and *cold* are one feeder of `real-homes` and `real-homes-cold`, with 1,212 homes. *Mild*, *deep*, *export* and *untidy* are two feeders, 2,212 homes, of `northmere`, `deep-cold`, `notice-and-export` and `untidy`. The seed is 7001 unless another is named.

## Notice

In deep cold a heat pump has 0.6 kW to spare and its house holds 3.6 kWh a degree, so two hours stored almost nothing, and twelve hours' notice gave no more than ten minutes'.

| Each on top of the last | `burlington-notice` | Deep, with notice |
|---|---|---|
| Two hours | 0.55; 0.53 | 0.66; 0.73 (a hundredth of the fleet) |
| Up to eight, from as late as fills a transformer's homes | 0.85; 0.81 | 0.79; 1.01 |
| The promise from later rounds' plans | 0.91; 0.87 | 0.86; 0.98 |

Asking for twice or 1.3 times the room that filling takes made no difference. The claim of an event stays at two hours, since replicas compare claims and released entries must keep their meaning. Only what a cancel takes back grew, with the format.
A standing event's long window would have swallowed a cancelled cut before it, so it begins after that cut's minutes.

## A flat cut

The depth came from a sum of what homes could give. On a mild night that aimed too deep: batteries and light homes were spent early, and the last quarter hour, which is the firm figure, fell far short.
What a cut gave on average could have been given throughout, so that is the next aim, tried with simulations that stop as the cut ends.
But a cut that only lacks the power at its end gains nothing by that, and the power is usually underrated, since silent devices return. So it is lowered only while its worst step gains half of what the others lose.

| | Export | Mild |
|---|---|---|
| Not flattened | 1.13; 1.12, with a mean of 1.43 | 0.87; 1.09 |
| Lowered until nothing falls short | | 0.87; 1.10 |
| Lowered while the worst step gains. Chosen | 1.20; 1.32 | 0.87; 1.09 |

Spending batteries before any heater was expected to gain 0.05. It gained 0.001 in `burlington` and 0.002 in deep, since refilling takes the same room, and cost export 0.07; 0.03. Dropped.

## Real homes

Recovery was late because light air follows its heater: a held on/off unit dipped a degree between turns, over walls that were nearly warm. The same fact helps, since such a home is warm as soon as it gets what its thermostat asks.

| Warm | Figure | Recovery, minutes | Cold at six hours |
|---|---|---|---|
| Before | 0.45; 0.47 | 424 | 7.5% |
| Once due, air is held within its swing, and an inverter gets just the cap for that | 0.47; 0.54 | 351 | 1.9%, but a debt of 0.28 °C |
| The same with finer caps. Dropped | 0.47; 0.50 | 350 | 1.7% |
| Steered by the meters | 0.51; 0.58 | 332 | 1.2%, and 0.12 °C |
| On the later forecast, with the same allowances | 0.50; 0.50 | 197 | 0.8% |
| Walls may keep 0.3 °C more, and the load past the ceiling is bounded | 0.60; 0.62 | 328 | 0.9% |
| Air is brought there over two hours, and walls keep 0.5 more | 0.62; 0.66 | 257 | 0.9% |

Homes drew 0.07 less than planned. Steering took away that hidden margin too, and the feeder's rebound rose from 98% to between 100 and 103%. Burlington's bursts of other load moved the ceiling by chance, to 102.9%, so only what passes 1.4 standard errors is taken, and it never deepens a cut.
On the last forecast of the day, which takes inverters to store less, the chosen rules gave 0.47 to 0.57; 0.52 to 0.61 on four seeds. What binds is the ceiling as recovery falls due. The mean debt is under 0.1 °C.

## Heat pumps with strips

| Cold | Figure | Guards |
|---|---|---|
| Left out | 0.36; 0.38 | |
| They keep 0.65 °C, like any weak heater | 0.43; 0.57 | 3 of 59 overloaded on seed 7002 |
| The strips that this brings on sooner are simulated (7002) | 0.47; 0.60 | None overloaded |
| On the later forecast, which counts defrosts' strips in the normal draw, so that three in four were left out again (7004) | 0.23; 0.37 | |
| Those strips are told apart | 0.45; 0.48, with a mean of 0.85 | 141% of the twins' time over the limit |
| They keep only what their transformer has room for, and a cut under way is not given up for the ceiling | 0.40; 0.67 | 123% |
| First plans may let light air go for a run. Later dropped | 0.48; 0.66 | 135% |
| A transformer is given up on by its homes' walls, not their air (7002) | 0.42; 0.71 | 108% |

I blamed the time over the limit on the strips, and tried a tighter allowance, a term for their swing and a wider margin. None moved it. Leaving those homes out gave 122%, and never giving up on a transformer gave 97%: that was the cause.
Letting light air go for a run admits 0.09 more. But where those first plans were the last, two seeds gave 129 and 136% of the time over the limit, and 2 or 3 of 60 overloaded, against 102% and none.
The promise stays low. Until they answer, homes on strips alone are charged their normal draw while off, so first plans have almost no turns, and a quarter hour without one takes their air most of the way to the floor.

## Wind

In untidy the transformers bind, and the reserve for bursts takes half of their room. When recovery is expected to be late, cold homes may use some of it.

| Reserve, standard deviations | Recovery, minutes (7002) | Overloaded, of 109 |
|---|---|---|
| 2.8 | 479 (7001) | 0 |
| 2.1, for all | 369 | 1 |
| 1.4, for all | 298 | 2 |
| 1.4, for cold homes only | 309 | 1, and 3 on seed 7004 |

1.75 was chosen, between the last and the second.

## Margins

Sizing kept 1% of the load in hand on top of its margins under the guards. Without it, Burlington rose from 0.49; 0.51 to 0.54; 0.57, with a true debt of 0.18 °C for a planned 0.22. But `late-call`, which has no room all day, then failed `recovery` or `feeder_rebound`. Half is kept.
Planning for a debt of 0.24 °C gave Burlington 0.03 more, but with no servers it then recovered in 374 and 411 minutes on two seeds of five, against 343 and 360.
Planning for 3.5% of homes cold gave deep 0.04; 0.06 more, and a true 4.9%. It stays at 2.4%.
