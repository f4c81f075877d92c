# The upgrade test's own proxy cut an answer short

- **Status:** fixed
- **Found by:** `TestServersKilledInMidEventWithUnequalLogsAreUpgraded`, in 1 run of 150
- **How it showed:** An export of passwords from release 1bad0f5, before any upgrade, ended early. The proxy logged "use of closed network connection".
- **Cause:** The proxy's server closes a request's body once the answer begins. If its transport had yet to read to the body's end, it dropped the connection.
- **Fix:** The proxy reads the body first. With that last read delayed, 18 exports of 1,473 failed before, and none of 1,930 after. No check was changed.
- **Test:** `TestServersKilledInMidEventWithUnequalLogsAreUpgraded` in internal/server/upgrade_test.go
