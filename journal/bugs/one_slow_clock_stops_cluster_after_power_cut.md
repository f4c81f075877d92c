# After a power cut, one wrong device clock keeps a cluster with right clocks unsure of the time

- **Status:** open in part (a clock that is no earlier than the log)
- **Found by:** an outside check of 542fd40
- **How it showed:** Nineteen devices came back with no clock, and one with a clock ten minutes slow. Nobody was told the time, and cancels got 503 for as long as it was watched, though the meters bore the servers out.
- **Cause:** Only devices with clocks have a say, however few, and the others can get no clock until the cluster is sure.
- **Fix:** Where most have no clock, a time that is earlier than the log counts as none. Otherwise one wrong device beside right servers looks just like one right device beside wrong servers, so the cluster still waits. Two attempts let the meters decide, and each told devices a wrong time: [with a late reading](late_meters_silence_right_clocks.md), and [with a feed on a fast clock](fast_meter_silences_right_clocks.md).
- **Test:** `TestAFewClocksThatCannotBeRightStopNothing` and `TestOneRightClockAmongDevicesWithNoneStillDeniesWrongServers` in internal/cluster/timekeeper, and there `TestALoneWrongClockThatIsLaterThanTheLogStillKeepsTheClusterUnsure`, which is expected to fail
