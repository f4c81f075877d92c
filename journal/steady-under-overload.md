# Steady under overload

## The problem

Too little CPU should make a call slower, and nothing else. Instead it set off a herd: a slow server [took its links for congested](bugs/short_of_cpu_herds_shards.md) and gave away all its groups, and the takeovers made the next one slow.
The same test of congestion [missed lost packets](bugs/lossy_leader_keeps_groups.md). Evening out [counted empty shards](bugs/restarted_server_gets_all_homes.md), and [views held up changes](bugs/consoles_hold_up_changes.md).

## The rules

1. A probe is slow only by what the processors cannot explain. Each server knows how late its own ticks are, and puts the worst of the last 2 to 4 s in its answers to probes. Four times the worse end's figure is allowed.
2. Four spells of slow probes among 64 are congestion, as six slow ones in a row are.
3. A server that is only slow gives up one group at a time, the control group first. It waits half a second before the first, to hear whether the others have slowed too.
4. While most running voters are slow, and for 10 s after, nothing moves for speed or evenness. A drain, a stop, a doubted clock and a stalled disk still move everything at once.
5. A shard weighs as much as it has devices. It moves to the lightest server if the gap is over 1.25 times its weight. Empty groups even out the numbers. Each move lowers the sum of squares of the weights, or leaves that and lowers that of the numbers, so the moves end.
6. The count in a change's answer has its own queue, and views get at most half of a server's processors.

The factors of four, the 64 probes and the 1.25 were the first values tried.

## Measured

All runs had five servers and 32 shards, but for the lossy one, with three and six. Other work kept the machine's load at two to four times its processors, and it changed between runs. So trust the counts more than the times.
The runs before the change also shared their processors with each other. Rules 1, 3 and 4 were not measured apart.

| Trial | Before | After |
|---|---|---|
| 30,000 homes on one processor, with eight busy loops | 823 changes of owner; 32 shards on one server; undecided after 150 s; 154 of 316 opt-outs refused | In two runs: 17 and 46 changes; 11 and 13 shards; decided in 63 and 60 s; 12 of 306 and 19 of 308 refused |
| 100 consoles, two processors | 449 changes of owner; undecided after 78 s; an opt-out took 4.7 s | With the queue alone: 2 changes, 24 s and 1.44 s. With the limit on views too: none, 13 s and 0.31 s, with a p95 of 1.3 s |
| One server loses three pieces in ten | It kept its shards; an opt-out took 2.4 s | It had none; 0.04 s |
| Five restarts, five equal feeders | The busiest server had 80 to 100% of the fleet, in earlier runs | 20% after each restart |

## Wrong guesses, and what was not built

**I expected the queue to be enough for the consoles.** It left 1.44 s. With a view running on every processor, each of a change's many wakings waits out a time slice. That is inferred from what the limit gained, and the second run also had more of the machine.

**Weights were first an optional method.** The simulation passed, and real servers weighed nothing, because the wrapper that converts old formats hid the method. It is now part of `StateMachine`.

| Option | Why not |
|---|---|
| The kernel's round-trip time, which waits for no processor | It ends at the first proxy, and would miss a queue beyond that. |
| Allow only for this server's own waits | An idle server among busy ones would take itself for congested, and give them its groups. |
| Ignore every probe while a server is busy | A busy server behind a narrow link would never step aside. |
| Weigh a group by its saved state | That is written only after megabytes of log, and at other times on each server. |
| Weigh shards before an upgrade is finished | A server of format 6 counts groups, and could hand them back every 10 s. |
| Keep each view for a second | It would save processors, but a read must see every confirmed change, and callers would share one answer. It is still the way to make consoles cheaper. |

## Left

A hundred consoles still take 1.7 processors, and their reads take 2 s. On a starved cluster some changes still get 503. Loss was tried only through a proxy that holds bytes up, and drops no packets.
A slot of a device that has gone still counts in its shard's weight.
