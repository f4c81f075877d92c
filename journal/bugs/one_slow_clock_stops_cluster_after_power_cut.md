# After a power cut, one slow device clock kept a cluster with right clocks unsure of the time

- **Status:** open in part (a lone clock that is fast, or that nothing shows to be slow)
- **Found by:** an outside check of 542fd40
- **How it showed:** Nineteen devices came back with no clock, and one with a clock ten minutes slow. Nobody was told the time, and cancels got 503 for as long as it was watched, though the meters bore the servers out.
- **Cause:** Only devices with clocks had a say, however few, and the others could get no clock until the cluster was sure.
- **Fix:** Where most have no clock, a time that is earlier than the log or than the meters counts as none. With neither to go by, one wrong device beside right servers looks just like one right device beside wrong servers, so the cluster still waits. Letting the servers win after a while would tell a fleet a wrong time in the second case. Letting meters rule out later times too [did just that](late_meters_silence_right_clocks.md).
- **Test:** `TestAFewClocksThatCannotBeRightStopNothing` and `TestOneRightClockAmongDevicesWithNoneStillDeniesWrongServers` in internal/cluster/timekeeper, and there `TestALoneFastClockStillKeepsTheClusterUnsure`, which is expected to fail
