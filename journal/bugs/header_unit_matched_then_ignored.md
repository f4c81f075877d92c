# A header was matched by its unit, and then read in another
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 14 under `tempf` became 14 °C, and kWh under `LOADKWH` became kW.
- **Cause:** Matching folded the header, while the unit was sought among its words.
- **Fix:** The unit that matched is used. In a mapped header, units that run into a word or are spelt out are found, `w/o` is not watts, and an unknown unit in brackets, a factor or a doubtful ending is refused. The cost: a mapped header such as `Load (net)` needs `--unit`.
- **Test:** `TestAHeadersUnitIsReadOrDoubted` in internal/operate/fleetcsv/misread_test.go
