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

## A cut that no save has

If a cut runs while devices report to a cluster on another time, [no save](bugs/cut_on_time_set_back_is_mismeasured.md) has it right. Devices take the new time whenever they next ask, so each may make the cut whole, in part, twice or never.

The sweep has 72 cases: the time goes wrong before, in or after the cut, by -180, -90, -30 or 90 minutes, for 15, 100 or 220, with devices that keep the right time or take the wrong one. Pay is wrong if it is 15% from what homes gave by either clock that they followed.

| Option | Result |
|---|---|
| Weigh the saves, and no more | Wrong in 19 |
| Book nothing for a device that is 20 minutes ahead | Paid 0 to 10.8 kWh for 7.9 to 8.5, in an earlier sweep. An owner on that time has no save to go on from, and its fresh entries then win the weighing |
| Adopt the later save at once | No better, and it unpaid a cut that truly ran on the earlier time |
| Fill the gap from energy totals, as for silent devices | Not built. That takes the plan to have been followed, which is what is in doubt |
| Hold every cut that a leap passes over | Not built. The log cannot tell that from an outage of the servers, which is measured well |
| **Hold a cut that has lain between the servers' time and most devices', unless some save watched it** | Chosen. Wrong in none. It holds 27, so 8 that had been paid rightly now need a ruling |

The devices' clocks are what tells a leap from an outage. One report from the future is believed, but a clock is only behind once its reports have kept their age for three minutes, since a backlog looks alike.

What is held is the promise, and not the measured figure. That was as low as 0.4 kWh for 8, and a ruling may pay at most four times what is held. The answers are those for lost plans, so one ruling settles an event that has both doubts, and its report has one share.

Two cases were still wrong at first. A leap over a cut's last 19 minutes counted as a short gap, which totals fill well only if the time really passed. And a cut that was long over lost a third of its pay: devices that came back on the earlier time seemed to have been frozen in it.

I had taken the fault for one of setting the time back. A time that is set ahead paid 5 to 8 kWh for a cut that nobody made.
