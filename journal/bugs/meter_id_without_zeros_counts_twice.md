# Readings sent again without their ids' leading zeros doubled the report and pay

- **Status:** fixed
- **Found by:** a test of 806cb21f on the real programs
- **How it showed:** A night's house meters were sent as `0041007`, and again as `41007`. The homes gave 189 kWh, the final report said 388, and final rows paid 431.
- **Cause:** A street's sums took such ids for one meter, but a home's pay compared them exactly, and added up both. Three more mistakes were of the same kind. A net meter's exports were taken off twice if their id had other zeros, and in pay also if they named only the home. And after a file that named only the home, two named meters overwrote each other.
- **Fix:** Sums and pay share their rules for names, in intake/housenames.go. Each of a home's channels takes the latest spelling of its id.
- **Cost:** None. Readings that version 0.8 has already taken twice for an event stay so.
- **Test:** `TestAMeterCountsOnceInRowsAndSumsWhateverItIsCalled` in internal/decide/settle
