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

## A second pass

**Separate machines could not be had**, so everything here ran on one, which other work loaded heavily. Power loss under a real disk, and a step of a real clock, are still untried from outside.

**Reading the check against the manual** showed promises that nothing tried: a cluster of mixed versions, a follower's copy, a backup, a restore under running devices, a full disk, `safe-to-stop`,
and partitions other than one server from the rest. A kill also closed its connections, which a machine that loses power does not. Each now has a fault or a check.

**Nearer to separate machines.** A script outside the repository put each server in a network namespace, behind a router that dropped packets silently, one way or both, and ran the check with `-profile`.
A host lost power with its link already down, and came back with a new network stack. It also flapped links, narrowed two to 1 Mbit/s, replaced a machine, and gave two servers an old and an empty disk at once.
The kernel had no way to delay packets, so `-delay` does that in the check's own process, where loss can only be a wait.

| Seed | Commit | Run | Result |
|---|---|---|---|
RUNS

**Seed 52: 27,000 W drawn in a minute whose headroom was 26,962 W.** An acknowledgement late in the minute let a booking lower that minute's headroom under watts already drawn.
I judged the check wrong, and replaced it with one that passed this history. A review showed that the replacement would also pass watts that were granted twice within a minute, and that the promise is made by the window.
The check was put back, and the ledger was fixed: see [headroom in the running minute](the-running-minute.md). Runs that the looser check had judged were judged again, and pass.

**Seed 42: the cluster never came back from a power cut.** Another program had taken two servers' ports during the outage. The check now uses ports that the simulator does not.

**The manual's upgrade loop did not wait for each server**, as it claimed. With five, `safe-to-stop` rightly allows a second to stop while the first is starting. The loop was changed.

**That the restore check can fail.** With `State.Unsure` made to return false (seed 50), it reported 32 grants beside lost plans. No transformer passed its limit in that run, so the check of true load alone would have missed it.

**What a restore costs.** In seed 48 a backup 25 minutes old lost 6,234 plans. Four hours later 55 of the 80 busy transformers still granted nothing, since lost plans there ran for up to 19 hours. The runbook allows a day.
