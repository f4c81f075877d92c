# Charging pickups

## The problem

A pickup's turns were in no charge. Plans took over in one minute for the whole street, and a home that missed its plan drew beside its neighbours' new turns. The Spin model showed it, and so did the owner's test rig: 3 kW unbooked, for 15 minutes.
We had put it off because charging a device for both its pickup and its new plan leaves no room on a full street.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| What is a device in a pickup charged? | Its pickup; its pickup and its caps | Both. A pickup is not stored, so a restart puts the device back on its caps, and a silent one may never have lost power |
| How does a full street get out of that? | Trim each first plan to what fits; repeat the pickup's turns by the clock | Repeat them. That adds nothing, so it fits [as far as the limit itself allows](bugs/take_over_commits_past_limit.md), and is safe if it is the last. From there the ordinary waves work. A trimmed plan would keep only the turns that the pickup and the old caps share, about half |
| Do caps from before the cut need room? | No, they are charged already; yes | Yes. With both charged, a plan that only went back to its old caps added nothing, and was never refused: the same bug in a new form. `-DOLD_CAPS_FIT` in the model is that mistake |
| Who says that a silent device is in a pickup? | The owner; any neighbour's note; most of the street | Most of the street, as each note and absence is applied. One home's breaker must not charge nineteen others |
| Plan around homes that have not answered? | Always; only while they are under a fifth | Under a fifth. They are charged for about twice what they draw. With 10 of 20 deaf, planning around them starved the rest and ended at 69 kW on a limit of 54. Leaving all on their turns stayed under 49 until they had left |

In the rig, the street that drew 68 kW now draws 57. The outage is now in each debt, and homes have five hours to be warm, not four. With four it was 60, from the 90th minute. The shared scenarios did not move.

## What the seeded simulation found

It had never run protection. Its first 500 seeds found these, each of which the unit tests and the model had passed.

| Seed | Fault | Mended by |
|---|---|---|
| 239, 304 | [A crash](bugs/called_off_look_crashes_owner.md) that had been there all along | |
| 126 | Clocks that are set over slow links dated one return up to two minutes apart | The street's median |
| 178 | A device that is asked for its plan after a restore left out the pickup, if the caps had ended | It sends the whole plan |
| 205 | A device that was only presumed to be in a pickup got turns in that pickup's minutes, with no room | A presumed pickup gives no room |
| 471 | A take-over that was made just as a second cut began ended the second pickup too | A plan names its cut. Its own date had stood in for that |

Five more were faults in the judge's new count, which kept a pickup after a take-over or an override had ended it.

## Where the count differed from the device

Two outages in one morning, with overrides and devices that ignore their plans, overbooked on 9 seeds of 15. Three causes were traced. We then read the device's code beside the ledger's, and wrote two seeded comparisons: real devices against the charged turns, and a twin that lives a minute at a time against the charged debts.

| Difference | Found by | Rule from format 7 |
|---|---|---|
| A device that ignores its caps counts as overridden, so its pickup was dropped. So was that of a released home whose release had not arrived | The scenario; reading | Every outage under a plan that stood by is charged |
| A plan that takes over had no debt of its own, and the schedule's course hid its first cap. A car's first cap brings 12 hours | The scenario | The schedule's course has that debt too, and the plan's keeps its own |
| An override ended in the dark. With no clock the device thought itself overridden, and began no pickup. The ledger was sure of one, so a plan took over its turns unchecked | The scenario | The pickup of a device that has ever been overridden is doubted until its mode confirms it |
| The same, where the override's note came with the outage's | Reading | The same |
| A restart ends a pickup, and makes no note | Reading | The owner commits a doubt when the mode shows it |
| A silent device was charged only for its acknowledged plan's schedule, and lost any earlier pickup to the presumed one | Reading | It is charged for all of them |
| An acknowledgement can overtake an outage's note, behind 16 others. The plan is then gone, and nothing was charged | Reading | Rated power, until a plan names the cut |
| A hub counts its turns from its boot, but dated the return of power by its program's start | Reading | The note has the schedule's own date |

| Question | Options | Chosen, and why |
|---|---|---|
| What shows that a device is in its pickup? | The ledger's own record of overrides; the device's Fallback note; its mode | Its mode. The record cannot tell when a device last had a clock. The note is not in the conformance test, is the same for a fallback with no clock, and says nothing of a restart |
| Who acts on a doubt? | The planner, on its copy; the log | The log. A doubted take-over is checked against the caps and a sure one against the turns, so neither check implies the other, and the ledger would refuse what the planner had fitted |
| Is a restart's debt counted up to the take-over? | Always; not in its last three minutes, if the pickup is sure | The second. Always made a plan that only repeats the turns catch up some minutes longer, so full streets refused it: in the owner's rig the load then reached 59.7 kW on a limit of 54 |
| Charge devices in touch that have yet to tell? | Yes; no | No. They tell within minutes, or fall silent and are then charged. A device that got its first schedule after the outage would be charged for nothing |

## What a feeder will draw

The forecast runs the planner's own stores by the minute. Figures are its peak against the truth, for 240 homes.

| Change | Case | Before | After | Truth |
|---|---|---|---|---|
| Compressors rest after power returns | Three hours out, first quarter-hour | 933 kW | 724 | 742 |
| A thermostat that is still inside its swing starts off | Half an hour out, second quarter-hour | 720 | 576 | 602 |
| A charger draws only as much as a car is likely to be there | Tanks and cars | 1,731 | 1,572 | 1,473 |
| Strips run at the comfort floor: a wrong guess, taken back | Eight hours out, second quarter-hour | 696 | 838 | 733 |

It is 4 to 8% low while homes take turns, and ends the catching up about half an hour early. That is not traced.
