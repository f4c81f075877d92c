# A 503 for one alarm held up all the others
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The rest came one every 16 s.
- **Cause:** That status never set an alarm aside, and the sender waited even after a success.
- **Fix:** Any status sets it aside after three others have gone through. Nothing waits after a success, and an early post is recorded at once.
- **Test:** `TestARunOfRefusedAlarmsHoldsUpNoOtherForLong` in internal/operate/webhook/webhook_test.go
