# The bridge

## The problem

A maker's cloud knows no versions and no fencing. A write takes minutes, or is lost, and its "OK" shows nothing. The bridge may crash or run twice at any moment. Yet each answer that it gives frees a booking, so no answer may ever turn out false.
The first `device.Timed` kept one write open and trusted its own memory of it. With two bridges, one could decline a plan that the other was writing.

[A later entry](the-bridge-knows-what-it-saw.md) has the rules for overrides and stale stores.

## Who may write

| Option | Why not, or why |
|---|---|
| A lease for each bridge, in the cluster's log | It needs new replicated state. It also fences nothing at the maker: the old holder's writes still land for five minutes, so the new one needs the same waits |
| **The thermostat is the shared record** | Chosen. Each hold carries its plan's version in its name, and every rule goes by what the thermostat shows. A bridge with an empty disk is then only a twin that missed some plans |

The argument has three steps:

1. A write begins only within a minute of its plan's last offer, and lands within five more or never. So six minutes after a newer plan arrives, no write for an older one can land. After `adopt_by`, none for the plan itself can.
2. The newest entry wins, and an older one is removed only once the newer is seen. Two bridges therefore never remove each other's last entry. While both entries stand, the room is held until the later end, which the ledger charges.
3. An answer needs a view from after those times, with one hold or none. If it shows none, and some hold could just have ended, the answer also waits out the longest restart.

A first hold has nothing older to wait for, so it is acknowledged as soon as it is seen. The cost is that a moved end is answered after six minutes, in place of about three.

The seeded test has one to three bridges, crashes, wiped disks, partitions, outages, and writes that are late, lost and reordered. It checks each second that every hold and every restart is booked. This is how many of 36 seeds fail with one rule taken out:

| Without | Seeds that fail |
|---|---|
| Nothing | 0 |
| The six minutes | 8 |
| Waiting for `adopt_by` before declining | 36 |
| The minute since the last offer | 1 |
| Waiting out a restart | 11 |
| Seeing the new entry before removing the old | 36 |
| Holding the plan in between, when a later one is declined | 34 |

The test found these in rules that I had argued were sound. The rarest showed in one seed of 400.

- A twin that had missed a take-back saw the hold gone, took that for an override, and later removed the next hold. An override now removes only versions that were known when it was made, and that is stored.
- A plan was declined with no hold left, which says "I still have the old one". The override now goes in the same report.
- A twin that had missed a plan saw only the old entry just after the new one had expired, while another was removing the old. Such a view must now be seen twice, six minutes apart.
- With two copies of one entry, each removal made the other due again, once a second.

**What it cannot cover:** a process that is paused between its last check and the send, and a cloud that delivers after five minutes. Such an entry is removed when it is next seen.

## The allowance and the promise

Shards plan apart, and know nothing of an account that they share.

| Option | Why not, or why |
|---|---|
| A budget of writes in the control group | It is new state, and a round trip in every call |
| Each section assumes its share of the rate | It needs a sum over vendors in each section, and the reconciler needs another rule |
| **Each thermostat tells its own notice** | Chosen. The one in place *n* asks for the time of *n* writes. If each plan gives that much, writing in the order of deadlines meets them all, whichever shards made them |

It is cautious when few thermostats are used, and the same homes always have the short notice. A new owner takes the notice as zero for the 10 s until each device reports.
At first the rate recovered from throttling with every success. An idle hour then restored a rate that the cloud did not allow, and 18 of 600 holds missed their start in the next event. It now recovers only while writes wait, and the notice more slowly still, and none misses.

## The lowest floor

A hold follows the setpoint down. On 200 light houses, half of which turned down to 12.5 °C, the judge found 5 rooms held under 12 °C. It now finds none.
An absolute setpoint would keep that floor with no link. But it heats more than a resident wants who turns down, and passes the comfort floor of one whose schedule turns up. So the bridge removes the hold, and the planner leaves 1.5 °C of margin for the time that takes.
The removal is noted as an override, since that is the only note on which the dispatcher stops counting and paying for a hold.

## The drivers

**ecobee.** One event could serve 25 thermostats, but a cancel frees them all, so each has its own. That makes the allowance bind 25 times sooner. `demandManagement` would store a whole list, but ecobee has deprecated it.
A look must not mistake a missing field for a thermostat with no hold, so any gap makes that thermostat garbled. A look that fails halves the company of its thermostats, which finds the one at fault in five tries.

**OpenADR 2.0b.** An opt-in is the only read-back that the standard has, so its meaning must be agreed. Until it comes there is no view at all, and so no answer. One event for each distinct hold, with many targets, would be smaller, but a client answers for a whole event.
An event that is left out is cancelled, and a stale copy cannot know by itself that it is stale. These could tell it:

| Witness | Why not, or why |
|---|---|
| The client, by a new `venID` or report request for each distribution | It is the only one that misses nothing. But it costs two more polls for each change, is lost as the client restarts, and is one more thing that each maker must agree to |
| The dispatcher, by the newest version that it has issued | A bridge that was only down for a call would take itself for stale, and could then remove no hold |
| The dispatcher, by sending each plan again to be listed | The event's id and modification number would have to follow from the plan, through restores too |
| **The dispatcher, by the acknowledged hold** | Chosen. It comes with the time, which every bridge asks as it starts. The hold is compared and not the version, since a plan that needs no write has a version that the client never sees |

The server remembers each hold that it has distributed until that hold's own end, so neither a late word nor an override makes it seem stale. What is left is a hold that the other bridge wrote and never acknowledged: writes stop a minute after the last offer, so that is at most its last minute.
Nor does it wait for ever for a device that has been unenrolled, so a shard that is down can hide what was missed in that shard alone.
The server at first went by its host's clock. It now has the dispatcher's, as the rest of the bridge does.

EPRI's client library was built with three small fixes for its age, and run over mutual TLS against a real server and bridge. Its sample was changed only to use TLS, to offer the data points, and later to opt in.
It registered, sent its readings, and took six events from a real call. While it opted out, none was acknowledged. Once it opted in to the repeats, all six were, and it started them on time with the right offset and length. The bridge was then killed and started again, and the event cancelled: all six ends were modified, and none was cancelled by omission. A cancellation of an event was not tried against it.
Every message that the tests make the server send also passes the standard's schema, by `xmllint`, when `REBOUND_TEST_OPENADR` names `oadr_20b.xsd`.

## On real servers

The test has 120 simulated homes, three servers, the bridge's own process and the stand-in, at 300 times real speed. The cloud delays writes by up to 90 s, loses 3%, fails 2% and allows less than the bridge is told.
The bridge is killed twice between a write's acceptance and its answer. The cut is shortened, and the cloud is down from five minutes before its end. The judge goes by what the thermostats stored, and takes only the bridge's answers from its log.

It admitted 0.96 kW a home, gave 1.14, broke no promise and failed no guard. The statement paid 138 kWh for a true 141.

One run then showed 50 overbooked minutes. The judge had been given each acknowledgement at the world's next tick, after a booking that it had allowed. With three more minutes of that delay, two runs showed 415 and 970. With each dated as it was sent, two such runs and six plain ones showed none.
Two later runs failed for other faults of the rig, by my reading of their logs. A plan counted as stored once its entry landed, though the cloud then went down with the older hold still there, and the bridge rightly declined it. And the connections on which the rig overhears plans dropped with their thermostats' links, so it missed some. With both mended, 16 runs to the end of the outage all passed, eight at a time on five cores.
One whole run of four then had a plan stored just before the rig overheard it, which the judge takes as never sent. It is now dated by the later of the two. Since then, 3 whole runs and 15 short ones have passed.

## Speed

Saves are gathered into one synced write in each turn of an account's loop, and nothing leaves before it. The benchmark gave 1,475,000 thermostats a core, in one run, against an aim of 50,000. Makers' allowances bind long before that, so it was not tuned, beyond not decoding each week's schedule.
