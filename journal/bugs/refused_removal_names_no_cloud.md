# A cloud that refused every removal raised no alarm of its own

- **Status:** fixed
- **Found by:** an independent test of the bridge, on three servers with a stand-in for ecobee and 60 baseboards
- **How it showed:** After a cancel, 60 alarms said that devices took no plans, and advised checking their topics.
- **Cause:** One refusal of a removal is no fault, since it may be a repeat. Three in a row are, but a look comes between any two, and its success cleared the count.
- **Fix:** Writes and removals have a count of their own, which only their success clears. Three raise `cloud_rejects_hold`. They are tried as often as before.
- **Test:** `TestRemovalsThatKeepFailingAreAFaultUntilOneSucceeds` in internal/bridge/account
