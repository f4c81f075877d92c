# Showing that the checks can fail

A simulation that passes proves little until it has been seen to fail. `go run ./internal/planted` plants each bug through the compiler's `-overlay`, so the product has no switch for any of them.
The patches have no line numbers, and a test fails as soon as one no longer applies.

At 533175a, the first seed that the cluster simulation reported for each, out of the 100 that `go test` runs:

| Bug | Seed | What was seen |
|---|---|---|
| Sending before commit | 4 | 3,000 W granted against no headroom |
| Freeing a slot on silence | 4 | 15,000 W against 12,539 W |
| No earliest-through-latest charge | 12 | 12,000 W against 10,631 W |
| A device takes an older plan | 4 | Plan 4 stored after plan 5 |
| A plan adopted late | 4 | Adopted after its adopt-by time |
| Acknowledging before the sync | 8 | Two leaders in one term |
| No start-up gate | 2 | Raft panics on a log shorter than it acknowledged |
| A lost override | 4 | The device was told that its note is recorded, and it is not |

A panic is a poor witness for the gate, so a scripted story also shows the lost entry itself. A ninth bug, counting a forgotten vote, has a story of its own.

A tenth, a leader that keeps believing a restarted follower, was dropped at first. Leader and follower trade rejections without end, the simulated network's duplicates multiply them, and the run hung for ten minutes instead of failing.
A story now catches it at once: with no further writes, the follower's gate never opens.

At 30c8f44, seeds 1 to 10,000 passed in 162 s on 8 cores. They held 39,410 kills, 40,967 power cuts, 11,711 black-outs, 32,107 old disks, 11,264 empty ones and 69,944 snapshots,
and 2,500 of them ran the dispatcher, with 3,197 events and 74,726 plans.
Seed 15450 then failed, so 10,000 is not many. At 3959b0e, with that mended, seeds 1 to 30,000 passed.

## Fresh seeds

The seeded simulation also checks confirmed changes and the admitted kW, on small, tight grids under failures. A home may wait only for a lack of room that the check itself counts.
About one fresh seed in 2,400 found a bug: five in a sweep of 12,000, each since mended. Seeds that once failed run in CI.
