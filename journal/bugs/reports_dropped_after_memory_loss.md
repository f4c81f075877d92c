# A device whose sequence started again was unheard for ten minutes
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Its view said 0 kW and held, while it reported 3 kW.
- **Cause:** Lower sequences were dropped.
- **Fix:** A report is taken if its time is later, or its uptime shows a restart. A first try also took overtaken reports from before a clock was put back, so one that asks the time does not count as later.
- **Test:** `TestReportsAreTakenWhenASequenceStartsAgain` in internal/decide/forecast/belief_test.go
