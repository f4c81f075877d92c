# The tail after the decision

**Problem.** A caller waited until every shard had committed the order: 1.1 to 1.6 s at 600,000 homes, and 7 to 35 s at [six million devices](where-six-million-devices-wait.md). The limit is one commit.
There one server stood still as it applied the order to all 128 shards, and its groups' commits took up to 26 s.

In a later run of six million devices, at 806cb21f, the call was decided after 34 s and answered after 44. One server's profile gave the order's cost:

| For 128 shards | Core-seconds |
|---|---|
| Checking each reserved plan against its permit, and issuing it | 14.5 |
| Encoding the record's rows, and batching them | 13.0 |
| Storing them | 7.1 |

That is 4.3 s of all eight cores. Only a fifth of it is for shards that the server leads, and a worker gets the order only once its leader has applied it.

## Answering at the decision

| Option | Finding |
|---|---|
| Answer at once, and say how many shards lack the order | Not built. A read straight after would show no plans, which is [a bug that was fixed](bugs/call_answered_before_shards.md) |
| Have each request name the events that its owner must have | It saves a reader one commit, but reads of a server's own replicas would need a second mechanism |
| **The reader waits until the control group knows that its shard has the order** | Chosen. One function serves both kinds of read. It also asks the local replica, since the control group cannot tell an admission from a later order |
| Hold other lanes back until the shard has the order | An exclusion would wait for one more commit in each of two groups |
| **Other lanes take the order along** | Chosen. An order may be repeated freely, so nothing waits |
| Take only the present order along | Wrong. A shard that first heard of a shortened event dropped its plans, and [a release was lost](bugs/release_after_shortened_call_is_lost.md) |
| Have the shard admit first, and then apply the revision | Not built. It changes what an entry means, so it would not hold during an upgrade |
| **Send the admission, as it was decided, ahead of all else** | Chosen. Settings and rows wait for one more commit of the shard, but only while it is owed an order |

**Its own gain** is the time from the decision until the last shard had answered, within one run. That was 0.9 s at 600,000 homes, and 0.8, 0.9 and 1.5 s with 300,000 on five workers. It was 10 s at six million devices. Nothing is armed sooner.

**Costs.** A read straight after the answer waits up to 30 s for the shards that it needs, and then counts them as missing, or asks for a retry. Later reads wait 3 s, since 30 for each [outlasted the client](bugs/reads_time_out_while_a_shard_lacks_a_call.md). The status may count a shard as outstanding just after a call.
Servers of version 0.8 do not wait before they read, so calls are answered as before until an upgrade is finished.

## Followers take turns

Each group had an applier of its own, and all 128 ran at once. Now one that nobody waits for begins only while a processor is free, or while under a quarter of the processors do such work. It goes ahead at once if it is read, or may soon lead.

    go test ./internal/cluster/replica -run - -bench Order -benchtime 1x -cpu 10

That has five servers in one process, and gives each of 128 groups an entry of 50 ms. The machine was busy with other work.

| Seconds, three times each, alternately | All at once | In turns |
|---|---|---|
| Until every leader has applied its entry | 5.6, 3.6, 4.3 | 1.8, 2.1, 1.7 |
| The slowest small commit meanwhile | 2.8, 1.5, 3.1 | 1.1, 1.1, 1.0 |

The limit is 0.64 s. The total work is the same, so followers end no sooner, and one that is elected in a burst has more left to apply. [Leases outlast that](failovers-beside-a-call.md).

| Tried, or thought of | Finding |
|---|---|
| Putting followers off for a fixed time | It had been tried. The backlog then came on top of the plans' answers. Turns never leave a processor idle |
| Turns for leaders too | Not built. A leader's applier may wait for its owner's lock, and would hold its place meanwhile |
| A live comparison, with 300,000 homes in 128 shards, by experiments/calls/many-shards.yaml | It compared nothing. Loading took two minutes, and my time limit ended every run of the older program before its call |

## Cheaper applying

Over seven minutes around that call, the server spent 477 core-seconds on applying bookings, 192 on answers and 40 on orders, besides their rows. The costliest lines only followed a pointer, so much of that was waiting for memory.

    go test ./internal/decide/owner -run - -bench 'Apply$' -benchtime 2x -cpu 2

That arms four shards of 20,000 homes in turn. It counts decoding, applying and encoding rows, but not storing them. The machine was overloaded, so the ranges are wide.

| Processor time for each home, in µs; nine runs each, alternately | Before: median (range) | After |
|---|---|---|
| Reserving | 4.4 (3.3 to 5.9) | 3.9 (3.3 to 4.7) |
| The order | 1.8 (1.1 to 2.2) | 1.2 (0.9 to 1.5) |
| Answers | 4.6 (3.5 to 5.6) | 3.2 (1.6 to 3.9) |

No state, row or outcome changed. To see each gain through the noise, I switched it on for only some shards of one process, and took the median of 25 paired ratios. The two rows marked * are medians of 25 alternate runs of the ledger's benchmarks.

| Change | Its own gain |
|---|---|
| A booking works out charges again only for the devices that it has plans for * | 24% of booking one home of twenty, and 8% or less of booking all |
| Tighter loops over a draft's spans and minutes * | 13% of either |
| No debt is followed over no minutes, nor for what a begun minute has granted | 18% of first answers, 45% of later ones, and 4 to 7% of bookings |
| A plan's second permit is worked out only if some cut was given up | 10% of the order |
| Several devices' pointers are read beforehand, so that the waits overlap | 18% of first answers, 13% of the order, and 3% of later bookings. Later answers took 15% **longer** |
| Issuing a reserved plan allocates no permit | Not timed alone. Allocating for both permits was 3.3 of the server's 35 core-seconds |

Reading ahead before each row is encoded, and before a ledger's minute begins, gained 4% at most, so I took that out. None of this has been timed at six million devices.

What is left of the order is mostly its rows. Besides the 7.1 core-seconds of storing them, 2.9 went on copying the store's batch each time that it doubled.

## What stands in the way

**First plans are armed no sooner for an earlier answer,** so the gap between the two has grown by what the answer gained. It cannot be 0.3 s on these links:

| From the decision until 99% of first plans are armed | Seconds |
|---|---|
| 12,000 homes, on workers that have little to do; one run | About 0.5 |
| 30,000 homes in three sites; one run | About 0.7 |

At 600,000 homes the last shard had sent its plans 0.9 s after the decision. Meanwhile the machine spent 47% of its time computing and 41% in the kernel, and servers had only 9 of its 32 cores.
Applying, following and encoding came to about 4 core-seconds. A write and a read for each of 500,000 plans, at 17 µs, come to 8.5.
