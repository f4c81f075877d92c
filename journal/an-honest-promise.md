# An honest promise on any fleet

## The problem

The manual promises 95% confidence. Of 40 drawn fleets of 1,300 homes, with no fault at all, nine gave under 90% of their promise in some quarter hour. One was promised 0.70 kW a home and gave 0.34. Another added load.
The named scenarios had shown none of this, since [the margin](one-margin.md) was tuned on them.

Each night was traced by summing, for each kind of device, the twins' true draw, the forecast at the call, the live baseline and the real draw. Nearly all of the miss was bias, with a cause. A wider margin would have hidden it, and cost every other night.

Figures are kW a home, on drawn nights of 1,300 homes. A triple is promised, firm, and the worst quarter hour's share of the promise. Runs stop ten minutes after the cut.

## Batteries that cover their homes

A plan's discharge replaces the battery's own. So where the home's load was forecast low, the plan held the battery back, and the home drew more than with no event.

| Cause | Fix |
|---|---|
| The planner named a discharge while the battery would have been covering anyway | It names none, so the error is the same with and without the event |
| Preheating was taken to come from the grid | It comes from the battery, which runs out sooner |
| A battery that soon ran out had too few whole hours to show that it follows its home | Each hour is compared with the next day's |
| The home's load came from the street's meter, which is net of panels and of the neighbours' batteries | It comes from the home's own heaters' forecasts, and from what batteries covered in their histories |

| Night | Before | With these four |
|---|---|---|
| 1002 | 0.50, 0.49, 88% | 0.50, 0.68, 133% |
| 1007 | 0.47, 0.09, 12% | 0.27, 0.60, 212% |
| 1016 | 1.12, 1.00, 89% | 0.94, 0.99, 105% |
| 1024 | 0.70, 0.34, 44% | 0.51, 0.42, 76% |
| 1026 | 0.80, 0.66, 83% | 0.49, 0.74, 153% |
| 1028 | 0.50, 0.39, 77% | 0.50, 0.46, 93% |

The four were not measured apart. These were tried on top:

| Option | Promised, firm | Taken |
|---|---|---|
| A covered heater's turns compete like any other's | 0.587, 0.682 on eight nights | Yes. It is also the least code |
| They are free, as far as the battery's ration allows | 0.587, 0.664 | No |
| They are always free | 0.577, 0.621. It spends the charge that the cut's end needs | No |
| No preheating of a home that is on its battery | 0.589, 0.652 on nine nights, for 0.578, 0.665 | No: it is a draw |

**Night 1007 now promised less than half of what it gave.** The guess was the forecast, and was wrong. A third of the reduction was set aside for kettles and ovens that a battery's limit cuts off.
That was charged to batteries that had no limit or no charge. And the share in bursts was measured against the street's meter, so when the neighbours' batteries started, every home seemed to burst at once.
Both are mended. With the mend for inverters below, the night gave 0.50, 0.58, 112%.

## Lockouts

The guess was that an hour's lessons lean low in a heavy house. Scaling such homes to their totals changed nothing on night 1030, which showed the real cause: only 194 of about 300 were known to be locked out.
A reading over 107% of the strips' rating passed for compressor and strips together, and a third of that fleet overstated its watts by as much.

| Change | Gain by itself |
|---|---|
| A run that begins at up to 120% of the strips' rating is strips alone | 285 are found on night 1030. In a test with watts 12% high, the forecast goes from 62% of the draw to within 5% |
| Locked-out homes have their own typical house, and their losses are scaled to their totals | On night 1031 each was forecast 2.3 kW at the call, and now 3.3. It draws about 3.4 |
| Each stage keeps its own evidence | In a test, homes were 11 to 57% out as their compressors came back, and are within 6% |

| Night | Before | With the first two |
|---|---|---|
| 1010 | 0.48, 0.51, 109% | 0.93, 1.24, 144% |
| 1030 | 0.13, -0.04, -30% | 0.73, 0.92, 128% |
| 1031 | 0.50, 0.97, 212%, with the report 0.49 out | 0.50, 0.68, 142%, and 0.16 out |

That was not enough in slow houses with coarse sensors. On night 7412 they were forecast a third low, and their fitted loss had halved in an hour.
They are found as they switch on, and one long run cannot tell a house that loses much from one that stores much. Scaling to the totals then fed on itself.
But a history does give the product of loss and warming, whatever the compressor's efficiency. So such a house is now taken from its compressor's evidence, and one efficiency is found for them all.
Night 7412 was then promised 2.13, for 1.69. A house with walls still goes by its own totals.
A fleet's first lockout is not foreseen: on night 1045 such homes went from 2.4 to 3.6 in the cut, with 2.5 forecast.

## Overstated watts

Devices on these nights overstate by 3.5% on average, but inverters were seen 10% high. The dispatcher had added the rest.
Where heaters that switch had shown their nameplates to be truer than their reports, an inverter at part power was scaled up towards its nameplate, until an hour had shown that it modulates.
Now a heat pump that reports over a tenth too little is corrected so only once it has switched or fallen behind. Waiting for that whatever the gap put `untidy` 0.03 to 0.05 too high. With the mend for bursts, night 1024 went from 76% to 94%.

It has a cost. A fleet of weak heat pumps was cut deeper on the seeds where it had been scaled up by mistake, and still recovered: over six seeds it was promised 0.49 and gave 0.51, and is now promised 0.45 and gives 0.46. So the planner leaves something unused there.

A relay whose reports are also a few percent out is not known to be a relay, and stays about 10% high. Night 1001, with 85% of them, gives 102%.

## The margin

It was a share of the reduction, and at most 40% of it. But errors are shares of the loads whose difference that is. So the forecast now tests itself, and the margin takes that miss times the held heaters' whole load.

| How the misfit was measured | Result |
|---|---|
| By each lesson's heat balance, for each class of heater | Far too jumpy in a young model: 19 to 35% on three nights whose forecasts were within 10% |
| By draw against the model, for each class, added in squares | Night 1010 fell from 0.93 promised to 0.68, and gave 1.19. Classes miss in opposite ways, and that cancels in a cut |
| By draw against the model, for the whole section | Taken |

It was then set against the true error in the cut, on 29 nights. It was under 2% on 21. On four nights with short notice it was 4 to 11%, the forecast was 3 to 6% high, and on a fifth it was 5% and the forecast right.
One night's 28% at noon had the wrong sign four hours later. So half of it is taken to stay, and that fades over four hours. Those two constants are a fit to few nights.

The misfit does not see watts that are overstated throughout, nor a change that has yet to come. On the traced nights it rescued none: the causes above did. It is there for the causes that nobody has found.

Where a fleet passes the test, half of the doubt about new houses is dropped. The margins for the weather and for overrides were left alone. Drawn nights would allow less, but only because their forecasts are never too cold and their residents override as they did before.

The cap is gone for the deepest cut of an event that states a confidence. A lighter cut keeps it, since it can be deepened, and a small ask would otherwise be overshot several times.

## The second cut that gave out

Night 1000's morning cut gave 48%, and 55% with all of the above. It ran 15 to 30% over its promise for three hours, and had no heat left when the sun took a tenth off the load. [Steering](../docs/steering.md) keeps that surplus, and it gives 93%.

## Over many nights

`kept` is the mean of the lesser of promised and firm. No holdouts were drawn. The fresh runs were stopped before their ranges were done, so they lean to the nights that are quick to play.

| Nights | With | Fail `delivered` | Fail `reported` | Kept |
|---|---|---|---|---|
| 29 calm ones from 1000, which were traced | The mends, but no misfit and no steering | 8 → 1 | 17 → 15 | 0.726 → 0.780 |
| 21 fresh calm ones from 7400 | All but the last two mends for lockouts, and steering | 0 | 9 | 1.037 |
| 15 of those, beside 5446114d, which played only their first cuts | The same | 1 → 0 | 2 → 6 | 1.043 → 1.050 |
| 29 fresh rough ones from 7500 | The same | 0 | 12 | 0.839 |

So the gain in kW is on fleets with solar homes or lockouts, and there is next to none elsewhere. Why more of those 15 fail `reported` was not traced. Steering gives less over the ask, and the guard's tolerance is a share of what is given.

Steering by the model's report has a cost too. Night 1031's report swings by 0.15, the cut is trimmed to it, and it gives 78 to 87% where it gave 137%.

## Not done

A held battery's charging from its panels is still taken from its habit, so night 1037's report is 0.7 low on a bright morning. Today's sun can be read from the home's load, but not whether the battery would have stored all of it or only the surplus, and a wrong guess would be paid for.
