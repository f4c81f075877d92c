# A session that is stopped as the hub restarts is begun again

- **Status:** fixed
- **Found by:** the independent test of the hub's fixes
- **How it showed:** A resident stopped it 40 s into a pause. After the cut the car drew 7,200 W.
- **Cause:** Only memory held how long the session had been suspended, so the stop seemed to come with the pause.
- **Fix:** The hub stores that a session has outlasted the start of its pause.
- **Test:** `TestASessionThatIsStoppedAsTheHubRestartsStaysStopped` in internal/hub/steward
