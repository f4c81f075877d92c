# Checking from outside

**Problem.** The simulator's judge and the tests were written with knowledge of the code, so they can share its blind spots.
`acceptance/` was written from the requirements and the manual alone.

**How to judge overbooking.** Devices cannot see headroom, and the ledger view is the dispatcher's own sum. So the judge replays each transformer's record
with its own arithmetic, and separately ties that record to the devices' logs: every plan sent is in it, and every answer in it was given.

**What it found**, each under faults on five real servers:

| Finding | How it showed |
|---|---|
| A server that could send but not hear counted as up | A drain did not finish in two minutes; the cluster called itself healthy; `safe-to-stop` counted that server |
| A forced gate could open on only some servers, and repeating it did nothing | No majority for over two minutes, in three runs |
| An outage over the end of a cut moved recovery's energy into the cut | 901 kW reported, 1,190 delivered, with a band of 135. The total was right to 1%, so the check of totals had passed |

The last was seen only because the second kept the servers down by accident. Every run now has that outage on purpose.

**Checks that were wrong.** One required a cancel of a cancelled event to appear among its changes. One charged a moved home's new plans to its old transformer,
and reported hundreds of overbookings. A review found both replacements, and two other checks, looser than the manual, and they were tightened.

**That it can fail.** Besides the doctored histories, one run was restored from a 20-second-old backup. The judge reported the lost events, changes and plans.
