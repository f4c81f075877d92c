# A rename and then a failover lost every model of a feeder
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Ten transformers lost their history, with no alarm.
- **Cause:** The old section saved itself empty up to 15 minutes before the new one first saved.
- **Fix:** A section that takes over a transformer saves at once, and before any other section does. Of two saves of a transformer, the newer is restored.
- **Test:** `TestModelsSurviveARenameAndAFailover` in internal/decide/owner/silence_test.go
