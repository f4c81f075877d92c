# The feeder's ceiling comes before the six hours

## The problem

The promise, the time by which homes recover and the feeder's ceiling cannot all hold, because energy is conserved. The ceiling used to give way: a home that was due ran whatever the feeder drew.
400 light houses on a level load reached 164% of their no-event peak. Of 40 calm drawn nights of 5,200 homes, 12 passed 103%, and one reached 118%.

I logged each whole round's ceiling, baseline and expected load beside the true load and the twin's, for eleven of those nights redrawn at 1,800 homes. Nine failed again. Homes that fell due explained only some:

| Night | Peak | What the trace showed |
|---|---|---|
| Level load; 5037 | 164%; 108% | Homes fell due, and the planner expected the peak |
| 5038 | 112% | Turns for preheating went unused, so the meters' feedback raised the ceiling by 20%. It kept that through the cut, and the recovery took it |
| 5032 | 109% | The ceiling rose towards the morning's forecast load, from 23:00 on, when no home was cold |
| 5025 | 106% | Batteries on a timer stopped charging ten minutes later than was forecast, and their room had been given out |
| 5008 | 106% | Half of the homes left within an hour, and drew more than their models said. The feedback took an hour to follow |
| 5019, 5030, 5036 | 104 to 109% | Baseboards in light air. The load swung by 10% with a period of 30 minutes, and its mean was far under what was expected |

## The choice

1. **A home that is due has a grade of its own.** On its transformer it ranks as before. On the feeder it may use 3.5% beyond the ceiling, which is about the margin that the ceiling keeps under the true peak. Sizing allows 1.5% less, and counts feeders of 50 homes or more.
2. **The rise towards a peak that is over 11 hours after the cut is only for homes that are due.**
3. **Room that meters show goes to heaters' turns,** and is forgotten in a cut. An excess beyond chance lowers the ceiling by half of itself at once.
4. **A sudden change in the forecast load keeps its room** for a quarter of an hour on either side, on large feeders.
5. **Plans end in one place,** which asks the transformer and the feeder.
6. **A transformer's rest is cut short** if the mix of old and new plans would pass the ceiling within 45 minutes.
7. **Thermostats in light air cycle within a turn,** get a turn if they will soon call again, and leave once holding them saves nothing.

## What was tried

Each cell is one run: the peak in percent, then the debt in °C, which may be 0.25. Rows add to the one above unless they say otherwise. Other changes to the forecast and to steering came in between, at the rules.
So a row shows the gain of its own changes only where the difference is large. No change was taken out again singly at the end.

| | Level load | 5008 | 5025 | 5032 | 5038 | 5019 | 5030 | 5036 |
|---|---|---|---|---|---|---|---|---|
| Before | 164; 0.10 | 106 | 106 | 109 | 112 | 104; 0.29 | 104; 0.20 | 109; 0.20 |
| Due homes get 2%. Feedback is forgotten in a cut, and falls fast. The rise is kept from warm homes | 111; 0.21 | 103 | 105 | 108 | 101 | 103; 0.29 | 107; 0.29 | 102; 0.43 |
| They get 3.5%, and the rise. Sudden changes keep their room | 99 to 100, on other seeds | 104 | 99 | 102 | 101 | 103; 0.29 | 106; 0.24 | 103; 0.39 |
| Exits ask the feeder. Feedback raises the ceiling by 3% at most | 111; 0.20 | 103 | 99 | 102 | | 104; 0.28 | 105; 0.30 | 104; 0.38 |
| In place of that bound, feedback goes to heaters. Rests are cut short | 105; 0.26 | 105 | 100 | 102 | | 104; 0.32 | 106; 0.31 | 105; 0.35 |
| *Steering came in here.* Light air leaves early, even where its transformer is full | | | | | | 101; 0.36 | 104; 0.29 | 100; 0.43 |
| Only where it is not | | | | | | 103; 0.24 | 103; 0.28 | 100; 0.36 |
| Light air cycles within a turn | | | | | | 103; 0.20 | 103; 0.30 | 102; **0.05** |
| It gets a turn if it will soon call | 100 over four seeds | | | | | 103; 0.21 | 103; 0.26 | 101; 0.05 |

The last four rows also raised what was admitted: from 1.11 to 1.50 kW a home on 5019, 0.16 to 0.78 on 5030, and 0.55 to 0.65 on 5036. Steering has some part in that.
On `real-homes`, seed 41 at a quarter of its size, the last three changes left it at 0.72, and took the hours under a plan from 8.6 to 7.6. Cycling without the last one gave 0.69.
The level load is admitted 0.59 kW a home, where it was 0.97.

## Wrong guesses

- **That a hard ceiling would be enough.** It turned peaks into debt: 5036 went from 0.20 to 0.43 °C, while its feeder drew no more than the twin. The planner took a thermostat that reached the top of its swing to stay there. Light air gets there in minutes and falls back.
  So each turn was overstated by a tenth, the walls were thought warm when they were not, and a satisfied thermostat lost the next turn, which made the swing of 30 minutes. Homes that fell due had hidden this by running anyway. It is probably also why an earlier trial of a hard ceiling halved the promise of night 1036, which here keeps its 1.39.
- **That feedback was too generous.** Bounding it at 3% left the peak of 5030 as it was, and raised its debt. The error belonged to one kind of load, and the room went to another.
- **That keeping the rise from warm homes would do.** Nearly every home claims more than that threshold at some point in its swing.
- **That only due homes need the rise at all.** A morning's recovery then ended on top of the evening's peak, at 113%, and a morning call was scaled down from 1.0 to 0.7 kW. The table's rows are from before that was put back for peaks within 11 hours.
- **That every feeder should keep room around sudden changes.** On 80 homes, the thermostats' own cycles look like such changes. Over 16 deratings the coldest home fell 1.70 °C on average, against 1.56 before and 1.59 without the rule.
- **That the exits' pace would mend 5008.** It stays at 103 to 105%. What those inverters draw as they leave is not traced; I guess that their strips run in defrosts once no cap forbids it.

## Not done

- The ceiling is not fixed at the call. In 5038 and 5037 the forecast of the no-event peak rightly rose by 12 and 26 points in the night, as cars and lockouts were learned. No trace showed the baseline more than a few points above the twin for long.
- Level loads still recover late or end with a debt on most seeds: 351 to 437 minutes, and 0.19 to 0.32 °C. Their room is 2 to 3% of the load, so the margins of later rounds take most of it, and sizing does not count those.
- Where heat pumps lock out in the night, as in 5037, the load rises to a new peak with no event too. Homes now stay cold there, with a debt of 0.6 °C, where they used to pass the peak by 8%.
- There is no independent check after each booking.
