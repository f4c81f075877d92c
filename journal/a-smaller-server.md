# A smaller server

**Problem.** A server held up to 4.8 GiB at 600,000 homes, for a target of 4. At six million devices it held 27.5 after a call, its cancel and another call, for a target of 20, on a machine of 32.

## Where it was

A server's heap in that run, of 806cb21f, with 17.7 GB live.

| | GB | Change | Its own gain |
|---|---|---|---|
| Plans, two or three for each device | 3.8 | None | |
| Devices | 3.0 | What few have is behind pointers: 472 bytes became 232 | 1.5 GB, by the sizes. One shard's fell from 26.4 MB to 10.7, some of that slack |
| Notes of which readings an import gave, for each device's series | 2.5 | A transformer's series share one copy | One shard's fell from 15 to 18 MB to between 0 and 4, in sampled profiles |
| The control group's directory | 1.4 | None | |
| The Raft log | 1.3 | None | |
| Accounts | 1.0 | None | |

I had expected the devices to be the one large thing. The notes were nearly as much, and nobody had counted them. They last 15 to 30 minutes after an import, which is just when every large run makes its call.

A busy server also allocated 86 GB in four and a half minutes. Permits were 9 of those and copies of log entries up to 3.6. Both now reuse their room, which was not measured alone.

## The device

| Option | Verdict |
|---|---|
| One pointer for all that is rare | Not built. Any note, or any plan that has ended, would bring all of it back |
| A plain pointer for each nested message | Not built. An empty one is written, where an empty struct is not, so replicas could differ. A copied device would share it |
| **`wire.Rare`, four to a device** | The generator writes it as the plain field, so no byte changes, and the oracle agrees with b74b1ce9. Changing one copies it |

A device that has had a note takes 80 bytes more, for good. So over a winter a third of the gain goes.

## The heap's growth

A large heap was already collected once it had grown by half. It went on growing while it was marked and swept, to about 1.9 times what was live.

| Option | Verdict |
|---|---|
| `GOGC=50`, or a memory limit of 1.5 times what is live | Not tried. At its goal the runtime makes everything that allocates wait, which [once toppled the cluster](six-million-devices.md) |
| Always begin sooner, by what the last collection saw allocated | Built first. Then the trace of six million devices showed the collector at 15 to 30% of a busy server, where processors are the limit |
| **That, but only while the collector takes under a tenth of the cores, and never on a worker** | Chosen. The runtime's own goal stays at twice, so nothing waits |

## What it gains

240,000 homes of `speed-cold`, through the call and its cancel, on 20 cores of an idle machine, alternately. The new build is 806cb21f with only these changes and [the store's](what-the-store-writes.md).

| | 806cb21f | With them |
|---|---|---|
| The most that a server held, GiB | 2.40, 2.36, 2.45 | 2.12, 1.99, 1.98 |
| The most that was live, GiB | 1.28, 1.31, 1.27 | 1.18, 1.17, 1.12 |
| The call decided, s | 1.6, 1.4, 1.5 | 1.5, 1.4, 1.4 |
| Five servers' CPU, s | 521, 453, 424 | 447, 428, 425 |
| Of that, collecting | 46, 36, 34 | 41, 40, 41 |

That is 17% less. Over the fifteen servers, 13% is the live heap, and the rest is the earlier collection, which was not timed alone. By proportion 4.8 GiB becomes 4.0. I ran neither full size.

## What stands in the way

- **The heap still reaches 1.7 to 1.8 times what is live,** at this size, with the store's own memory counted. A server that is short of processors gets no earlier collection at all. So I expect 21 to 23 GiB at six million devices in that run, and not 20.
- **Plans** are now the largest part. Each is a public struct of 192 bytes, and a protected device in a cut keeps the plan that was displaced too. Keeping them encoded would about halve that, and every reader of a ledger would pay to decode them.
