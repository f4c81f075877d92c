# An extension during another call was admitted nothing, and then cut in full
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Its dry run gave 120 kW.
- **Cause:** The owner did not wait for a section that was reserved for the other call.
- **Fix:** An extension waits for that decision. A cancel or shortening still waits for nothing.
- **Test:** `TestAnExtensionWaitsForACallThatIsBeingDecided` in internal/state/control/promise_test.go
