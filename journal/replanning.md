# Planning once, or replanning

## The problem

A plan made ten minutes before an event must guess twelve hours of overrides, weather error and silent devices. Replanning corrects that, but each
plan costs a log entry, a record and a radio message, and is charged beside the old one until it is acknowledged.

## Measured

Both at commit b5ddbf8, seeds 101 to 104, virtual mode. Planning once is `experiments/planner/plan-once.patch`. It is also what happens if the dispatcher dies for good just after a call.

| Scenario | | Firm kW a home | Least share of the promise | Recovery, minutes | Added overloads, all runs | Runs that failed a guard | Plans a device |
|---|---|---|---|---|---|---|---|
| northmere at 0.02 | Replanning | 1.04 | 115% | 247-255 | 2 of 2,400 | 0 of 4 | 7 |
| | Once | 0.89 | 99% | 371-375 | 4 of 2,400 | 4 of 4 | 1 |
| textbook | Replanning | 0.76 | 109% | 214-218 | 0 of 400 | 0 of 4 | 5 |
| | Once | 0.39 | 56% | 271-276 | 1 of 400 | 4 of 4 | 1 |
| warm-forecast | Replanning | 0.95 | 113% | 243-251 | 0 of 320 | 0 of 4 | 8 |
| | Once | 0.79 | 85% | 486-516 | 1 of 320 | 4 of 4 | 1 |

First plans alone keep transformers and feeders safe: rebound stayed under 102%. They do not keep the promise or the recovery time. ([First plans alone](first-plans-alone.md) later mended the promise.)

On textbook that is by design. Until devices acknowledge, the ledger charges each its normal draw, which leaves too few turns for all twenty homes. My first version gave
everyone a whole plan anyway, and in its own simulation homes sat at their floor all night. Now some get a short first plan and the rest of it 40 seconds later.
If that second plan never comes, the cut is lost and the homes are warm. I chose that way round. Holding those homes back from the call altogether would have been simpler, but
they would then be armed 40 seconds late.

## Which plans to replace

Re-solving is easy. The trouble is that a greedy schedule is chaotic: a tenth of a degree reshuffles every turn, so every plan differs every time.

I considered re-solving a rotating subset against the fixed rest, and dropped it on paper, because the subset would absorb the whole section's error. Instead each round
simulates the plans held and a fresh set, and takes fresh ones a transformer at a time: first where they do less harm, then until the section's load is near enough.

Plans sent on northmere at 0.02 (13,800 devices, seed 37), at successive stages:

| | Plans |
|---|---|
| Bonus of 0.1 °C for a booked turn, tolerance 0.4% of load | 241,000 |
| Bonus 0.3 °C | 213,000 |
| Bonus 0.3 °C, tolerance 0.7% | 182,000 |
| Later, before the fix below | 150,000 |
| After it | 87,000 |

## The bug that looked like a limit of physics

For a while recovery missed its guard on the colder scenarios, and I tightened margins and invented a priority for slow homes, which made it worse (511 minutes against 368).
Then I printed the simulation's first step beside the power that devices were reporting at that moment. It was 0.1 kW a home too high, in every round. Homes that had overridden
were marked as just released, and so were all taken to be heating. The planner was leaving 4% of the ceiling unused, and replanning every ten minutes to chase an error
that moved with it. One condition fixed it: the worst recovery in cold-spell went from 562 to 304 minutes, and its plans from 116,000 to 40,000.

It had also been hiding a missing margin: feeder rebound rose from 100.2% to 102.4%, and the ceiling needed its present allowance for noise.

## Moving slots

A move is charged in every minute between the two slots, so one full minute blocks it. Fitting devices one at a time never converged on tight transformers, since the first
devices' new turns filled the gaps that the later ones needed. Now all slots are tried first, and while one is waiting nobody adds turns in its way. That still left three
slots of 200 inside an extended cut, in a test, when turns that were already booked filled the way. The simulation now keeps two turns free there until every slot has moved.
