# One margin for a promise

## The problem

`northmere` delivered 1.15 kW a home and promised 0.90. Each section took off, one after another: a rate of overrides half as high again as the guess, every silent device, 0.7 of its thermostats' swing, 2%, and 31% for homes with no history.
Nobody could say what confidence that gave, and the swing of 200 sections was counted as if they all swung together.

## The choice

One quantile, 95%, of one model of the whole event's errors. [The manual](../docs/commitments.md#confidence) lists them.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where to pool | Each section keeps its part, knowing only the homes in the whole event | Control could sum exact variances. But a section's commitment is booked before the sum is known, so that needs a second round for every call |
| The worst of several quarter hours | Its median shortfall, plus a quantile of the rest | Adding its own 95% point to the shared errors in squares kept the promise on 92% of simulated nights |
| Silent devices | They count in the expected figure, and the promise is capped at what first plans give without them | Counting them in the promise breaks it when the servers are lost |
| Hours over which overrides add up | To the end of each step | The whole cut's length made a cut that follows another lower the first one's margin, and it was offered nothing |
| Quarter hours that later rounds allow for | All of the cut's | With only those that are left to each step, a cut that fell back to its promise gave 97% of it |
| Small events | The margin of 1,000 homes, and no stated confidence | Twenty homes would need a third of their cut |
| Weather | Only homes that are held off throughout | Homes that comfort rations give the same heat in any weather |

## Each change by itself

Admitted kW a home on `northmere`, at a scale of 0.01 or 0.025, on seeds 7001 and 7002.

| Change | Admitted |
|---|---|
| Before | 0.885 |
| The programme's past overrides | 0.96 |
| One quantile | 1.01 to 1.02 |
| Overriders rest once they have caught up | 1.07 to 1.08 |

The last was not a margin at all. With no overrides the planned load was right to 0.01 kW a home. At 4% an hour it was 0.07 too high as the cut ended, and at 8% it was 0.14.
An overrider runs to the top of its swing and then rests for two hours, and the model had only the run. Leaving the swing out altogether was 0.03 too low early and 0.07 too high late.
With both, it is within 0.025 throughout.

## Is it kept?

`northmere` at a scale of 0.01, on seeds 7101 to 7107, which were not used for tuning. The past rate of overrides was the night's own.

| Overrides an hour | Admitted | Worst quarter hour, of the promise | Kept in full |
|---|---|---|---|
| 2% | 1.13 to 1.16 | 104 to 109% | 7 of 7 |
| 4% | 1.05 to 1.085 | 107 to 112% | 7 of 7 |
| 8% | 0.785 to 0.825 | 112 to 116% | 7 of 7 |

Twenty-one runs cannot tell 95% from 90%. At 4% the promise is bound by what first plans give alone: with every server lost 20 seconds after the call, one run was promised 1.08 and gave 101%.

## What no count can narrow

The simulator's rate of overrides is the same every night, so 20,000 past home-hours give it to 3.5%. Real nights differ. We allow an eighth for that, and 0.6 °C for the next three hours' weather.
Those are judgements, not measurements, and together they cost `northmere` about 0.04 kW a home.

## Small tests are chaotic

Changing the aim by a percent changed which of the owner's tests of 20 homes failed. One was a true fault of this change: a step's promise is raised in a freeze after its margin has been worked out.
The others showed behaviour that was there before, and had been missed by the luck of one case. The cap on the margin, 40%, is one of several values that were tried against them.
