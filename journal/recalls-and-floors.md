# Recalls, freed homes and floors

Three faults were behind some forty bugs: a cancel was judged by a plan's labels, a freed home was charged too little, and nothing checked a plan against the floor.

## When a cancel is in force

| Option | Result |
|---|---|
| By the plan's cut end and events, with one recall that lapses at the next version | What 83ba994 did. Any relabelled plan read as clean |
| By the ledger's debt alone, for every plan | Not built. The planner goes by temperatures and may rightly keep a warm home waiting for two hours, so the two would have pulled against each other |
| A recall for each event. A home that has borne no cut may have no hold. A cold one needs a plan from the planner, or a withdrawal that lets it fall at most an hour further behind | Chosen |

Where a cut stands in the same minutes, the recall keeps its event's share of the promises, and the hour grows by the rest. Choosing which homes stay in the small event was not needed: turns under its promise do the same.
In a freeze, 189 kW that were cut for a standing 20 fell to 50.

My first rule counted every hold after a cancel before the start. Homes that had missed the cancel, and made 40 minutes of the cut, were then outstanding all through their recovery. A recall now notes that the cut was borne.

## Freeing held homes

A thermostat that has been held runs to the top of its swing, so the ledger's debt now starts at 45 minutes. That alone took `cancel-in-preheating` from 1,155 minutes over the limit to 186, and freeing homes as the feeder has room made it pass.
The reconciler predicts each home's run and rest from its temperature. I first took a home that reported no power for one that was resting. It had only just been freed, each wave saw room that was not there, and the feeder reached 530 kW against 440. Counted as running, it is 448.

The price is that a cancel in preheating can take an hour or two, with the homes outstanding and `not_in_force` raised. On a feeder of up to 100 heaters only the transformers bound it.
Houses that are all alike still come back in step about three hours later: 498 to 530 kW against 440 in the scripts. Spreading them over a whole cycle would hold the last for nearly three hours, and was not done.

## Floors

| Option | Admitted on `northmere` at 0.004, from 0.873 | Result |
|---|---|---|
| A home near its floor comes before the feeder's ceiling, in the cut too | 0.775 | Plans aim within half a degree of the floor, so this only made cuts shallower. It now applies outside cuts |
| Drop any trimmed plan that chills | 0.871 | It stopped the waves: `burlington-no-servers` recovered in 1,180 minutes, not 259. A trimmed plan now keeps old turns instead |
| Leave chilled homes out, and simulate again until none is | 0.833 | Each home left out takes room from the rest. `burlington` fell from 0.434 to 0.370 |
| Simulate again only where over 15% of a transformer's homes are chilled. Chosen | 0.839 | |
| Hold every latecomer back for a first plan of its own | | `burlington-no-servers` on seed 2 recovered in 556 minutes, not 367. Now only where they are over 30% of the homes |

Leaving homes out makes an offer jump about with its aim, so an offer that leaves many out also tries a fixed ladder of up to eight aims. That costs as many more simulations; the time was not measured.
The margins for the small hours were picked from about a dozen tries, of which few passed the planner's tests of offers and the owner's test of floors together. Expect those tests to be sensitive.

The coldest homes in `burlington-no-servers` had another cause. A battery's restart slot could not move, and the room that was kept for it kept every new turn out for ten hours.

## The cost

kW a home, admitted and firm, on each file's own seed. One run each. The middle column has the recalls, the swing and the changes to admission, and not the floors.

| | 83ba994 | Before the floors | Now |
|---|---|---|---|
| `northmere` at 0.01 | 0.873, 1.163 | 0.873, 1.150 | 0.865, 1.154 |
| `real-homes` | 0.333, 0.352 | 0.333, 0.350 | 0.313, 0.354 |
| `burlington` | 0.434, 0.440 | 0.413, 0.430 | 0.402, 0.441 |

Twenty homes on a 50 kVA transformer with a flat load, called for three hours, fall from 0.50 to about 0.13 kW a home admitted.

## What is still wrong

- `late-call` passes its feeder's peak by 4%, and `derated` is over its limits for 115% of its twins' time.
- Batteries behind a derated transformer may leave from an hour before recovery is due. In `TestNoDeviceIsStrandedBehindADeratedTransformer` they end 1.4% below their twins (7.3% before), and homes recover in 498 minutes (463 before). One seed, and the simplest of three variants that passed, of 17 tried. The figure for `derated` above is from before this.
- `burlington-no-servers` failed `recovery` on seed 2 in most builds.
- In a freeze, turns that a derating or a release took are never given back.
- On `rough-night`, the planner sends some devices a new plan every two minutes, 150 in a night. 83ba994 did the same.
