# The hub restarts a session that a resident stopped

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** A resident stopped a paused session by card. After the cut the hub began another, and the car drew 7,200 W.
- **Cause:** The reason in StopTransaction was not read.
- **Fix:** A session that was stopped by hand is stored as such. That reason is not believed within six seconds of a pause, since a charger that gives it for every session would strand its car.
- **Test:** `TestASessionThatItsResidentStopsStaysStopped` in internal/hub/steward
