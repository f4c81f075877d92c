# Where rebound differs from its starting design

The starting design was a sketch to be replaced where something better turned up. These are the changes, and why.

| The sketch | What was built | Why |
|---|---|---|
| Transformers map to shards, and a feeder's budget is split among them beforehand | A feeder lives in one shard, and one planner shares its ceiling out as it goes | A fixed split strands the scarcest thing there is. See [sections-by-feeder.md](sections-by-feeder.md). |
| The forecast "allows for" devices that may have no plan | The ledger charges each such device its normal draw, and replicas check that | It depends on which plans were acknowledged, which only the ledger knows. See [half-delivered-events.md](half-delivered-events.md). |
| A late plan is declined | The device also stores and reports the declined version | Below |
| A device knows a bound on its clock error | It adopts nothing until a server has told it the time since it booted | Below |
| A plan ends at one time | Any step may be *free* | One plan can then cover tonight's recovery, normal heating, and tomorrow's cut. Cancelling is a plan with no caps. |
| Telemetry and acknowledgements are different traffic | One report, one downlink | Nothing has to be delivered in order, or at all, so there are no sessions. The gateway tells urgent reports by a changed version. |

## Ruling out a plan that never arrived

The ledger must someday stop charging for a plan that a device never took. Two ways were considered.

1. *By time*: a report stamped after the adopt-by time, and still naming the old version, rules the new one out. This trusts the device's clock twice.
   A device whose clock is corrected backwards just after that report could still adopt the plan, whose watts have by then gone to a neighbour.
2. *By promise*: the owner keeps sending the late plan. The device stores `declined`, and ignores that version and all lower ones for good.

The second costs a flash write and a round trip, and depends on no clock. It was chosen by argument, not by measurement, and `models/handover.pml` checks it.

## Clocks that are wrong and do not know it

A bound on clock error is only as good as the clock. A real-time clock that is five minutes fast reports the same bound as a good one.
So a device keeps the time as an interval, from a server's reading and the round trip, and holds an offered plan in memory until it has one.

My first version stopped there, and was wrong. Random timelines (seeds 31, 87 and 136) found a device with a bad clock that rebooted in mid-plan and followed
the raw clock until a server answered, drawing in minutes that were not its own. A device now stores how far off its clock proved to be, and widens its interval by that at boot.

## The cap against the compressor's minimum run

A plan can arrive while a compressor is two minutes into a five-minute minimum run, with a cap of zero from the next minute. Something has to give.
Delaying adoption until the run ends would delay the acknowledgement, and often miss the adopt-by time. Finishing the run would draw in minutes that the acknowledgement has just freed.
So the cap wins. The device never *starts* a run that does not fit, and always keeps its minimum rest, which is the limit that protects against starting under pressure.
