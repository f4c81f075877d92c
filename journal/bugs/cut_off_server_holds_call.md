# A server that was cut off held a call for a minute

- **Status:** fixed
- **Found by:** an outside check of 982751f3
- **How it showed:** Its links failed just after the call was committed. The others admitted the event. Its status also gave `frozen: false` beside `unknown`.
- **Cause:** It waited for its own replica, and never asked whether that could still learn anything.
- **Fix:** Every wait for the control state looks for a majority each 3 seconds, and answers 503 without one. An unknown freeze has no `frozen`.
- **Test:** `TestAServerThatIsCutOffAfterACallIsCommittedLetsTheCallerGo` and `TestAServerThatIsCutOffLeavesFrozenOut` in internal/operate/backend
