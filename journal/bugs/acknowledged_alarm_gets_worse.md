# An acknowledged alarm stayed so when it got worse
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The console did not ask again.
- **Cause:** An acknowledgement belonged to the alarm's id alone.
- **Fix:** It keeps the severity and the kW that were seen. An alarm that turns critical, or grows by a quarter and 1 kW, is new again. Alarms with no kW go by severity alone.
- **Test:** `TestAnAcknowledgedAlarmAsksAgainWhenItGetsWorse` in internal/state/control/alarms_test.go
