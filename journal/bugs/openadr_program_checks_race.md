# Requests at once broke the rules of programs
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Several programs had one name, there were over 100, and an event lost its program.
- **Cause:** Each request checked, and then wrote with no condition.
- **Fix:** A write names the documents that it went by, and is worked out again if any has changed. Writes at once cost further attempts.
- **Test:** `TestTheRulesOfProgramsHoldForRequestsAtOnce` in internal/operate/openadr/events_test.go
