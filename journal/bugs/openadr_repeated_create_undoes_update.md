# A copy of a create undid an update
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The priority went back, and so did the end last sent.
- **Cause:** A repeat stored its body again.
- **Fix:** A repeat is answered from what is stored, and writes nothing.
- **Test:** `TestARepeatedCreateReturnsItsEventAndChangesNothing` in internal/operate/openadr/events_test.go
