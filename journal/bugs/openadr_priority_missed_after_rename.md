# Two priorities were added up after a feeder was renamed
- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** The second event got 201 on the first one's homes.
- **Cause:** The open event's scope was looked up by its old names.
- **Fix:** The control group notes each feeder to which an event's transformers go. Events that were renamed before the upgrade have only their first feeders.
- **Test:** `TestAnEventKeepsItsHomesFromOtherPrioritiesThroughARenaming` in internal/operate/openadr/priority_test.go
