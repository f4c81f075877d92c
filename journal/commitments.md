# Commitments: promising no kW twice

Figures are kW a home, from virtual runs of 1,200 homes on one seed, unless they say otherwise. "Before" is the release 1bad0f5.
The scenarios and the patch are in [experiments/commitments](../experiments/commitments).

## The problem

Headroom had a ledger, and promised kW had none. While an event ran, we called four times for 1 kW at 17:00 the next day. Each call was admitted in full, and 1.34 of the 4.0 came.
The planner could see only as far as one plan lasts, so it judged a later order alone. Three other faults had the same root, that nothing but a plan said what a home was doing for whom:
a plan names eight events, so the ninth had no record and paid nobody; a moved home was settled twice; and control and the shards each had a rule for retention.

## What a replica can check

We wanted replicas to refuse an overbooked promise, as they refuse an overbooked transformer. They cannot: what a section can give is a simulation of its houses, on models that only the owner has.
We considered committing a capacity with each promise, and dropped it, since it would be the same planner's word. What is left needs no forecast. A promise only adds, so none is lowered by accident.
It lists what it was planned with, which catches the fault that we had. The total stays under the nameplates, which is over twice what homes give.
The planted bug `promises-have-no-ledger` shows how wide that is: 115 kW get through, on 40 homes that have 54.

A refusal alone would be repeated for ever, and hold up the section's replanning. So the owner runs the same check first, and offers nothing if it fails.

## Weighing a call

A simulation that makes no plans need not stop after a day. Running one over the call and all that it touches mends the first fault by itself: 1.14 is admitted in all, and 1.33 comes.

A call that comes *before* a promised cut is harder, because the later promise outranks everything in the simulation, and so looks kept. Its cost shows only in the recovery.
So a promise counts as kept only if its energy can also be repaid, and the new call's ask is halved towards the most that keeps them all. In `earlier-second`, 0.39 is promised for 06:00, and then 02:00 asks for 1.5:

| | 02:00: admitted, firm | 06:00: firm | Guards failed |
|---|---|---|---|
| No cap (`no-cap.patch`) | 0.25, 0.83 | 0.40 | `recovery`, `debt` |
| Capped | refused | 0.54 | `recovery` |

The cap has to last. A scaled-down event aims for its whole ask, as the 0.83 shows, so the commitment remembers that it was capped.
Both rows passed through the ledger's rule on catching up. Without that rule the capped run failed no guard, and the other the same two.
The release refused this call too, but by accident: it sized every order by the safe depth of the *last* cut. That also refused 17:00 when 21:00 was promised, which now gets 0.61 and gives 0.60. That late cut fails three guards with or without it.

| `BenchmarkOfferBeside`, on a busy machine | µs a home |
|---|---|
| No commitment that it touches | 10 to 14, as before |
| One that it leaves whole | 26 to 35 |
| One that caps it | 85 to 90 |

Two wrong guesses. We first simulated every distant call from four hours before its start, for that day's weather. With 12 hours' notice in deep cold that admitted 0.29 where 0.35 had been right, so it is done only beyond the forecast's 24 hours.
Then we let every order still in force into the simulation. Tonight's peak became the ceiling for tomorrow morning's recovery, and a promise of about 40 kW grew to 140.

The seeded cluster simulation then found sheds promising more than their homes had, on one seed in 400. A shed was credited with whatever its whole section gave beyond its promises.
Beside a deep cut, three sheds of one transformer were promised 90 kW from 20 homes that draw 27. Each now gets only its own transformer's, and none of 600 seeds overpromises.

## Tomorrow first

Turning the calls round found a worse fault than the one we came for. In `tomorrow-first`, tomorrow's cut is promised, and then one is called for ten minutes on.
It was admitted with 0.85 and delivered **0.003**. The devices held tomorrow's plans, and to take tonight's each had to move its restart slot by a day. That is charged in every minute between, so none could.

| Option | |
|---|---|
| Promise only what the first plans achieve | Honest, and refuses tonight's call, which is the urgent one |
| Withdraw tomorrow's plans first | Not built. It needs several waves on a tight transformer, within ten minutes' notice. |
| Give no plans for a cut that a nearer call could displace | Tonight delivers 1.10, and tomorrow 1.35 of the 1.10 promised |

We took the third, with the first behind it for plans that are out there anyway. The price is that devices are armed 13 hours before a cut's end, not at the call, so servers must be up at some time in those hours.
With 12 hours' notice, the firm figure moved from 0.574 to 0.559 in deep cold, from 0.303 to 0.288 in Burlington, and from 1.211 to 1.213 with exports. Plans with several episodes would lift the rule.

## Saying that less is expected

Owners could have answered this when asked, with nothing stored. But the list of events and the alarms would then need every shard, and the record would not say when anyone knew. So control keeps it.
The worry was false alarms, since promises are made at the edge. Twelve scenarios that passed the guard `delivered` raised none, among them a power cut, a warm forecast and deep cold.
In `derated-before`, the event said within five minutes that 0.43 of its 0.85 was left, and 0.54 half an hour later. Its worst quarter of an hour, hours later, gave 0.49.

The make-up across feeders went the same way. It was soft state, set by a query, which each new owner lost. It is now a raise in control's log, like those before the decision.
Across this and the changes made beside it, rough-night's two firm figures went from 0.604 and 1.187 to 0.615 and 1.211.

## Moved homes

We could have sent a home's figures along with it. But totals are saved and archived by section, so a crash between two saves would lose or double them.
Instead each stay behind a transformer is measured where it happens, from the point at which the last was booked, and a reader joins them. Only moved homes wait in memory for that.
The first test compared each row with a run in which nobody moved. It showed that a home which changed shard was settled against a guess: 1.54 kWh where 1.32 was right. The model now travels in the handover.

## What it cost the main job

Nothing. northmere at `--scale 0.05` admitted 0.903 and gave 1.147, before and after.

## A home's share moves with it

At first only a transformer took its part of a promise to another section. The seeded simulation found the gap once its check of admitted kW lost its 10% tolerance: 1 night in 700.
With real servers, 200 homes were called for all that they had, 50 were moved to the other feeder, and the same call was made again.

| | First call admitted | Then expected | Second call admitted |
|---|---|---|---|
| The promise stays behind | 196 kW | 155 to 157 kW | 50 kW |
| **The share goes with the home** | 196 kW | 196 kW | 1.6 to 1.7 kW |

The homes' whole heating was 242 kW. The share is by nameplate, since replicas have no forecast, so a home that gives more or less than its nameplate suggests leaves a small error, which shows as a shortfall.
Copying the share instead was not tried: promises would grow with each move. Always taking it would lower a promise that the old section might still keep, so a home that leaves the scope takes none.
