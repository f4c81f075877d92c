# Budgets for work that can wait

## The problem

Four viewers who polled previews kept a cancel from reaching 1,980 homes. `Owner.Tick` did a piece of a preview before any replanning, so with one always open nothing was replanned.
The answer to a cancel waited for its replanning, and every later change waited behind that. Views had the same fault in a milder form: a turn answered all that were queued, up to 1,024, before it let the owner plan.

## What was done, and what each part is for

| Change | What it gains by itself |
|---|---|
| Previews come after replanning | Ends the starvation. Safety work still waits for one section's offer, about 44 ms for 5,000 homes, and previews take a core for each shard. |
| The offer is worked out on a snapshot, outside the shard's lock | The owner is kept for 8 to 14 ms a section, and the other 31 to 36 ms are aside (`BenchmarkPreview`, three runs on a busy machine). |
| Half of a server's processors for all its shards' previews | Previews on one shard cannot take the processors from a cancel on another. |
| Four previews a server, and a refusal past that | Bounds the queue and the wait. A preview that its caller has left is dropped. |
| Views and imports of history get a fifth of a busy shard's time | A flood of 80 ms surveys leaves four fifths to planning (`TestViewsKeepToTheirShareOfABusyShard`). |

With these, the same four pollers left the cancel answered in 0.1 s, and none of the 1,980 homes was cut.

## Weighed and not built

| Option | Why not |
|---|---|
| Views strictly after all planning | Looking up one home takes microseconds, and would wait for the whole of a call. A share of time lets cheap views through and makes only dear ones wait. |
| Refuse previews at each owner | An unavailable shard is retried for 3 s and then left out, so the viewer would get a slow and partial answer in place of a quick refusal. |
| Preview from a follower's replica | Followers have no telemetry or live models. |
| A snapshot of the whole shard | It holds the owner for all its sections at once, and needs memory for each open preview. One section at a time needs one snapshot a shard. |

## What is left

A piece that has begun is finished. The longest are a survey of a shard, one shard's settlement, and learning from 256 transformers' history, so safety work can wait for one of those.
A dry run of a change is a preview that no server refuses, since an operator about to cancel must not lose to a dashboard.
