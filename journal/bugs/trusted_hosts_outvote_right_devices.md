# Unsynchronised servers that restart on a wrong time outvote devices with right clocks

- **Status:** fixed (it was a regression since 982751f3, which came with [the new rule for a veto](../time-from-synchronised-clocks.md))
- **Found by:** a review of the tests that were deleted with the old voting
- **How it showed:** Three trusted, unsynchronised servers restarted in an event, an hour ahead or 30 minutes behind. Of 20 devices, 1 to 10 had right clocks and the rest had none.
  The servers went by their own time and told it to the rest, though no device agreed with it. At 982751f3 one right device kept them unsure.
- **Cause:** A veto takes most of all devices heard, and those with no clock count as heard. Counting only synchronised clocks makes up for that, but a cluster trusts its hosts until it first sees a synchronised majority.
  On trusted hosts this fault and [its opposite](one_slow_clock_stops_cluster_after_power_cut.md) are one input. Right servers after 30 minutes off, beside devices 10 minutes slow, look like servers 10 minutes fast after 20 minutes off, beside right devices.
  The logged times and every server's `Reading` were equal in all six such pairs: 1, 4 and 10 clocks, an hour fast or 10 minutes slow.
- **First fix:** No rule gets both twins right, so the choice is between waiting and telling every device a wrong time. Beside plans, the cluster now waits when the evidence is against it.
  Unsynchronised hosts together are one witness, since they often share a hypervisor's clock. They are vetoed when more witnesses agree with each other on another time: two devices, or one and the meters.
  Broken clocks are each wrong in their own way, so ten of those stop nothing. Devices with no clock no longer shorten the hearing, or eight of them would end it before the right ones spoke.
  - The price: right unsynchronised hosts wait beside two devices that are wrong alike. One synchronised server, an administrator's word or the end of the plans ends that. Cancels and releases are taken meanwhile.
  - It left one right device with no meters outvoted, and hosts that were up to three minutes fast always believed, since late reports look the same.
  - Tried first: any two devices that disagree veto a time with which none agrees, with or without plans. Ten broken clocks then stopped right servers, and nothing but an administrator ended that.
  - Not built: a veto only by devices that are far behind. It would miss slow servers, and devices whose clocks stood still in a long outage would stop right ones.
- **Fix:** That was once called the limit, since the twins are one input. But waiting is safe in both. Beside plans, unsynchronised hosts now need devices for them, and not merely too few against them, unless an administrator has vouched for them with `trust-clocks hosts`. The two witnesses still veto hosts that are vouched for.
  - Only a report within 5 s confirms a time. Delay makes right devices look slow and never fast, so those must be a quarter of the devices with clocks, and outnumber those that are ahead. A majority would wait whenever most links are slow, and a single one would let one wrong device speak for wrong hosts.
  - The price: on hosts with no time service, a power cut that takes every device's clock in an event now needs a person. `cluster show` says so after 30 s. Devices keep their fallback turns, and releases still get through.
  - Not built: never counting such hosts beside plans. Every trial on a laptop would stop at its first restart, though all its devices have the right time.
- **Test:** unconfirmed_test.go in internal/cluster/timekeeper, and trusted_test.go for hosts that are vouched for
