# A past that really ran

The practice fleet began with nothing behind it. Its first event was final after 12 simulated hours or more, so nobody who tried it saw a statement or a season's report.
For the same reason the season's screens had been timed only on made-up rows, with empty records.

| Option | Verdict |
|---|---|
| Made-up events and books | Quick, but their stories, ledgers and reports would be empty, and would disagree with the statements. |
| Real servers on a very fast clock, which then slows | Not built. At 120 times life, the old demo's 704 homes took 29 s of processor time for three hours in the simulator alone. And a second of planning would be most of an hour to the homes. |
| A stored backup | It would go stale with each change of format, and a restore rightly doubts every device. |
| **Virtual time first, and then real servers on that state** | Virtual mode runs the same state machines. It keeps the whole record, and writes each group as a server's first checkpoint. The same simulated homes then get sockets. |

To the servers it is a restart of them all, so no new path in the product is needed but one: a simulation's founding skips what a restore does to the state.
Three days of 310 homes take 14 to 18 s, up to the console's link. The first try, with 704 homes reporting every 10 s and two peaks preheated, took 69 s. The run is not judged, since no one log has all of it; `-kinds` judges the same file.

## What it showed

`experiments/winter` founds one server on any scenario's past. We ran 120,000 homes with one final and one open event, which took 6 GB and 15 minutes on four cores, and 60 homes with 100 events.
Full size would need about 30 GB. Times are through the API, on four cores of a busy machine, three runs each.

| 120,000 homes | Before | After | Change |
|---|---|---|---|
| An event's actions | 4.7 to 5.7 s | 0.01 to 0.03 s | A shard's only actions are releases, which the table of overrides has |
| A page of an event's whole record | 3.8 s (one run) | 0.01 s for one transformer | The console lists a large record by transformer. A page of the whole costs what it did |
| A final event's report, asked again | 0.20 to 0.22 s | 0.01 s | Each shard's sum is kept. An open console asks every two seconds |
| Its settled total, asked again | 0.19 to 0.29 s | 0.01 s | Likewise |
| The two, first asked (one run) | 0.23 s; 0.51 s | 0.19 s; 0.36 s | Eight archives are read at once. That gained little on busy cores, and took more processor time |
| Wear, with one day filed | 0.16 to 0.19 s | 0.04 to 0.06 s | Each empty day of 180 was a seek in each shard, and a seek unpacks a block |
| The screen for protection | 2.5 s (one run) | 0.45 s without its list | The list is a planner's work. It used to hold up the orders, and the button that ends one |

We expected closing an event and the list of overrides to be the slow ones. They took 1.3 s and 0.02 to 0.06 s, and were left alone.
An open event's report took 0.3 s of processor time, nearly all on estimates for silent devices. None was connected, so that is its worst case.

With 100 events, a home's story was 0.9 MB, fetched every two seconds, with today's lines at the bottom of 800. It now has three days unless more are asked for. The first screen listed 50 events above the alarms.

## Figures that disagreed

| Seen | Cause | Now |
|---|---|---|
| 918.30 USD for 1,634.7 kWh at 0.55, which is 899.07 | Negative rows count in the kWh, and are not charged | Every total has `paid_kwh` too |
| An account's events named a statement that had paid another account | Accounts can be corrected backwards, and statements cannot | An account shows its own line in each statement, and what that would be now |
| An unenrolled home "has served or is booked for 7 events" | One figure for both, which ignored that it had left | Two figures |

On a phone, most tables showed their first two or three columns, which are names. Wide ones are now cards.

## The season under faults

`RunSeason` ran 274 seeds and found no fault in the product. One seed failed because the run ended before its last event had to be final, so the run now waits for that.
Two planted bugs show that its checks can fail. A third, in which booked events do not count towards limits, was not caught in ten seeds: we think that it costs a promise and breaks no limit.

## The console's tests

They took 354 s one after another, and mostly waited for the next refresh or for the simulated clock. Side by side they take 102 s with four at once and 207 s with two, although tests were added.
A quicker refresh for tests would have tested another page than the one that ships.
