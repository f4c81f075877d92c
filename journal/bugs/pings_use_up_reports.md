# A device with a keep-alive of one or two seconds lost its reports

- **Status:** fixed
- **Found by:** a lead in the review of 83ba994
- **How it showed:** The gateway confirmed that keep-alive, then dropped reports and closed the link.
- **Cause:** Each ping counted against the limit of one packet a second.
- **Fix:** A ping counts as a quarter.
- **Test:** `TestPingsDoNotUseUpADevicesReports` in internal/edge/gateway
