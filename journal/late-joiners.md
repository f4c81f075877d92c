# Homes that are armed late

On the coldest night, with a server killed at the call, the slowest hundredth of devices was armed after 171 s. A healthy call at full size was answered in 7 s and armed in 16. We took both for slowness. Neither was.

**The 16 s was the simulator's.** That call was cancelled after 15 s. A plan that a slow link held for 8 s was overtaken by the cancel's, and the judge took off the second plan's delay, and not the first's. With perfect links, arming ends 0.3 to 1 s after the answer at full size.

**The 171 s is homes that get their first plan in a later round.** Virtual time shows the same, at 156 s, where no server is short of anything. 94.6% of the devices that were in touch had their plans at the decision.

| Why a device that was in touch had no first plan, at `--scale 0.025` | Devices |
|---|---|
| Its transformer had no room to take part | 400 |
| Its first plan would have taken it near its floor | 220 |
| The ledger had no room for its plan | 190 |

First plans must fit beside the normal draw of every neighbour that has yet to answer. The answers make room, and so do neighbours whose links return. Most join 30 to 50 s after the call, and the rest in a round two minutes later.

| Way to arm them at the call | Verdict |
|---|---|
| A plan that holds nothing, or holds for a minute | It would move the figure and nothing else. A short hold also leaves a version 1 thermostat calling. |
| A real hold, late in the cut | Its catching up is what the transformer has no room for. |
| A second round as soon as the answers are in | It costs as much CPU as the call, so it ends no sooner than twice the call's time, and takes the cores from returning devices. |
| Never let them join | Built, to price it. |

| Firm kW a home at `--scale 0.008`, seeds 7001 to 7004 | They join | They never do |
|---|---|---|
| `northmere` | 1.13, 1.14, 1.16, 1.13 | 1.12, 1.12, 1.15, 1.12 |
| `deep-cold` | 0.701, 0.643, 0.650, 0.663 | 0.664, 0.619, 0.627, 0.626 |

The promise was the same in every pair, since it does not rest on them. They are worth 4.6% of the firm kW on the night that matters, so they stay, and the figure is missed. Results give their share, and the time without them.
