# Paying for a season

A buyer could settle one event, in kWh, and nothing more. A winter is 100 events of 600,000 homes: 57 million rows. Its screens had to answer within a second, its statements export within a minute, and an issued one never change.

## Where the rows come from

| Option | Verdict |
|---|---|
| Work each statement out from the shards' archives | Not built. An archive has each device's figures, and its rows are credited and pooled as they are read, so every screen would redo that for the whole season. It would also tie an issued statement to every later release's arithmetic. |
| A running total for each account | It cannot give any period, nor follow a corrected account. |
| **Copy each event once, when it is final, into a book** | A row is a position in the directory, watt-hours and a flag. Books are rows of the control group's store, so they are replicated and backed up, and take no memory. |

Positions in the directory never change, so a page holds 4,096 of them. One account's season is then one page from each book.

The report needs each event's amount at a rate that may yet change. Keeping the amount would go stale, and a cache would be cold after each restart. So a book's first page counts its rows by watt-hour, which prices it exactly at any rate.

Measured through the API on one real server with three busy cores, by `TestALargeSeasonAddsUp`. Its events are admitted by hand and its books are random, since no simulator can run that season. Its shards' records are empty.

| 600,000 homes, 100 events | One cluster | Another |
|---|---|---|
| The season's report | 231, 42, 33 ms | 204, 34, 43 ms |
| Finding an account; its events | 63, 63, 73 ms; 26, 28, 35 ms | 67, 60, 51 ms; 32, 28, 33 ms |
| A draft of the whole season, as CSV | 5.8, 4.3, 3.8 s | 3.8, 4.9, 4.9 s |
| Issuing it | 4.2 s | 5.4 s |
| Exporting it once issued | 0.6, 0.7, 0.9 s | 0.6, 0.6, 1.0 s |

Closing an event from real archives, and a report with an event that is still open, were [timed later](a-past-for-the-demo.md).

## Rounding

Rounding each account's total would make the events' amounts disagree with the accounts', and two months with their sum. So each home's part in each event is rounded, and nothing else is. That is at most half a cent a row, either way.
A negative row keeps its kWh, so that totals match the events', and earns nothing.

## Never changing

An issued statement could be derived again from its books, but an account can be corrected backwards, and retention drops books. So its lines are stored, under a digest of their content.

The digest is also its id. A counter would hand statement 7's number to a different statement after a restore. With a digest, the same id means the same lines.
Nothing can bring back a statement that is in no backup, and the docs say so.

Provisional events are in no total. A draft that moved from hour to hour would be a figure that disagrees with itself.

## Limits

| Option | Verdict |
|---|---|
| Count events by scope, in the control group | Simple, but it charges homes for events that never planned them, and does not follow a home that moves. |
| Turn a limit into an opt-out | A plan cannot span an opt-out. With one event a day, booking the evening would pull homes out of the morning, whose recovery runs into it. That lowers an earlier promise. |
| **Leave out the order, for that home** | The shard already knows who had a plan for each event, and that travels with a move. It now keeps that for the season, and not 14 days. |

A peak booked for Friday has no plans on Tuesday. If only plans counted, Tuesday's call would take the home's last event. So booked events count too, in the order of their calls.

Amendments were missed at first: an event that was moved by half an hour was refused, since the one that it replaced had used up the day.

A home that has a plan stays in its event. Otherwise an extension past the day's hours would free every home at once, and act as a cancel. The extension is refused instead. That check runs before the command, so the command [names the schedule that it was checked by](bugs/two_extensions_pass_the_limit.md).

## The list of overrides

It decoded every plan and acknowledgement to find them. Blocks that have an override are now written a second time with just those. With 480 homes and 20,500 entries, the command took 21, 26 and 29 ms, against 56, 62 and 77 for a kind that still reads everything. That record was too small to show the 2 s that had been seen.
A page still reads all that it is a part of, to count it. So for a large fleet the console lists one event at a time, and offers the rest as an export.
