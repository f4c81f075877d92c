# Waves that wait

## The problem

After a fleet-wide cancel of six million devices, a call a minute later took about 110 s with a worker killed, where the first took 44. Profiles of one worker, over the 146 s around that:

| Core-seconds | Of 828 |
|---|---|
| Under shards' locks | 419 |
| Of that, the reconciler. It tried a transformer again after each answer there | 144 |
| Scanning every ledger, on every tick, for the rank of a section's next turn | 53 |
| Copying transformers for the planner | 23 |
| Making every device's permit, for views of what is outstanding | 32 |

A silent device keeps its transformer on the reconciler's list for as long as it is silent, and nearly every transformer of 60 devices has one. So the next call's answers paid for all this too.

**The limit** is one replan and its bookings, beside the telemetry that comes anyway. In one shard of 16,000 homes that is about 14 of the worker's 29 core-seconds in the minute after a cancel. That is an estimate from its profile.

## What was changed

An **answer** is a device's taking the plan that it was sent. Anything else is an **upset**, and a command upsets the whole shard unless it is known to concern less. What has been worked out about a transformer stands until an upset, or the minute's end.

**No wake-up can be lost, because none is sent.** A transformer stays touched, or due, until it has been looked at. Whether it may wait is decided afresh each time, from a count of upsets and a scan of who owes an answer. Every wait also has a deadline.

| Change | Its own gain |
|---|---|
| 1. The rank and each device's unmet changes are remembered. A transformer that only waits is not copied. The reconciler opens no ledger where only answers are wanting | The worker's CPU in the minute after a cancel fell from 29.1 to 23.4 s, and in the next call's half minute from 19.1 to 13.7. One run each, on a crowded machine, with 90 s between call and cancel. The first call's half minute took 15.1 and 14.5 |
| 2. While a shard has 1,000 unanswered plans, a withdrawal waits up to 15 s for the answers to the planner's plans too. Views remember that no home is leaving a preheating | Not timed alone |
| 3. An offer that has waited goes before the next wave, and an emergency cut outranks a cancel's first plans | Not timed alone. In a test where a wave is always due, no offer began without it |
| 4. An offer is not made twice because of a cancel's waves | Of 8 sections, none planned a call twice, from 2. It was answered in 2.1 s, from 4.1, and admitted 2.17 kW a home, from 2.21. One run each, 25 s after a cancel |
| 5. An emergency cut's plan is repeated after 1 s, and never waits for a call's queue | Of about 220 devices in ten cuts beside a call, 8 lacked a plan after 4 s, from 40. Nine in ten had one after 2.4 s, from 5.6. One run each |

    rebound sim run scenarios/six-million.yaml --with experiments/calls/a-minute-after-a-cancel.yaml --mode live --scale 0.008 --shards 1 --out out --trace trace

times them together. Old and new ran side by side, three times, on a crowded machine, so CPU times say more than waits.

| 16,000 homes; seconds unless named | Old | New |
|---|---|---|
| The worker's CPU in the first call's half minute, which no change touches | 19.1, 17.9, 14.5 | 19.2, 17.1, 14.2 |
| In the minute after the cancel | 37.3, 36.0, 25.6 | 32.3, 30.4, 24.7 |
| The lock held for ticks in that minute | 9.9, 10.5, 9.9 | 4.5, 4.3, 5.7 |
| CPU in the second call's half minute | 42.7, 36.0, 28.5 | 37.7, 26.9, 26.6 |
| The second call answered, with two emergency cuts beside it | 19.0, 13.6, 16.2 | 19.2, 13.9, 20.4 |
| Admitted to it, kW a home | 2.21, 2.20, 2.20 | 2.20, 2.19, 2.19 |
| The slower of those cuts armed | 2.2, 11.8, 13.2 | 1.9, 1.8, 3.6 |
| An emergency cut 3 s after the cancel, answered | 4.4, 1.8, 7.0 | 4.0, 1.8, 9.3 |
| Admitted to it, kW a home | 0.95, 0.64, 0.38 | 0, 0, 0.73 |

**So a cancel's CPU fell by 4 to 16%, and the call behind it was no sooner.** This worker was not held to few cores, so the call waited for its slowest section, and not behind waves. Neither target was timed at full size.

Change 1 sends the same plans at the same times. `living-fleet` and a small `six-million` with cancels and a new target gave the same result.json in virtual time. `TestWaitingForAnswersDelaysNoPlan` plays drawn upsets beside an owner that takes everything for one, and checks all that is remembered before each tick. It passed on 200 seeds.

### Offers that were made twice

At six million devices the second call's offers took 2,720 core-seconds, and the first's 1,550. Of 730 sections, 207 began again as soon as they had ended, at the back of the queue.
One transformer that no longer takes its first plans is enough for that. In a small run there were three: two where an answer had ruled out the restart slot that a plan had taken over, and one where a wave had been booked.
The slot is now put off, by the rule that fitted it. In a large shard, later waves wait up to 15 s for an offer that has begun.

I did not let a section give up such transformers at once. That costs up to 2% of its kW, and could scale down a call that had been shown in full.

### The emergency cut that took 5.2 s

[I had guessed](the-call-at-the-freeze.md#emergency-cuts) at a home that the cut had left out. A run with `--history` had 5.1 s for a cut whose plans had all left within 0.2 s.
One was lost or delayed on its link. The call's plan overtook it, and names the cut too. The judge takes off only the link's delay to that second plan, so the figure is the time until the call's decision.
The measure was left as it is. With quicker repeats two cuts in ten still showed 4.1 and 5.7 s in this way, though every first plan had left within 0.8 s.

## Wrong guesses

- **A turn with nothing to read can be skipped.** It changed virtual runs. A turn queues for a processor, and the next routine one is timed from its end. So the turn is still taken, and copies nothing.
- **Waiting transformers can be left out of all that protection will look at.** Steering reads that list, to keep off them.
- **Cheaper turns save their whole cost.** There were 460 for 317, since a section gathers answers for ten times as long as its last turn took. Fifty times would change virtual runs, and at full size the bound of 2 s decides anyway. It was not timed.
- **New targets share this path.** They do not. Three targets to 19,000 homes took 10.6 s of planning, of which 0.5 was waves. A raise is sized to answer it (2.7 s), and each target is sized again in a whole round (6.1).
- **So does the second round after a call.** It took 7.5 s of planning for 16,000 homes, of which 6.9 was one whole round, and 0.6 waves.

## What it costs

A later wave of a cancel can come up to 15 s later in a busy shard, and as much again beside an offer. Exclusions, tightened floors, deratings and a change's first wave have neither wait.
An emergency cut within seconds of a cancel is promised little, as its homes have plans to answer. It was promised less above, and gives as much: of eight such cuts in virtual time, two were promised 7 and 8% less, and none gave over 1.1% less.
A listed transformer holds 40 bytes for each device. An emergency cut's unanswered plan is sent up to twice more.

## What stands in the way

1. Most of a cancel is now real work: a whole round, local rounds, and fitting the withdrawals. Its answer rehearses that round once more, which is about 5% of the minute.
2. Views took 118 of the 419 core-seconds under locks, and these changes reach only a third of them.
3. A section in which an emergency cut came during a call still planned that call twice afterwards, in both versions. That was 10 of the 19 s in the first pair, and its cause was not traced.
4. An emergency cut waits until its section has booked its first plans for a cancel, and those wait for the shard's lock. That was half of the 4 s in the first pair.
5. A new target could start from the sizing that answered it, as a call's second round does. That was not tried.
