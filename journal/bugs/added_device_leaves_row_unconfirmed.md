# A device that was added in a cut left its home's row unconfirmed for good

- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** The final row was `unconfirmed`, and had energy that no device had drawn.
- **Cause:** The time from its enrolment to its first report was estimated, and no report could replace that.
- **Fix:** A device that has had no plan counts from its first report.
- **Test:** `TestADeviceThatIsAddedInACutCountsFromItsFirstReport` in internal/decide/owner
