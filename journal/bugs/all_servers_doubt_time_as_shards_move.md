# Every server came to doubt the time as shards moved

- **Status:** fixed, as far as can be told
- **Found by:** the final check of 46424c50
- **How it showed:** At the end of `go run ./acceptance -seed 1 -winter`, on a machine with three times as much work as cores, all shards were being moved to one server. Within two seconds all five said that devices disagreed with their clocks. They still did two minutes later, and a drained server handed nothing over, so the run failed on `progress`. Every other check held. It was seen once.
- **Cause:** That run was not traced, but only one path leads there: [late reports vetoed a time that devices had never proven](late_reports_veto_running_time.md). On its clock, three minutes' lateness is 1.2 real seconds. A device's last word stands until its owner hears another, which would explain why it lasted.
- **Fix:** That bug's.
- **Test:** `TestLateReportsVetoNoTimeThatDevicesHaveRepeated` in internal/cluster/timekeeper
