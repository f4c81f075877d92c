# House meters

Most transformers have no meter. With none, northmere's event under protection gave 0.93 kW a home where meters gave 1.09, left 16% of the time over the limit in place of 7%, and failed the report's guard (seed 1, 15,000 homes).
Every home has a billing meter, but its readings come a day late, in any order and batches, often twice, and never from all meters. 2,000,000 homes send 192 million a day.

## What to keep

| Option | Why |
|---|---|
| Every reading for two weeks | 2.7 KB a home at two bytes each, in every save of the models. Not built |
| Only a sum for each transformer and hour | A retry counts twice, and a missing meter looks like a quiet street. Not built |
| The sum, and for each meter the spans of minutes that are counted, and its mean size | Chosen. An unbroken series is one span. The price is that one meter's reading cannot be corrected alone |

The sums go through the path of an imported meter history. That gave the checks of unit and time zone, the subtraction of devices, and corrections, with no second copy of any.
An import commits before it answers. The feed does not: each of its batches touches every section, and would cost a save of them all.

## The margin

We first took the lag to be the danger, and added 3% of drift for each day of age. That figure is a guess, since no simulated street drifts.
Measuring showed another fault: hourly sums hide bursts, which a live meter learns within hours.

`experiments/accuracy`, 100 streets, one seed. Each cell is three standard deviations in kW, and the share of streets whose other load passed that in recovery.

| Other load | Live meters | House meters, at first | With bursts allowed for |
|---|---|---|---|
| Smooth | 3.9, 0% | 4.0, 0% | 4.0, 0% |
| Bursts of ten minutes | 9.6, 32% | 7.3, 47% | 10.1, 17% |
| Cars | 20.3, 3% | 20.9, 3% | 20.9, 3% |
| Six unenrolled homes in twenty | 11.0, 1% | 10.6, 1% | 13.8, 0% |
| The IEEE European feeder's minutes | 5.6, 5% | 2.2, 97% | 3.3, 59% |

Bursts are found from the hours themselves: one raises an hour and not the next, so successive changes cancel, and a car's do not. We did not use each meter's own quarter hours, since those include the enrolled heaters' switching.
The last row is still too narrow. It repeats one day, so the history shows no variance from day to day, which real streets would. No street passed a tenth of its limit, and `burlington` passes its guards on house meters.

## What it gives

Seed 7101, with transformer meters and then with house meters a day late. All passed every guard.

| Scenario | Firm kW a home | Time over the limit |
|---|---|---|
| burlington | 0.57; 0.57 | |
| real-homes | 0.56; 0.58 | |
| protect, 3,000 homes | | 0%; 0% |
| protect-cars, 3,000 homes | | 8.5%; 22.1% |

Cars are where a live meter matters. A run of `untidy` timed out, with either kind of meter, and was not repeated.

With protection ordered an hour before the call, northmere at first kept 94% on seeds 7101 to 7103, and failed `feeder_rebound`. We suspected the sums, but transformer meters gave the same figures.
It passed once houses learned under protection's plans. [The manual](../docs/performance.md#house-meters) has those runs.

## Checking a report

Subtracting the meters from our own baseline would test only what devices say they drew. So the check has a baseline of its own, from the meters' other days and the temperature.
Its error comes from trying the method on each quiet day. Feeders' misses are added day by day before they are squared, so that a windy day is not averaged away.

With 640 homes on six seeds, the truth was 698 to 756 kW, and the meters showed 656 to 736, give or take 85 to 141. All six agreed with the report. With thermostats that overstate their watts by 60%, all six said `less`.
The meters read about 5% low. That is probably the straight line through milder days, while heat pumps lose efficiency. We did not fit a curve to a week of days.

## Files

Varying the samples found one silent misread: the header `K Wh Delivered`, as a report writer capitalises it, was taken for Wh. That is mended for every table.
A profile of the import has no peak worth chasing. One core parses, at about 25 MB a second for a reading on each row.
