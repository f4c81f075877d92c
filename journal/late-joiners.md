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

The promise was the same in every pair, since it does not rest on them. They are worth 4.6% of the firm kW on the night that matters, so they stay. Results give their share, and the time without them.

## Joining once the neighbours have answered

These runs are in virtual time, with 9,000 homes of `speed-cold`, perfect links, and planning charged at a tenth of its cost. The call asked for all there was, 15 minutes ahead.

| Design | Armed, p99 | |
|---|---|---|
| They wait for the second round | 81 s | |
| The second round comes as soon as the answers are in | 33 s | It replaces 82% of all plans, and most joiners must follow a wave later still. |
| **A round of only their transformers, in which only they may move** | 0.6 s | It sends about 450 plans beside the call's 7,800. |

The table above lacks that last design because it took the choice to be between no round and a whole one. The round uses the offer's forecast and prices, and its plans keep the full reserve.
It comes when all but one device in 200 has answered, or after 4 s all but one in ten. A new owner knows of no joiners, and they then wait for the second round.

**These plans may be the last too.** With every link lost for the night 15 s after the call, on 1,200 homes of `real-homes-cold`, seeds 1 to 3:

| Who joins | Firm kW a home | Time over the limit, % of the twins' | Armed, p99, as above |
|---|---|---|---|
| Nobody | 0.48, 0.48, 0.38 | 110, 102, 101 | 81 s |
| Those expected to add under a minute over their transformer's limit | 0.52, 0.49, 0.41 | 109, 103, 101 | 80 s |
| **Under a quarter of an hour** | 0.56, 0.53, 0.44 | 124, 108, 105 | 0.7 s |
| All | 0.57, 0.56, 0.48 | 133, 114, 111, and one fails the guard | 0.6 s |

So it is a trade, and the quarter hour was chosen on these runs. What decided it is that the second round takes more of the same risk a minute later: with links lost after two minutes, the time over the limit is 152, 129 and 110% with no joining, and 152, 121 and 111% with it.
With links up, `deep-cold` gave 0.77, 0.69 and 0.76 firm kW against 0.77, 0.68 and 0.75, and `derated` a mean of 0.816 on eight seeds either way. On its test's own seed it falls 21.4% short in place of 20.1%, so that known failure's bound went from 21 to 22.

The first version cost 24 µs for each home of the fleet. It forecast afresh, and simulated every transformer that lacked room. But those with no home left out gave one joiner in 275 transformers, so they are skipped.

## Two turns, and under protection

With the scenario's links, nine in ten have answered only after 7 s, so the joiners waited for other homes' slow links. They now have a turn after 1 s, once three in four have answered.
Transformers that still have homes left out, and answers to come, get another at the old time.

Under protection there had been no joiners, since only a device with no plan at all counted as left out. Counting those with protecting plans halved the late ones, and hardly moved the p99.
The rest had got no grant but were taken as booked, since a plan that replaces another is expected to get its turns in waves. No wave follows first plans. So a device is now left out if it got no grant.

| In virtual time, with the answer at about 4.5 s | Armed in a later round | Armed p99, s | The same without those |
|---|---|---|---|
| `speed-cold` at 0.0125, one turn | 1.2% | 42 | 11.7 |
| Two turns | 1.1% | 42 | 7.5 |
| The first after 2 s, with five in six | 1.1% | 42 | 9.9 |
| `six-million` at 0.002, before | 9.8% | 61 | 4.6 |
| With protecting plans | 4.9% | 51 | 8.0 |
| And by grants | 0.1% | 8.5 | 8.4 |

What is left in the cold is mostly homes that first plans had no use for, and that a later round draws in. The test of 1,800 homes allows 1%, and has had 0.5 and 1.1% as the planner changed. With learned models `deep-cold`'s p99 is still 55 to 70 s.
[At full size](each-search-once.md#at-full-size) the cancel after 15 s hides them, and the p99 went from about 12 s to 6.7.
