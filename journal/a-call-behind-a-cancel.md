# A call behind a cancel

## The problem

At six million devices [a call was refused](bugs/call_after_large_cancel_is_refused.md) minutes after a fleet-wide cancel. Too little CPU must only make a call slower.

    rebound sim run scenarios/six-million.yaml --with experiments/calls/after-a-cancel.yaml --mode live --scale 0.02 --shards 2 \
        --server-cpus 1-3 --worker-cpus 4 --out out --trace trace
    experiments/calls/spans.py trace Revise 0 90

protects 40,000 all-electric homes, calls them, cancels, and calls again 90 s later. One shard was on a worker with one core, and the other on a server. That is about twice the processors for each home that the large run had.
The second call was not refused here, but it took four times as long as the first, and the trace showed why.

## What the trace showed

**I had blamed the order of work in `Tick`, and ruled out the processors because previews got some.** Those were not operators' previews. They were rehearsals, which tell the answer to a cancel when its last home will be free.

1. The coordinator repeats an unanswered question every 5 s. Each repeat began its own rehearsal of every section, so a shard that took over 5 s fell further behind with each. There were 208 for 16 sections, and they ranked above calls.
2. Each answer to a wave made its section urgent, at the rank of safety. A section had two rounds a second, and each copied most of it under the shard's lock.
3. Each round asked every device twice whether it was leaving a cancelled event. That took 19% of the worker, and matters only once some other cut is over.
4. The 90 s for offers ran from the call. They are there so that reserved plans do not lapse, but they also ended a call that had reserved nothing.

## What was changed

One run of each, on a crowded machine. The first three changes were not run apart, but each has its own row of the trace.

| | Before | One rehearsal; waves below calls; the question of 3 asked only where it matters | And answers gathered |
|---|---|---|---|
| The first call answered, s | 13.2 | 13.3 | 16.9 |
| The second, s | 51.3 | 22.9 | 21.5 |
| Admitted to the first; the second, kW a home | 2.202; 2.180 | 2.200; 2.206 | 2.202; 2.210 |
| Rehearsals begun in the 90 s between; their work, s | 208; 71 | 16; 7.5 | 16; 10 |
| The cancel's own answer complete, s | 125 | 16 | 20 |
| The second call's offers waited for a processor, s in all | 407 | 102 | |
| Rounds in those 90 s | 2,835 | 4,777 | 1,653 |
| Locks held for inputs, which are mostly snapshots, s | 86 | 87 | 41 |
| Plans for each device | 7.2 | 6.9 | 7.0 |

Cheaper rounds only made more of them. So a section now gathers answers for ten times as long as its last turn took, up to 2 s. Those are the first values tried. `speed-cold` at 0.005 and `cancel-in-preheating` gave the same result.json in virtual time.

A turn keeps the rank of safety if it is the first since an operator's change, or if a transformer is squeezed. The reconciler lets excluded homes go without the planner, so they wait for no call.

## Left

The waves still fill what is free, for more than 90 s. Most of that is now the reconciler's, and booking. Previews and routine rounds wait behind them. None of this was run at six million devices.
