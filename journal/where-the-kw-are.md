# Where the kW are, on drawn nights

## The problem

After [the mends for solar homes and lockouts](an-honest-promise.md), fresh nights kept only 0.7% more than at 5446114d, and 5% was wanted. `kept` is the mean of the lesser of promised and firm.
Figures are kW a home, on calm drawn nights of 1,300 homes with no holdout.

An offer alone takes ten core-seconds. So the offers of nights 5000 to 5063 were printed step by step, and each setting was tried on the same snapshot in one process.

| What bounds the promise | Nights of 64 |
|---|---|
| The ask | 29 |
| The homes' own load, their overrides, or how cold they may get. The guards have room to spare | 21 |
| A guard on recovery | 14 |

So nearly half of the nights have nothing to gain. On 13 of the others, homes gave 11% more than was promised, and that is all that a perfect forecast would gain there.

## Each lever by itself

This is the mean promise of the 35 nights that get less than their ask. It began at 1.042. Every later row is on top of the first.

| Change | Gain | Taken |
|---|---|---|
| The doubt about stored heat counts only where that heat runs out | 0.033 | Yes |
| No margin for a misfit that says heaters draw more | 0.002 | No. On three nights whose misfit said less, homes gave more, so its sign tells little |
| Homes may fall 2.2 °C, to within 0.3 of their floors | 0.009, over a third of it one night's chance | No. Residents bear it, and it is what a cut has left when its homes store too little |
| A boost of 1.2 °C | 0.000 | No |
| Homes with strips may fall as far as others | 0.000 | No |
| Tanks go nearer to their floors | 0.007, all of it that night's | No |
| Size to 3.5% of homes cold | 0.005 | No |
| Size to a debt of 0.24 °C | 0.021, three quarters of it that night's | No. True debts were 0.00 to 0.20 on five nights that were sized to 0.22, and over the guard on a sixth |
| An hour's notice counts on later rounds | 0.015 | No. First plans would no longer keep such a promise by themselves |
| No margin for chance; overrides; the weather; bursts | 0.026; 0.011; 0.010; 0.004 | No. On four nights the true quarter hours varied about as much as the first supposes |

### Stored heat

Where heaters modulate, 15% of the whole reduction was doubted, since such houses hardly show what they store. That was charged to batteries too, to the first quarter hour, and to cuts of an hour that any house could coast through.
Now the cut is worked out again for houses that store that much less, and only the part that they could not keep up is doubted. Night 5014 went from 1.34 to 1.50 and gave 1.44. Night 5049 went from 0.52 to 0.64 and gave 0.64.

That margin had also been covering something else. A fleet of inverters that had been heard for 50 minutes was promised 1.32 and gave 1.20, because its losses were misjudged along with its mass.
So the old doubt stays as far as the models have yet to pass [their test](../docs/forecast.md#testing-the-models), or have missed it. That fleet is now promised 1.21. The 0.033 was measured before this, which took up to 0.03 off single nights.

### A strain that depth does not change

"That night" is 5030. Its homes were expected to keep a debt of 0.24 °C at full depth, and 0.22 at a third of it, so it was promised a third. The search gave up on a strain only if a shallower cut did not lower it at all.
It now does if the strain falls more slowly than the root of the depth. The night went from 0.37 to 0.92, gave 0.95, and ended with 0.20 °C. Its feeder peaks at 105%, as it did with half of that cut.

### Batteries that keep their charge

A battery that covers its home from 16:00 is spent within an hour or two. Held at no supply until the cut, it has that charge to give. Of 250 drawn nights, 27 have such homes, an hour's notice and an ask of 1 kW or more.

| On 20 of those | Mean promise |
|---|---|
| Before | 1.180 |
| They save | 1.227. Night 5174 went from 0.73 to 1.00, and gave 1.03 |

That is about 0.5% over all nights. Not preheating homes that are on their batteries changed nothing on top, and nor did a stronger claim for saving.

The first version let a battery go once it would have been empty with no event. Its programme then spent what it had kept, and a fleet of them gave a quarter of its promise.
A plan's steps also begin up to five minutes late, which cost a twentieth of a small battery's charge. The figures above are from before both mends.

## Cuts that gave out

Nights 8402 and 9509 are mornings with ten minutes' notice, in houses with light air. A thermostat's cycles show a room's air and hardly its walls. Half an hour into the cut, 9509's houses were found to store 17% less than was supposed.
The planner then saw the end falling short, and went on aiming at the promise *and its margin*.

| Worst quarter hour, of the promise | 8402 | 9509 |
|---|---|---|
| Before | 81%, and 76% with 5,200 homes | Not played |
| The margin is given up, and no more | Not played | About 60% |
| Down to 92% of the promise; or half of the way to a level that lasts | About 88% both | About 70%; 66% |
| All the way to that level | About 88% | 85% |
| And steps of 20 minutes or more are halved | About 93% | Just under 90% |
| The same, only in the cut's last hour. This was taken | 97% | 82% |

The guess was that aiming under the promise would be dangerous, since the model is then too gloomy: it foresaw 0.39 where homes gave 0.55. But steering takes the cut back up as far as homes have heat to spare, so the two together come near the true level.

What was left was a dip in the last quarter hour but one, and a surplus in the last. A round's first step lasts from 10 to 24 minutes. A home that would near its floor in a long one gets all of it as a turn, and by then most would.
Halving such steps throughout a cut broke two of the owner's tests: an offer in a pickup, and compressors that must run for an hour.

`two-peaks` gave 83% for another reason. Its preheated rooms could not draw for the first quarter hour, and the leader's lean wound up against that surplus. It stayed for 25 minutes after the surplus had gone.
With [steering](steering-a-cut.md) mended, the first deal of its seed gives 0.75 and 0.86 of 0.80. A lowest bid for heaters near their setpoints gained nothing on top, and was dropped.

## Over fresh nights

The seeds were written down before they were played.

| Nights | Kept | At 5446114d | Fail `delivered` |
|---|---|---|---|
| 9500 to 9539, through their last cuts, before the later mends | 0.982 | At most 0.932, which is what it promised | 4 |
| 9540 to 9579, through their first cuts | 1.075 | 1.046 | 4, for 3 |

So the gain is 2.8% on the second range, and at least 4.0% on both. It includes every other change since 5446114d, and one night that went from 0.51 to 2.50 is as much as all of that 0.05 on the first range.
Night 9540 was first refused, by a new rule that took an idle battery never to refill. It was played again once that was mended. No rough nights were played, and no set of 5,200 homes.

Eight of 80 fail `delivered`, where four were allowed:

| Nights | Cause |
|---|---|
| 9503 | [Relays that overstate](bugs/new_relays_overstate_their_cut.md) |
| 9509 | Light walls, as above |
| 9527 | Batteries that were let go too soon, by the first version of saving. Its report was a fifth too high. On later code it is promised 0.60 and gives 0.63; why it is offered so much less was not traced |
| 9543, 9576 | Solar homes in a cut that begins with their programme. Both fail at 5446114d too |
| 9532, 9544, 9552 | Not traced. The first is a second cut, and the second a morning of relays near their lockout |

All but 9509 also fail `reported`. Steering trims a cut to its report, so an ask that used to be overshot now passes on the report's error. The margin cannot mend that.

## Not done

- **Walls.** The margin has no term for their mass in houses that cycle. A tenth would cost such nights about 2.5% where storage binds, by a rough reckoning.
- **Filling** a battery that has a programme, for a morning cut. It would double or treble what such a battery gives, on about one night in 30.
- **Holding itself** can make homes cold. Night 9508's large feeder is offered nothing, since 3.8% of its homes are expected to be cold at no depth at all.
- An offer under protection still goes by the limit, and not by the turns that protection would give. Those are planned only once the event is booked.
- A first lockout is not foreseen, and a holdout's measured error does not reach the next promise.
