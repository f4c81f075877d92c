# Checking a winter from outside

[The first outside check](checking-from-outside.md) knew only events. The manual has since come to promise protection, pickups, shared limits, days of peaks, water heaters, cars, hubs, sites, rolling upgrades and pay.
`acceptance` was extended to those from the manual and the public packages, by a model that wrote none of the product. [Its README](../acceptance/README.md) lists each promise and its check.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where to try the new features | In the storm; in a run of their own | Their own. A statement needs 12 hours after a cut, and the storm covers under two. Its forced releases and emergency cuts would also excuse any overload |
| The clock | 20 times as fast, which takes 100 minutes; 150, which takes 14 | 150. Each failure then lasts about half an hour for the homes, and a device reports only every 225 s, since a gateway takes one packet a real second. That is harsher than life, and it found the low pay below. It also raises `device_takes_no_plan` for a quarter of the devices, so that alarm is not judged |
| The truth | The dispatcher's reports; twins | Five twins of each house, with the same weather, hot water and cars. A check of a limit fails if the twins never pass it |
| Bounds on outcomes | The measured figures; round ones | Round ones, fixed before the first run and not moved since |
| Hubs | The program; its logic | Both. The program keeps real time, so it gets seven homes and one cut. `device.SetBack` drives 200 plain thermostats through the winter |

Each new check is shown to fail on a doctored history, in `acceptance/audit`. No bug was planted in the product for them.

## What it found

| Finding | Size | Outcome |
|---|---|---|
| As plans took over from pickups, the record committed more than the transformer's limit | 72 kW on 63.7; 21 to 29 findings a run. The true load was sound | Mended in the ledger |
| Reports and pay were low with water heaters | The evening peak was credited 6.7, 10.1 and 9.9% too little. `rebound event check` rightly said `more` in the last two | A silence of over 150 s lost part of a heater's baseline. Mended |
| Ending an order left an overridden device its caps, and it could be held again | 2 and 7 of about 880 devices | Mended |
| `init` refused a repeated `--site`, against its help | | Mended |
| [Late reports raise `device_forgot`](bugs/late_reports_taken_for_lost_memory.md) | 15 to 19 devices a run | Mended, but for [one case since](bugs/sound_device_said_to_forget.md) |
| [`not_in_force` with no change](bugs/not_in_force_with_no_change.md) | 5 transformers a run | Open |

The shallow step of a shape was overshot in every run: 1,140 to 1,320 kW for 700. No promise forbids that.

## Checks that were wrong

Each replacement was read by someone else, and has tests on both sides of its line, but for the hub's.

| Check | Why it was wrong | Now |
|---|---|---|
| Only withdrawals in a freeze | [Recovery is now planned in one](one-planner.md) | A plan may also replan the recovery of one in force. It may add nothing to a cut or before it, and at format 4 may end no later. A later run found four homes held for 5 to 8 more minutes of a cut behind a derated transformer, which the manual allows, so that is excused there |
| The record reads the same from any server | 982751f3 does not give the mark `echo` | That mark is ignored until the upgrade is finished |
| No plan with caps beside one that a restore lost | The manual allows withdrawals there, and all 34 findings were those. A second run then showed a turn brought forward, which the planner may do there by design | No sooner start, later cut or other event, and a new turn must fit beside the unknown devices at full power. This is weaker, and a home that is freed there is not judged |
| Every copy of an event is equal | One was reassessed after the devices had stopped | Its shortfall may differ, if that copy records a reassessment after the run |
| No caps three hours after an order ends (new) | 27 of 29 devices were overridden until their plans' ends | Those are excused. The other two were the bug |
| A hub heats five minutes after a cancel (new) | The manual promises the plan by then, and a staggered restart | The plan by then, the hold until its turn, and heat within 30 s of that |

## The last check

These ran on ec0fb001, the last change of behaviour, once each and side by side on a busy machine.

| Run | Faults | Outcome |
|---|---|---|
| Seeds 1 and 2 | 31, 28 | Passed |
| `-upgrade-from` 982751f3, `-restore` and `-hubs`, on seed 1 | 38, 5, 34 | Passed |
| `-winter`, seed 1 | 39 | Failed only for `not_in_force` |
| `-winter`, seed 2 | 34 | The same, and for [an event inside another](bugs/joined_cut_passes_limits_unpaid.md), which was admitted 43 kW and paid nobody |

The winter had missed that last bug, since none of its events touched. It was found by trying the manual's example, and only seed 2 had the call that now shows it.

| In those winters | Seed 1 | Seed 2 |
|---|---|---|
| Minutes over the limit under protection, against the twins' | 0 of 671 | 0 of 606 |
| The same after two outages | 19 of 2,821 | 14 of 2,862 |
| Highest quarter-hour under any of three limits | 98.3% | 97.2% |
| Credit for the morning and the evening, against the true cut | -0.4%, -5.2% | +1.9%, -6.7% |
| `rebound event check` for those | agree, agree | agree, more |
| Its metered cut, against the true one | Within 0.8% | Within 1.4% |

So the evening is still credited too little, within its bound of 10%. That was not traced.
