# A dropped report was acknowledged
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 36 of 100 reports over MQTT 3.1.1 were dropped, and all got a PUBACK.
- **Cause:** Before MQTT 5 a PUBACK cannot carry a refusal.
- **Fix:** Nothing more is acknowledged, and the connection is closed two seconds later. Closing at once reset it in mid-burst. Withholding the PUBACK would fill a stock client's window. The cost is a reconnection for such clients when a gateway sheds their reports.
- **Test:** `TestADroppedReportIsNotAcknowledgedBeforeMQTT5` in internal/edge/gateway/overload_test.go
