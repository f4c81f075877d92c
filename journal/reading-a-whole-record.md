# Reading a whole record

**Problem.** No run of six million devices had been judged whole. Each of 400 parts asked the operator's export for one transformer at a time, and after eight minutes they had not finished. The aim was six minutes for reading, judging and merging.

All figures are from `experiments/machines/whole-event.yaml` at `--scale 0.002`: 4,000 homes, 12 times as fast, one server, on a machine with twice as much to run as it had cores. A part of the full run has 5,000 homes.

## The limit

The record is 9.9 KB a home, so 20 GB at full size and 4 GB from each of five servers. At 200 MB a second, which is an estimate, that is 20 s.

## Reading

All 199 transformers, alternately, three times each. The server's time includes the 0.2 of a core that it used anyway.

| Option | MB sent | Server's core-seconds | Seconds |
|---|---|---|---|
| The export, by transformer | 189 | 4.88, 4.84, 4.82 | 3.7, 4.0, 4.2 |
| **Stored rows, 32 transformers at a time** | 40 | 0.21, 0.27, 0.47 | 0.25, 0.25, 0.24 |

By proportion the export needs 95 GB and 2,400 core-seconds at full size, and the copy 20 GB and 100 to 240.

Not built:

- **The export, for many transformers at once.** It saves the waits for leaders, but keeps the JSON, which also cost a part 3.5 core-seconds for half of its transformers.
- **Whole shards, with parts that align with them.** Rows are stored by transformer, so a list of transformers already reads each byte once, and a part needs to know nothing of shards.
- **A route in the operator API.** That would make the stored form a promise to users. It is under `/debug`, beside the commit times.
- **Compression,** since the wire is not what binds.

The copy skips the export's code, which the judge used to check. So every second transformer, or about a thousand in a large run, is still read by the export. A test compares the two on every server.

## Judging

My wrong guess was that reading was all of it. With the copy, a part still took 21 s where it had taken 30, and three quarters of that was the judge's own check of bookings. It also grew to 1.1 GB, and 25 parts of 5,000 homes would not have fitted in 32 GiB.

One run each. They had 12.3 to 14.7 plans a device.

| Change | Resident MB as the run ended, and at most | Judging, core-seconds |
|---|---|---|
| Before | Not noted, 1,190 | Not profiled |
| Stored rows, for half of the transformers | 637, 1,096 | 36 |
| For nearly all; decoded and judged a circle at a time; a cursor in schedules | 615, 875 | 30 |
| Garbage collected sooner while judging | 695, 722 | 34 |

A *circle* is a transformer, with any others that the record or the true wiring joins it to by a device. Circles come from the record itself, so a plan on an unexpected transformer is judged as it was.
The history of a live `rough-night` gave the same summary when the former program judged it whole. The cursor gave the same demand as the former code, to the bit, for 400,000 random plans. It saved only a tenth of that function.

## Merging

A part of 4,000 homes writes 0.41 MB: half true loads, a third armings, and the rest the operator's log. So the full run has about 200 MB, and 13 on each machine.
500 renamed copies of that part, which are 2,000,000 homes, merged in 17 s on four cores, with 4.6 GB.

A merge in two stages was not built. Guards go by each transformer's loads and percentiles by each device's arming, so a first stage could only join the files, and they can be copied as they are.

## What stands in the way

The check of bookings follows every device of a transformer through some hundreds of minutes, at each booking. That is about 42 core-seconds a part, and so a little over two minutes for 25 parts on eight cores. Only judging while the run plays would hide it, and that would take processors from the devices.
