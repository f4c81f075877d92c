# `GOMEMLIMIT=off` and `memory.high` were ignored

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** By reading: the heap was limited against the first, and could grow into throttling under the second.
- **Cause:** The runtime reports "off" as it reports no setting, and the library reads only `memory.max`.
- **Fix:** The variable itself is looked at, and the least `memory.high` above the process counts as a limit. It was tested on mock files, not in a real cgroup.
- **Test:** `TestTheLeastThrottleAboveAProcessCounts` in internal/base/memory, and memory_test.go in internal/server
