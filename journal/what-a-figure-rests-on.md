# Saying what a figure rests on

## The problem

Using the console and the command line as an operator would turned up figures that were not true. Most had one cause: something that is not known was carried in a form that can only say a value.

| Not known | Was shown as | Now |
|---|---|---|
| A partly typed start | Blank, which means now | One function reads every form, and refuses |
| Ageing with no reading, or no weather | 0, or a figure at a default temperature | Absent, with a note |
| Load with no meter and silent devices | Their last reports | `load_source`; the screens say unknown |
| An extension that some shards had yet to plan | The others' sum | `pending` |
| An age, once the server had gone | "1 s ago" for ever | The page keeps the moment, and counts on |

A browser sends no event when a date goes from blank to partly typed, since its value has not changed. Checking on submit was not enough either, because the call's button is outside the form. The page compares each field's `badInput` after every key, and sends the event itself.

`load_kw` stays a number, with the forecast in it, because programs read it. Waiting longer for an extension's shards was weighed; it would only have moved the time at which the partial sum shows.

## Pickup

In a power cut the peak ahead was the usual forecast. It is now every heater flat out with its strips, every battery charging, and other load at its highest of the next 12 hours.
Against the highest minute after the power returned, on 20 simulated transformers of 18 homes:

| Power cut | The forecast from just before it | Now |
|---|---|---|
| 45 minutes | 0.67 to 0.90 | 1.05 to 2.14 |
| 3 hours | 0.46 to 0.61 | 0.93 to 1.44 |
| 6 hours | 0.44 to 0.72 | 1.06 to 1.41 |

Nobody has told the dispatcher when the power will return, so the figure is that for a long cut, and the alarm says so. It leaves out the pickup of heating that is not enrolled.

## A mean is not a peak

Transformers that were not flagged at noon had overload alarms that evening. The forecast is a mean: on 100 simulated transformers of 7 or 18 homes, the highest quarter hour of the next 11 hours was above noon's peak ahead on all 100.
Adding two standard deviations, from the error of other load and from on-off heaters cycling independently, it was above on 8, and the figure was 11% high on average.
That is shown as *may reach*. It raises no alarm, since it would on many transformers that then stay within their limits.
