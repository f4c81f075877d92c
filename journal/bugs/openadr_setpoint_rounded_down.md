# A setpoint got 201 with 86% admitted
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 20.9 kW over 6,000 homes gave 18 kW.
- **Cause:** The ask and the minimum were rounded to whole watts a home.
- **Fix:** Both are sent as totals.
- **Test:** `TestASetpointIsMetOrRefused` in internal/operate/openadr/events_test.go
