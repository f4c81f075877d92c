# Where the checks were too kind

The judge and the simulated world were read line by line against the definitions that they implement, and every change to an existing test was read in the history.

## The judge

| It used to | Now | What moved |
|---|---|---|
| Count recovery from the last overlapping event's end | From the event's own end | rough-night's second event went from 361 to 461 minutes, until the planner was changed |
| Stop watching recovery on all feeders when any had a later event | Only that feeder drops out | Nothing |
| Let one raised ceiling cover every event on a feeder | It holds until the next event there ends | Nothing |
| Drop the last five minutes of a cut that the run's end interrupts | Only the report may lag | Nothing |
| Pass an event whose plans were all sent after its start | That is 0% armed | Nothing |
| Miss strips or a battery held back during an override | A comfort breach | Nothing |

"Nothing" is on textbook, rough-night, cold-spell, falling-headroom, and northmere and surge at small scale, at e192538.

**Armed by the start has two readings.** The guard counts devices that were sent a plan before the start, since one that is recruited later cannot be armed by then.
Counting those too gave 98.1% on textbook and northmere, but 93.9% on rough-night and 94.2% on cold-spell's worst event, under the limit of 95%. `result.json` gives both.

Left as they were, because the definitions do not say:

- The share of overloaded transformers is of the whole grid, not of the event's scope.
- A device's own acknowledgement frees its older plans, even if the link loses it. That is what the device can truly do, though the ledger must wait for the commit.
- A device whose clock is off by more than 30 s, and is not an outlier, knows by how much at most.

## The tests

When owners stopped counting on devices that had never reported, the control group's crash tests were made to have every device report to each new owner at once.
With the devices quiet again, a new owner refused the event: a shard's first reports were not saved for up to 15 minutes. They are now saved within two.
The lesson is that a fixture which makes a test pass again can remove the very gap that it was there to probe.
