# Unsynchronised servers that restart on a wrong time outvote devices with right clocks

- **Status:** open (a regression since 982751f3, which came with [the new rule for a veto](../time-from-synchronised-clocks.md))
- **Found by:** a review of the tests that were deleted with the old voting
- **How it showed:** Three trusted, unsynchronised servers restarted in an event, an hour ahead or 30 minutes behind. Of 20 devices, 1 to 10 had right clocks and the rest had none.
  The servers went by their own time and told it to the rest, though no device agreed with it. At 982751f3 one right device kept them unsure.
- **Cause:** A veto takes most of all devices heard, and those with no clock count as heard. Counting only synchronised clocks makes up for that, but a cluster trusts its hosts until it first sees a synchronised majority.
  On trusted hosts this fault and [its opposite](one_slow_clock_stops_cluster_after_power_cut.md) are one input. Right servers after 30 minutes off, beside devices 10 minutes slow, look like servers 10 minutes fast after 20 minutes off, beside right devices.
  The logged times and every server's `Reading` were equal in all six such pairs: 1, 4 and 10 clocks, an hour fast or 10 minutes slow.
- **Fix:** None, since a rule can only choose which of the two to get wrong. `rebound cluster trust-clocks synchronised` prevents it, and `set-time` mends it.
  - Tried: without a synchronised majority, two devices that disagree veto a time with which none agrees ([a patch](../../experiments/veto/unsupported.patch) to 00d79abf).
    It mends the cases with 2 and 10 right clocks, but not with 1, and each of the three clock simulations passes 100 seeds.
    But right servers then stay unsure beside 4 or 10 wrong clocks, which fails 4 of the 12 cases of `TestAFewWrongDeviceClocksStopNothingAfterAPowerCut`.
    That costs less than it did, as cancels need no known time, but calls would wait for an administrator.
    On real servers with right clocks, beside two devices a day ahead, a shard could not be moved either: 409, with no server fit to own it. Without the patch it could (one run each).
  - Not built: a veto only by devices that are far behind. It would miss slow servers, and devices whose clocks stood still in a long outage would stop right ones.
- **Test:** `TestTrustedHostsThatRestartWrongStillOutvoteRightDevices` in internal/cluster/timekeeper, which is expected to fail. `TestAnAdministratorCanPreventOrMendAWrongTimeOnTrustedHosts` checks the remedies
