# The reconciler

[A later note](recalls-and-floors.md) replaces some of these rules, and [one planner](one-planner.md) most of the rest.

## The problem

A cancel was confirmed, and homes were cut anyway. Letting a home go was only a side effect of planning an event, so whatever stopped the planner stopped that too:
a freeze, an open reservation, a renamed feeder, a restore. Even on a healthy cluster, plans could still hold the whole cut a quarter of an hour later.

## What was chosen

The state says what each device may be held for (`shard.State.Excess`). Replicas refuse to add to the rest, and `decide/reconcile` withdraws it, with only the ledger as its guide.

Three servers on loopback, 200 homes on ten transformers, a clock at ten times real speed, one run each. The event is cancelled three hours before its start. Times are real, from the request until no device's stored plan has a cut.

| | Before (1bad0f5) | Now | Plans sent, before and now |
|---|---|---|---|
| 60 kVA | 3.20 s | 0.19 s | 400, 314 |
| 48 kVA | 3.12 s | 0.18 s | 400, 402 |
| 60 kVA, frozen | All 200 still cut after 30 s | 0.16 s | 0, 314 |

Twenty releases on one transformer at the end of a cut: twelve are accepted, and it peaks at 55.0 kW against 53.9, for two minutes, while the neighbours' turns are taken back.

In mid-cut the planner still gets one try first, when it can run, since it knows the feeder's ceiling and the houses. So the scenarios hardly move. `rough-night` at full size and `northmere` at 0.05 give the same figures
with and without the reconciler. `derated` goes from 0.946 to 0.948 firm kW a home, and from one transformer with added overload to none.

## What was tried

These use the owner's test rig: twenty 3 kW heat pumps and 30 kW of other load, under limits of 100, 72 and 66 kW.

| Option | Result |
|---|---|
| Lift a cancelled plan with no booking | Not built. Silent neighbours keep turns that were fitted beside this home being off |
| Free a home wherever there is room, and otherwise keep its old caps | Deadlock at 72 and 66 kW. Each home's turns are why the others cannot be freed, and each hole earns it more turns. One home kept 301 minutes of holds |
| Also free it wherever it had a turn | That adds no load, and with no turn granted the ledger allows the no-event load. No hold is left in the cut at once, and none after it within two minutes. Chosen |
| In mid-cut, move each restart slot as far as fits, once | At 72 kW, eleven cold homes had no heat for an hour while 15 kW was free. A slot needs room in every minute that it crosses, and the late minutes were full |
| Also take neighbours' turns for the two neediest slots, wave after wave | All but one then had a turn within the hour. It costs 131 plans for twenty homes, against 70. Chosen |
| Keep the old slot, and put turns before it | Not built. It would need no room to move, but only by making the slot a fiction |
| Free a home when the ledger has it caught up | 38.6 kW for a quarter of an hour, with room for 36. A held thermostat runs on to the top of its swing. Half an hour more of turns mended it. An excluded home is given 45 minutes |

My wrong guess was that lowering always fits. A home that loses turns ends colder, and its catching up must fit too. Outside a freeze its plan ends later. In one, only its nearer turns go.

`northmere` at a scale of 0.006 (182 transformers), with no faults, cancelled 75 minutes into its cut. A patched build froze the shards at the cancel, so that the reconciler worked alone. No run broke a promise.

| | Transformers with added overload | Feeder rebound | Recovery |
|---|---|---|---|
| With the planner | 0 | 98.7% | 125 min |
| Alone, freeing homes once they have caught up | 11 | 110.5% | 140 min |
| Alone, only adding turns and keeping each plan's end. Chosen | 3 | 110.5% | 138 min |
| The same, and no higher than the load already booked on each transformer | 3 | 110.5% | 137 min |

That rebound fails the guard, so the reconciler was given a ceiling. The same runs, cancelled 30, 75 and 150 minutes into the cut:

| Added turns stay under | Feeder rebound | Recovery | Transformers with added overload |
|---|---|---|---|
| Each transformer's own no-event peak, from the ledger's figures | 104.7% at 75 min | 157 min | 3 |
| The same, and only in the minutes that the cut gave up | 105.9, 105.0, 106.7% | 544, 327, 77 min | 0, 3, 1 |
| The feeder's forecast peak, shared out by heaters | 103.0, 102.9, 100.3% | 135, 292, 354 min | 1, 4, 0 |
| The same, leaving room for one turn on each transformer. Chosen | 102.6, 101.7, 99.9% | 183, 294, 347 min | 1, 3, 0 |

I expected the first to be enough, as transformers peak at about the same time. The likely reasons that it was not: the ledger's normal draw is an allowance and not a mean, and the planner shares a feeder's room unevenly, so filling the low transformers up adds to a full feeder.
The feeder's room is worked out once a minute. Working it out for each wave meant 4,870 forecasts in one run.

## What 10,000 seeds found

In 20 seeds a hold stayed after a confirmed change. Printing the ledger at each wave of eight such seeds showed these causes:

| Cause | The cure |
|---|---|
| Once its neighbours were free, their allowances left less than one turn, so a cold or excluded home could never move its slot | It is freed with no cap, where the Total bound lets it |
| A battery could end its cut only by moving its slot, and had no room to charge | It stops supplying at once, and keeps its slot |
| A home had moved to another shard, and its old turns were charged for hours | The coordinator carries its acknowledgement back. Dropping the charge unasked is wrong: the move may be the mistake |
| A silent neighbour held a turn | Nothing. The first promise wins. The check now excuses it, if the alarm names the transformer |

## Lifting plans that a restore lost

A device that does not send its lost plan back had it lifted after a cancel, one on a transformer every three minutes, if the present load had room. In a cut it nearly always has.
But a lifted home runs flat out for hours, and its neighbours' turns, fitted beside its being off, begin later. Now the transformer must also bear all of them at rated power.

The owner's rig, with a cut of two hours, all twenty plans lost, and no meters or history. Figures are the highest quarter hour, in kW.

| Limit | Minutes into the cut | Lost plans left alone | Lifted by present load | Lifted by worst case. Chosen |
|---|---|---|---|---|
| 100 | 15, 60, 100 | 80.9, 83.9, 83.9 | 80.0, 90.0, 88.8 | 80.0, 90.0, 88.8 |
| 72 | 15, 60, 100 | 72.9, 70.8, 69.7 | 72.0, 80.2, 76.0 | 72.9, 70.8, 69.7 |
| 66 | 15, 60, 100 | 71.7, 72.6, 73.1 | 68.8, 84.8, 70.7 | 71.7, 72.6, 73.1 |

On three servers with 120 homes on eight transformers, with moves, exclusions and deratings at random, two of three runs overloaded a transformer before (at worst 42 kW on 37, over for 27 minutes), and none of four after. Those runs stop half an hour after the cut's planned end.

The price is that a cancel does nothing for those homes on a tight transformer. Cancelled 15 minutes in at 72 kW, the last hold ended after 94 minutes, and now ends after 720. The old rule also gave a lower peak in three of the six tight cases.
What remains over the limit is the lost plans' own: nothing revises them, and the peak is the same when no device hears anything. With no restore or cancel, the same streets stay within their limits.

Not built: replacing each lost plan with a booked hold, which the reconciler then withdraws in turns. It should mend both, but each hold needs a restart slot that fits beside plans that nobody knows.
An excluded home still goes by the present load, since it cannot wait for hours.

## A cancel beside a cut that stands

Turns were given down to the bare promise. They now leave it 6%, the expected overrides, 50 W a heater and any lull in the thermostats' load, and count overridden homes as free.
On 1,200 simulated homes, frozen, the worst quarter of an hour over four mixes of asks and two seeds was 96% of the standing promise with the margins alone, and is 109% with overridden homes counted.

I first tried to bring every home within an even share of the standing cut. But the warmest homes rightly bear more, so up to 58 of 200 stayed outstanding. A wave now records the homes that only the promise holds.

## Losing room in a freeze

`derated`'s 60 transformers, with a patched build that freezes the shards 30 minutes into the cut. Each cell is transformers with added overload; energy over the limit as a share of the twins'; and recovery in minutes. Two seeds where two are given.

| | Before | Now |
|---|---|---|
| Nothing else happens | 0, 0; 17%, 0%; 307, 357 | 1, 0; 64%, 0%; 308, 348 |
| A quarter of the homes override | 1, 1; 13%, 50%; 293, 327 | 0, 0; 11%, 2%; 323, 334 |
| 40 are derated to 85% | 11, 7; 563%, 492%; 574, never | 4, 0; 147%, 78%; 593, 579 |
| 12 are derated to 75% | 4, 4; 270%, 315%; 278, 320 | 3, 3; 261%, 305%; 303, 331 |
| `electric-cars` | 13; 157%; never | 3; 92%; 392 |

| Option | Result |
|---|---|
| Let the planner run in a freeze, for recovery only | Not built. An operator freezes because its plans or data are not trusted |
| Give lost turns back in the cut too | The firm cut fell from 1.09 to 0.75 kW a home, under the 0.77 admitted. Dropped |
| A reserve of three standard deviations, as elsewhere | A quiet night went from 17% to 157%, and failed `recovery`. No plan can end later, so each turn taken for a margin came back as catching up with no cap |
| 1.4 | The wave of overrides failed `recovery` |
| 0.7. Chosen | The table above. The cost is more time just over the limit on a quiet night |
| Judge a street too tight for turns by its next 2, 3, 4 or 6 hours | With 2, `electric-cars` has 6 added overloads, and with 4 it has 1, but homes behind the 75% derating then take 440 to 540 minutes. 3 is chosen |

## What is still wrong

A deep derating in a freeze still adds overload on a few transformers. Houses that are all alike come back in step some hours after a wave of overrides, or after being let go.

Derated to 45 kW in a freeze, the street is below its normal draw and no turn fits. Taking the turns away left homes off for hours, so they are now freed a few at a time, up to the no-event peak of about 40 kW.
Turning their turns into free minutes before trimming them drew 60 kW. Trimming first drew 55 kW, because freed homes run on after the ledger has them caught up. Allowing 90 minutes for that, also for homes that caught up a while ago, gives 40 kW.
With a mid-cut cancel as well it is 52 kW, against 54 kW of turns in the old plans. The homes' reported temperatures would give a better debt than their plans do.
