# Time from synchronised clocks

## The problem

After all servers restarted, they [weighed devices and meters as witnesses](clocks-are-witnesses.md). Three bugs stayed open, and four fixes were undone.
Each case had a twin that looked the same and needed the opposite answer: one slow device beside right servers, and one right device beside slow servers; a right meter feed, and one on a fast clock.
Nothing asked the host whether its clock was synchronised, which is the one fact that tells the twins apart.

## What each part mends by itself

| Part | Before | After |
|---|---|---|
| A veto takes most of all devices heard, and those with no clock count as heard | One slow clock among 20 kept the cluster unsure for as long as it was watched | Up to 10 of 20 hold nothing up. Alone, this would let slow servers through |
| Only synchronised clocks count | Servers 30 minutes slow told every device their time | They tell none, whatever devices and meters say, until a majority is synchronised |
| Releases and unenrolments keep a timer's reading | Released before the clocks' start of the cut, a home got nothing | On clocks 45 minutes behind or 12 hours ahead it gets 0.172 kWh, against 0.172 on a known time. Dated 30 minutes later, 0.639 against 0.625 |
| A medical or released device gets an answer to its question, with its own time or the one that has surely passed | One that had rebooted could adopt no lift while the time was unknown | It is freed |
| A cancel needs no known time | 503 | It is taken, and dated as one on an unheard time already was |

## Choices

| Question | Chosen | What lost |
|---|---|---|
| Hosts with no time service | Trusted until the cluster first sees a synchronised majority, which it records | A flag at founding. It would be forgotten, and an upgraded cluster has no founding. Always requiring it stops every laptop and container |
| Book at once on synchronised clocks | Not beside plans, until devices are heard | A time service can lie, and no plan reaches a silent fleet anyway |
| Does a synchronised clock prove a gap | No | One lying source would erase plans and make settlement final |
| Devices that repeat a wrong time | They prove only the gap since they were last told the time. That needs no guess at who is an echo | The flag `echoed`, and probations of 15 minutes and 24 hours |
| A cluster that has taught devices a wrong time | It stays on that, with an alarm, until an administrator's word | Letting the clocks win after a wait. A lying source would win in the same way |
| Does a word prove a gap | Only if most clocks show that time too | A mistyped year would erase the record |
| A timer that is lost | The date is when the present servers first saw the change | Keeping the clocks' date, which is exact on right clocks and loses pay on slow ones. Homes follow the cut until the time is found, so the later date pays for energy that they gave |
| Dating a shard's changes with no new entry, by a far future date and the existing `Redate` | Not built | That date would reach the record, and all would get the same one |

The price is that two cases which mended themselves now need a person: a right clock in a minority, and a cluster founded on a wrong one.
On trusted hosts the twins still look the same. Beside plans, [two witnesses that agree](bugs/trusted_hosts_outvote_right_devices.md) therefore veto such hosts.

## What the simulation found

| Finding | Change |
|---|---|
| In 3 seeds of 200, one device with no clock had waited out the hearing, and those that returned after it were told a time 12 hours off at once | Giving each a hearing of its own left 4 in 2,000, where the lone device itself was misled. Beside plans, none is now told until three have spoken, or one with a clock agrees. That also removed a stage |
| Our first guess was that their reports were stale. That changed nothing in those seeds | Kept all the same: a stale report does not shorten the hearing, and the first device to disagree is not told before others can join it |
| In 1 seed of 200 a time was trimmed, 2 s at a time, towards an unsynchronised clock | Only clocks that count trim it |
| In 4 of 200 a word came out 5 s ahead | The test's mistake: it read the time after the request had arrived. A word now carries the error of its age as well |
| In 1 of 2,000, two servers stayed unsure, since the third had its time with a margin of nearly 2 s | A sure peer passes on no margin of its own |
| In 1 of 2,000, reports that had waited for a paused server agreed with its slow clock, and were answered | Beside plans, even a device that agrees waits for the hearing |
| Released devices were given a makeshift time seconds before the right one came | It waits until the doubt has lasted a minute |
| In 1 of 2,000, a wrong time passed its hearing among devices with no clocks, after the servers' clocks had been corrected | A time on which nothing has been done yields to the clocks, if more devices side with them |

After those changes, each of the three clock simulations passed 2,000 fresh seeds, from 9,000,000.
With the veto by two witnesses, each passed 2,000 more, from 77,200,000.
