# The checks that changed for format 7

A test that is replaced must be as strict as the old one, and be checked by someone who did not write the change. This is that check, of every test, guard and scenario that differs from 5446114d. Where reading left doubt, a bug was planted with `go test -overlay`. If the new test missed it, the same bug was planted in 5446114d, to see whether the old one did too.

## The judge and the world

Nothing was softened. No old guard's limit or arithmetic moved, no old scenario changed, and the judge treats cars and pickups as it did.

| Change | Planted or measured | Verdict |
|---|---|---|
| The guard `overshoot` | 116% for 115, and 0.075 kW for 0.07: each caught | It is as defined. An emergency cut counts as asking for all of its load, and is not judged by `armed_by_start`. No older scenario could make one |
| Drawn nights give relays behind hubs no lockout | That test's street breaks its caps 23 times with 5446114d | An old fault, with an open bug and its test. The nights' "no promise broken" does not cover this pair, or hubs beside changes of setpoint |
| `sim/live`, and tests whose devices have no clocks, vouch for the hosts | Hosts always believed: three tests of the default fail | They play what they played before. No live run meets the new default |
| `sim/cluster` lets an emergency cut move up after a refused one | Read | Sound. It must still begin sooner than the one that it replaces, which no retry does |

## Weaker, and repaired

| Check | What it had lost | Now |
|---|---|---|
| [Plans that take over](bugs/take_over_passes_limit.md) | With the old bug put back, the old test failed and both new ones passed. Its peaks are much like those of the fault that remains | Time over the limit is bounded too: 12 minutes a street, and 142 with the bug |
| Old saves lose no field | Its successor only decoded them | They are compared with what 5446114d made of them, and are equal. A dropped field is caught |
| A cancel whose timers are all lost | Any end up to the present passed, and promises were not compared | It must equal a cancel on the right time, made when homes could first hear. A date three minutes early is caught |
| Recorded figures | Three ordinary tests passed only because their records were over a guard | Each names its open bug, and a record that is over its limit fails any test that names none |
| [A lowered ask](bugs/lowered_ask_keeps_every_home.md) | The call two minutes after a reboot was dropped. It keeps 18 homes for 7 | That is an expected failure. The old bug keeps 40, and is caught |
| A recovery on batteries | Only a mean was left at six hours | One street of five may be under 20 °C, and none under 19.7. One is at 19.85, and was at 20.50. The old bug is caught |
| Withdrawals after a restore | Only a roomy street was left | The tight one is back. It takes 220 minutes, as in 5446114d at level 6, so it is allowed 300 for the old 150 |

I took the recorded failures for regressions that a new record had hidden. They are not: the old tests passed on one lucky deal of their links.

| Four deals, or five seeds | 5446114d | Now |
|---|---|---|
| Tanks and cars with no servers: transformers overloaded, where one may be | 1, 3, 3, 2 | 1, 3, 3, 2 |
| A morning cut's peak, where 103% may be | 102.6, 103.7, 104.2, 102.4 | 103.6, 103.1, 103.5, 102.8 |
| A night cut with tanks and cars: time over the limit, in percent | 110.6, 102.9, 109.7, 116.0, 105.2 | 108.1, 104.9, 110.1, 117.0, 107.1 |

## Still looser

A recorded figure may pass its record by three standard errors of luck. Of 366 recorded shares of the old guards, 34 are within their limits but so near that this lets them pass those. A small change for the worse can hide there, and a change to `recorded.json` needs reading like a change to a test. The drawn nights, and the bound on drift over all named scenarios, are what make up for it.

A cut that no plan bears out after a restore must now be held, where it had to be paid. That is [the new rule](rows-held-for-a-ruling.md), and holding nothing is caught by three tests.

## As strict as before

| Check | Planted or measured |
|---|---|
| Mixed events, on an evener fleet | A programme's limits ignored: caught. Earlier promises ignored: missed, as by the old test. The old fleet passes the old rule for promises on 150 seeds, and the old bound on cooling passes the usual 12 |
| Checkpoints, 4 states for 2 | Each of three deletions left out: caught |
| A shared meter | Its nameplate believed: caught. No learning under plans: missed, as by the old test. It even mends the fault that remains on five streets, which is a lead for [that bug](bugs/mute_unit_on_shared_meter_paid_twice.md) |
| First plans, by their record | Cold homes freed together: caught. No margin: caught with tanks and cars, and missed in deep cold, as by the old test |
| A cancel in a pickup | No take-over: caught |
| A freeze, in the acceptance run | A longer cut allowed: caught |
| Tests of running at levels 4 and 5 | Read. Their subject is gone |
| [Old seeds as scripts](scripts-of-old-failures.md) | Read. The seeds no longer played their faults at all |

## New tests that had not been seen to fail

Each of these fixes was undone, and its test failed: the provider's own reason, a refusal and an unclear answer taken for an outage, five minutes after a refusal, time given back by a yes, cards, `ws`, a charger that waits, panels (in the driver and the steward), a hub that is killed as it stops, MQTT's refusal and packet size, a stall in a rotation, OpenADR's `kW`, lower case, program's units and feeders, both deploy files, and both changes of clocks.

One had no test: `kW` in a report's descriptor. It has now.
