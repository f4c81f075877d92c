# Opt-outs beside events

## The problem

A home opted out from midnight was also left out of both of that day's events, one of which ended at 09:00, and its story said only that it was given no plan.
No plan may hold a home within an opt-out, and a three-hour cut may hold homes for 18 hours more. The planner left out any home whose opt-out touched that time.

## What was tried

A mandate can have a time by which the plan must end, so the home can serve the cut and leave the recovery early. It then catches up uncapped, and its neighbours must wait.
The runs have 240 typical homes on 12 transformers at 1.3 times nameplate, a three-hour cut from 17:00, and three seeds (`optedOutAfter` in the virtual runner's tests). A cut from 06:00 was run too, and overloaded less.
Figures are firm kW a home, and transformers with added overload out of 36.

| Rule | Opted out | From, after the cut | Firm | Overloaded | Worst feeder |
|---|---|---|---|---|---|
| All are left out, as before | 1 in 10 | | 0.94 | 0 | 101% |
| | 1 in 3 | | 0.69 | 0 | 101% |
| | All | | 0 | 0 | |
| All serve, and leave early | 1 in 10 | 1 h | 1.04 | 1 | 101% |
| | 1 in 3 | 1 h | 1.05 | 0 | 100% |
| | All | 1 h | 0.49, of 0.62 admitted | 7 | 121% |
| | All | 4 h | 0.94 | 7 | 119% |
| | All | 10 h | 1.04 | 0; 2 after the morning cut | 101%; 108% |
| A third of a street may | All | 1 h | 0.29 | 6 | 112% |
| | All | 4 h | 0.30 | 0 | 101% |
| One for every two that stay | 1 in 3 | 1 h | 1.00 | 0 | 103% |
| | 1 in 2 | 1 h | 0.79 | 0, but `over_limit` failed on one seed | 102% |
| One for every three that stay | 1 in 3 | 1 h | 0.90 | 0 | 102% |
| | 1 in 2 | 1 h | 0.67 | 0 | 103% |

The first guess was that the time after the cut would decide it. It hardly matters: what counts is whether there are held neighbours who can give way.
The second was that a third of a street is always safe. It is not when the other two thirds are opted out too, and so cannot be held.

## The choice

One home may leave early for every three that stay. From four hours after the cut, a third of the street may in any case. An opt-out within an hour of the cut keeps the home out.
The story gives whichever reason applies.

## What is left

The shares are measured, not derived. Sizing takes no account of a home's own deadline; if it did, it could cut such a home less deeply, and no share would be needed.
Places go to homes in the order of enrolment. A home alone on its transformer has a place on one transformer in three.
