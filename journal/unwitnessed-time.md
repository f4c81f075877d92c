# What may be done before a device has spoken for the time

After all servers restart with the links down, clocks that are an hour ahead look like an hour without power. Three guards dealt with that: one for calls, one for replanning, and the leader's trust. Two ended at the first report, and none covered a cancel or a release.

| Option | Verdict |
|---|---|
| Refuse every change until a device speaks | Not built. Clocks are nearly always right, and an operator must be able to cancel while links are down |
| Date a cancel by the time that has surely passed | Not built. The log records that hourly, so on right clocks homes would lose up to an hour's pay, and a cut under way could count as never begun |
| Book nothing, judge by the earliest possible time, and date a cancel again if the clocks were ahead (chosen) | [The rules](../docs/time.md) |

Waiting costs little, since no plan could be delivered anyway. It is also what makes the second date true: homes follow the cut until the time is found, so that is when it ends.
A release is judged and charged at the earliest possible time, and settled from the clocks' time, which is corrected in the same way.

The first version let any device with no clock end the wait, as before. The simulation failed one seed in 30 on that, so it now takes three, and the second date no longer depends on the wait.
Three such devices can still let withdrawals be booked on a wrong clock. So plans keep the minutes which only the clocks have ended. Holding plans back from silent devices would not do: those that were told the wrong time are freed together too, once it is put back.
