# After a power cut, one wrong device clock keeps a cluster with right clocks unsure of the time

- **Status:** fixed
- **Found by:** an outside check of 542fd40
- **How it showed:** Nineteen devices came back with no clock, and one with a clock ten minutes slow. Nobody was told the time, and cancels got 503 for as long as it was watched, though the meters bore the servers out.
- **Cause:** Only devices with clocks have a say, however few, and the others can get no clock until the cluster is sure. One wrong device beside right servers looks just like one right device beside wrong servers.
- **Fix:** The time comes from [synchronised clocks](../time-from-synchronised-clocks.md). A veto takes most of all the devices heard, with or without clocks, and a cancel needs no known time. Three earlier attempts gave no say to a clock that other evidence ruled out, where most devices had none. Each mended this case and told devices a wrong time in another, which is worse than waiting, so all are undone.
  1. Ruled out by the meters, in either direction: [a late reading](late_meters_silence_right_clocks.md) outvoted eight right devices.
  2. Only if earlier than the meters: [a feed on a fast clock](fast_meter_silences_right_clocks.md) outvoted two.
  3. Only if earlier than the log: the same feed had by then proven the log's time.
- **Test:** `TestAFewWrongDeviceClocksStopNothingAfterAPowerCut` in internal/cluster/timekeeper
