# Searching on a sample

## The problem

[A cold preview of 600,000 homes](a-cold-call-at-full-size.md) took up to 24 s on 20 cores. Three seconds there are 100 µs a home, and half a second is 17.
`BenchmarkOffers` now draws its starts, lengths and asks at random. At 4ca5a2d1 it took about 127 µs a home over `speed` and `speed-cold`:

| Sizing | Simulating first plans | Fitting them to the ledger | Rendering them, and checking floors | Describing devices | The snapshot and its forecast |
|---|---|---|---|---|---|
| 43 | 39 | 12 | 14 | 8 | 5 |

Times are processor time on a crowded machine, where one build varies by a fifth from run to run. They are single runs unless a count is given.

## The roofline

A home takes about 70 device-steps, at 170 to 270 ns each. I expected memory to bind, since a `Unit` is over 700 bytes. It mostly does not: a section of 420 homes, which fits the second cache,
is only 10 to 25% quicker for each step than one of 2,750. The profile is flat, over branches that wait on divisions and on `min` and `max`, each of which is five to ten instructions in Go.
Vectors might give far more, but in a plain build only with the rules written a second time, in assembly. So the lever is to simulate fewer homes.

A promise rests on booked plans, so every home must be read, described, simulated and fitted once. That is 35 to 40 µs in this code, and is the floor until the rules themselves are fewer. **A preview in 0.5 s is out of its reach.**

## What each change gained

| Change | µs a home, before and after | kW |
|---|---|---|
| Size on a sample of up to one transformer in ten, evenly spread by room | `deep-cold`, all there is: 147 to 93, and 131 to 90 | **3% less**; see below |
| Flatten first plans on it | 147 to 134, and 131 to 124 | The same |
| Correct the sample's depth with a simulation of every home | 69 to 89, and 67 to 85 | Restored |
| An ask well within the sample's capacity makes no plans for the whole of that. Measured only with the first two | `speed`: 114 to 57 | The same |
| Later rounds search on the sample, by the power law below, and an expectation stops at the end of its cut | A whole run of `six-million` at 0.006: 94 and 77 core-seconds to 77 and 72 | The same within 0.03 on five scenarios |
| Work that changed nothing, listed below | 63 to 53 and 61 to 42, side by side, on `speed` and `speed-cold` | The same checksums |

The last row is several small changes, whose shares of the profile were each too small to time alone on that machine:

- Each home was simulated by itself three more times, to check its floor twice and to find its slack. The main simulation now marks those that come near, and slack is worked out only for a plan that is trimmed or kept for a wave. These were 11% of the profile.
- Bids are ranked by counting, on 64-bit keys. Sorting was 11% with `six-million`'s homes among those profiled, and 3% without.
- Streets with no car skip the cars' rules, and first plans skip the harm and the verdict that nobody reads.

Marking homes found an old error. One that sags below its floor with no plan at all was counted as chilled by its plan. Of 1,017 that the mark missed in `real-homes`, all but three were such, and those were within 0.03 °C.

Taken together, in three runs of each build in turn:

| | Before | After | Simulations of a device, for each home |
|---|---|---|---|
| `speed` | 154, 175, 118 | 57, 61, 58 | 11.3 to 3.9 |
| `speed-cold` | 147, 179, 140 | 53, 52, 59 | 12.0 to 4.1 |
| `deep-cold` | 179, 159, 179 | 79, 58, 51 | 15.8 to 6.0 |

The later build also sounds its sections before they plan, which spares most raises and costs a mild night about 10 µs.

## How wrong a sample is

Watts a home for all there is, over cuts of 180, 110 and 235 minutes. The first three are at a scale of 0.025, and `real-homes` at 2.5.

| | Every home | The sample alone | Corrected |
|---|---|---|---|
| `speed-cold`, seed 1 | 736, 1,085, 474 | 734, 1,106, 475 | 732, 1,082, 479 |
| `deep-cold`, seed 1 | 702, 1,005, 575 | 666, 974, 566 | 704, 1,000, 574 |
| `deep-cold`, seed 2 | 644, 939, 539 | 616, 908, 543 | 645, 941, 540 |
| `real-homes`, seed 1 | 505, 753, 462 | 488, 743, 443 | 509, 753, 455 |

I took the sample for unbiased, since with new models it is, and a benchmark of mostly light asks hid the rest. Whole nights showed it. With learned models a sample has more cold homes than its section at the same depth.
The likely cause is that free thermostats' swings are three times as large a part of its load, against the same part of the feeder's room. So its depth is trusted alone only if its strain is under 0.7, or the ask is well within it.

Strain grows as a power of the depth: about the third with heaters alone, and the ninth beside tanks and cars. The older search supposes a square, and crept up on its answer in four or five probes.
It also probed depths under the promise, which all give the same simulation. The sample's search takes the power from its last two probes, and knows where the promise lies. Later rounds use it too, and always end on every home.
Over eleven whole nights that changed firm kW by 0.01 or less but for one gain of 0.03, and failed no guard. Added overloads went from 8 to 12 in all: from 3 to 8 on the first seven nights, and from 5 to 4 on four more.
The older search remains for small events, and for strain that a shallower cut does not ease.

## What failed, or was left

| Tried | Outcome |
|---|---|
| Leaving out two thirds of chilled homes in each round, in place of one third | A tenth fewer simulations in `deep-cold`, and 0.5% less in `real-homes`. Dropped |
| Reading a street's series ahead of its step | 49 to 51 µs, against 46 to 59. Dropped |
| Closing a street's step and opening its next in one pass | 44 to 48 µs, against 46 to 59. Too near the noise for a second order of events. It may pay where twenty cores share a cache |
| Not flattening on a sample that has homes to spare | I blamed that for lighter plans that missed their ask. They missed without it too, by 1% or less, so in a large event they now aim 2% higher |
| Answering a preview from the sample alone | Not built. The call would not give the preview's figure |

[A later entry](each-search-once.md) goes on from here. In the cold, first plans were still simulated up to four times while chilled homes are left out, and a section that is sounded was read and described twice.
