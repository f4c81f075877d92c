# Rows that are held for a ruling

Some pay depends on a fact that no report can give. After a restore, a cut that was cancelled and one that was made leave the same energy totals and the same bare versions. Two heat pumps on one thermostat report the same figures whether they have one meter or two. Each was paid by a guess, and each guess had a case in which it was wrong by the whole amount:

| Case | Gave | Was paid | Is now |
|---|---|---|---|
| Cancelled after the backup | 0 kWh | 46 | Held |
| Moved by an amendment after the backup | 0 | 54 | Held |
| Joined after the backup | 27 | 10 | Held, for 19 to 23 |
| Two units, each with a meter | 83 | 36 | Paid for one, and held for the other |

## What was chosen

A row keeps both figures: its credit with either answer. The control group keeps the rulings, and they are applied as rows are read. The shards never hear of one.

| Option | Result |
|---|---|
| Pay only where a plan names the event | Tried earlier: it paid nothing for a real cut of 50 kWh |
| Send the ruling to the shards, as shortening to nothing was | It came too late once the rows were concluded, and the control group could not know when that was |
| Close the event without its held rows, and pay them in a later statement | Not built. An event would be in two statements, and after a season's last there is no later one |
| Let a ruling be changed until the book is closed | Not built. An event outside a programme is never closed, so its rows could never be called final. Closing would also have raced with the change |
| **Hold the event's book until every held row has a ruling, which stands for good** | Chosen. The command shows the figure first, and is refused if that has moved |
| Hold every row that rests on a lost plan | Too much: a plan that comes back and names the event proves the cut, and the rooms often [bear out its depth](#how-deep-it-was) |

A doubt is one entry in `schema.Questions`, and one case in `row.stake` that says what it puts at stake.

## Sizing the homes that joined

Ten of twenty homes are silent at the call and at the backup, and then join. They gave 15.3 kWh at an ask of 0.6 kW, and 26.8 at full depth. The columns are the minutes from the cut's end to the restore.

| Estimate | 0.6 kW, at 10 | At 90 | Full depth, at 10 | At 90 |
|---|---|---|---|---|
| An even share of the promise, as before | 10.0 | 9.9 | 11.2 | 10.0 |
| A share of the ask, fitted both ways to the energy total | 13.5 | 3.7 | 19.3 | 9.1 |
| **The same, only ever deepened by the total** | 15.4 | 11.3 | 23.3 | 19.2 |

We expected the total to size the cut. It does only from below: once a home has caught up under plans that were lost too, its total lacks nothing. House meters can size it, since they have the hours, so a ruling uses them where their error allows.

What is left: the homes that the backup had booked are paid as it planned them, though those that joined relieved them. In the first two columns that is 18 and 20 kWh for 14.8.

## How deep it was

We took the backup's plan to size a cut that a later plan proves. But a lower target changes the depth and not the end, and homes that gave 40 kWh were paid for 124.

| Option | Result |
|---|---|
| Hold every minute that no plan in hand covers | Not kept. Plans are made afresh so often that nearly every restore over a cut would need a ruling |
| Pay what each home's total lacks, and hold the rest | Not built. A total's error grows with the gap, and one of 14 hours hides a cut of two. One home's luck would be paid whenever it was good |
| Compare a feeder's rooms with what the stand-in would have left them lacking | Tried. The turns after the cut were lost too, and two runs of one unchanged cut should have lacked 2 and 15 kWh where they lacked over 40 |
| Require the rooms to lack 85% of the claim as the cut ends, and half from 30 minutes later | Tried. Any cut's lack passes through so wide a band: 119 kWh were paid for 73, and 71 for 110 |
| **Require the rooms to lack most of the claim, and ask them only at once** | Chosen: 85% as the cut ends, 75% a quarter of an hour later, and at most 115%. After that the minutes are held |

These kWh are of the minutes in doubt, and the verdicts are those of the wide band. All five are now held:

| Case | Claimed | Rooms lack | Verdict |
|---|---|---|---|
| Lowered to a fifth, and restored an hour after the cut | 124 | 28 | Held |
| Lowered to a half, an hour after | 35 | 5 | Held |
| The same, half an hour after, when the homes had given 28 | 32 | 18 | Paid |
| Unchanged, half an hour after | 66 | 41 | Paid |
| Unchanged, hours after | 22 | -2 | Held |

We also hoped to find a lost raise, by rooms that are too cold. Those lacked 0.8 to 1.4 times the claim, and an unchanged cut's up to 1.0. So only a large one is found, or one that other homes joined for.

## Two meters or one

Most pairs never need a ruling. Units that read different rooms cannot share a thermostat, so figures that agree are one meter's. A cut that holds one and not the other settles it too, and so does a transformer's meter. In the test's homes, the recovery's turns settled half to three quarters of the kWh that were held as the cut ended.
