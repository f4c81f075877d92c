# Pay across leaps of the time

## The problem

When the time leaps by over an hour, an owner goes on from one save of each section. Two rounds of rules for choosing that save each left a case in which the other had the pay:
[cuts on both times](bugs/outage_returns_to_save_of_wrong_time.md), and [a slow time that runs through a cut again](bugs/long_slow_time_erases_pay.md). The log cannot tell an outage from a correction, so no choice of one save is always right.

## The choice

The models still come from one save. But once a cut is over, its event is weighed against every save that was left behind, and keeps the one in which its homes confirmed most. Homes give only when a cut really runs, so this needs no guess at which time was right. It applies from format 7.

Ten homes give an hour's cut, for 7.9 kWh on the right time. The wrong time lasts 220 minutes, or 15 in the last row.

| The time goes wrong | Before | After |
|---|---|---|
| After the cut, 90 minutes back, with devices reporting | 0.4 | 7.9 |
| The same, with devices silent | 5.9 | 7.9 |
| Half-way through, 90 minutes back, with devices silent | 0.9 | 7.0 |
| The same, 3 hours back | 4.2 | 7.3 |
| Half-way through, 90 minutes ahead, with devices reporting | 7.9 | 7.9 |

## What went wrong on the way

| First version | What it gave | Change |
|---|---|---|
| Any save can win | 10.1 in the last row. A leap forward looks like hours in which homes drew nothing | A save that has leapt past an event's start cannot win. The one from before that leap stands for it |
| An adopted row goes on being watched | 0, since homes that keep the right time seem to defy a cut on the slow one | A row that saw its whole cut is left as it is |
| Only rows and totals are adopted | 4.4 and 6.5 in the third and fourth rows | A device that has not been heard since goes on from the old save's energy totals |

A save that the present one follows on from is never weighed, or it would undo a later override or correction.

## What is left

If a cut runs while devices report to a cluster that is hours behind them, [no save](bugs/cut_on_time_set_back_is_mismeasured.md) has it right: it paid from 0.4 to 14.5 kWh, much as before, and in one case 1.8 where it had been 5.6.
Servers never take such a time by themselves, since it is earlier than their record. It takes an administrator's `set-time`, left standing through the cut.
