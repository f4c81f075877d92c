# A battery's own programme spent the plan's reserve
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It ran down to 1.1 kWh under a reserve of 4.
- **Cause:** The reserve limited only the plan's own discharge.
- **Fix:** It limits the programme too, from the plan's start.
- **Test:** `TestABatterysOwnProgrammeKeepsThePlansReserve` in device/care_test.go
