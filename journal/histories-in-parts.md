# Histories that come in parts

A transformer's other load is its meter less the sum of its devices. Only that sum is kept, for each hour of two weeks. So a file with some of the devices could not be told from a correction of all of them.

| Option | Result |
|---|---|
| Replace the sum with the file's, as 83ba994 did | One device of 20, sent again, raised other load from 18 to 52 kW |
| Keep the sum if the file has fewer devices | A second vendor's file would never count, nor would the correction of one vendor's. Not built |
| Keep every device's hours | Exact, but 336 values a device in every save, against about 67 a home now. Not built |
| Keep a sum for each file | Exact until a file has some of an earlier one's devices, which is the case that was found. Not built |
| **Keep, for each device and day, which hours were given and their total** | Chosen. Three small numbers a day. Seven ways of splitting a week give other load within 400 W of the whole file's 18 kW |

Additions and repeats are exact. A correction of some devices is exact in each day's total, and is shared among the day's hours as the new figures are.
If it has only part of a day, the change cannot be known, and the sum stays.

Hours that were learned live have no tallies. A file's devices are taken to be in those already, since counting one twice would hide other load and so add headroom.
