# An event was not found by its program's targets
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A search missed it, and a `PUT` that named them got 409.
- **Cause:** Targets were compared as sent, and in order.
- **Fix:** They are compared with the event's scope, as a set.
- **Test:** `TestAnEventHasTheTargetsOfItsProgram` in internal/operate/openadr/events_test.go
