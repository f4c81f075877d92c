# The bridge knows only what it saw

## The problem

[The first bridge](the-bridge.md) took a missing hold for a resident's act, and dropped all that it knew when one part was unknown. A review found 31 faults from those two habits.
Now a hold is seen, seen gone or unknown. An override needs evidence, and taking a hold away needs nothing but the hold.

## Is the store current?

| Witness | Why not, or why |
|---|---|
| The servers start a new life of notes, when numbers repeat | It needs a new rule in replicas, and mends only the notes |
| **The servers tell what they have, with the time** | Chosen. It is the plan that was acknowledged, the one that is offered, the last note and the last override. A store that is behind takes them up, and they are asked again before each override |
| **The time at which a file in the store last changed** | Chosen too. The servers know nothing of a change that is under way, and that is just what a standby's copy lacks. No copy keeps that time. A snapshot of the whole disk does, and then only the servers tell |

## A dismissal that crosses a write

The bridge sees the newer hold alone, and has not removed the older. Either the resident dismissed it, or another bridge removed it. This is how many seeds of the test with twins had an unbooked restart:

| Rule | Seeds that failed |
|---|---|
| Trust the view, unless another bridge has been overheard. One that did not write waits before it removes | 5 of 150. A bridge that is cut off from the servers overhears nothing |
| **Every bridge leaves the older hold for three minutes** | Chosen: 0 of 200. A writer looks more often than that, so a hold that goes sooner was dismissed, whoever else runs |

I had thought that overhearing was enough. It now serves only after a gap in the looks, as through a crash. Bridges ask the time each minute while they replace a hold, and the override then waits two minutes.
What is left is a twin that removes the hold in that gap, and is dead or cut off before it answers.

## A hold that ran unseen

| Answer | Why not, or why |
|---|---|
| Decline it | It says that the home was not held, and most were |
| Never answer | It is true, but the home gets no row. Chosen where nothing better is known |
| A new kind of note, for a row that is marked as in doubt | It is the best, and needs new rules in replicas and in settlement. Not built |
| **Acknowledge a first hold that the cloud accepted, if the thermostat has been in touch ever since** | Chosen. The hold is over, so the answer frees nothing. It pays wrongly for as many writes as the cloud loses |

## OpenADR

A distribution has every event, so a cancellation cannot be left unsaid.

| For one that has missed its slot | Why not, or why |
|---|---|
| Have the ledger charge a restart throughout the hold | A cancel would then need room that it seldom has |
| Send nothing until the hold is over | It stops every other change in the account |
| **Send the booked end again** | Chosen. Both states are charged. A cancellation that the client is known to have is left for its five minutes first |

A stale record used to send nothing until what it had missed was over, which kept medical homes held. Sending only acknowledged holds would cancel those that were written and not yet answered.
So the servers name the first to begin of the holds that are charged. Whichever the thermostat has, that one is running too, and ends in a minute that is charged.

## More evidence

A third of ecobee's dismissals went unrecorded in the seeded test. I had thought that most fell in outages, where only a history could tell. Of 111 on 90 seeds, 2 did. 32 came in a hold's last ten minutes, 4 crossed a removal, and 73 came while plans were open that the bridge had missed or never seen land.

| Evidence | Why it is sound | Recorded |
|---|---|---|
| Before | | 66% on 90 seeds |
| The servers tell the time in which no charged plan frees the room | Any bridge removes a hold only for a plan that has none, or beside a newer hold | 75% on 1,000 |
| The servers tell when they last heard of the thermostat | No standby acts without being heard | 74% on 1,000 others, and the seeds that fail by a missed override fell from 14 to 1 |
| ecobee's `runtimeReport`, for a hold that ended unwatched | It must name the hold, and then show no hold and a higher setpoint | 75% on 1,000, and 76% on 2,000 |

The history adds little there, since few of the test's outages outlast a hold. But it is the only cure for one that does, which loses every override in it.
Each kind [made overrides up](bugs/old_copy_makes_up_overrides.md) at first, on three seeds in 2,000, always from an old copy. I had taken a plan that is no longer charged for one that had done nothing.

## The seeded test

It has one bridge with each real driver, six homes, and a dispatcher that follows the ledger's rules. The cloud loses a tenth of the changes or answers, takes up to five minutes, repeats, throttles and goes down. The bridge starts again from its own stores, old ones or none.
By the cloud's own holds, it checks that every hold and restart is booked, that excluded and overriding homes are freed, that no override is made up or recorded twice, and that every change arrives once nothing is lost.

    go test ./internal/bridge/account -run BothDrivers -seeds 1000 -first-seed 10000 -v

An override must be recorded wherever [there is evidence](../docs/bridge.md#overrides). Its first few hundred seeds found faults in rules that I had thought sound. Among them were a removal that stayed an excuse for ever, a cancellation that came back with the wrong version, and two older faults.

These are all the long sweeps, in order. Each had fresh seeds, and came after the mending of the last.

| First of 1,000 seeds | Seeds that failed with ecobee | With OpenADR |
|---|---|---|
| 10000 | 0 | 4: a rebuilt record restarted a room with no booking |
| 20000 | 1: the test owed an override that crossed a removal whose loss the bridge could not know | 0 |
| 30000 | 3: an override was made up after a lost store | Not run |
| 40000 | 0 | 0 of the first 150 |

In the last, ecobee's residents ended 3,903 holds, and 2,754 overrides were recorded. The rest [left no evidence](bugs/ecobee_override_without_evidence_is_missed.md) that the test counts, among faults that come every 5 to 20 minutes. With OpenADR, 4,512 of 4,542 were recorded in the second sweep.
With one rule taken out, this many of 40 seeds fail: 2 without the cancellation's time limit, 29 without the servers' note number, and 6 without taking up their acknowledged plan.
