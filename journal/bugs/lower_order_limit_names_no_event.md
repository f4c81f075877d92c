# A lower limit on an order named no event at stake
- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Lowering an order to 540 kW took a booked peak from 250 to 164 kW, with no warning.
- **Cause:** Only ratings listed the cuts that they put at stake.
- **Fix:** The preview of an order lists them by the same rule, in `at_stake`. The reason of the shortfall itself still does not name the order.
- **Test:** `TestScreensSayWhatAChangeDoes` in internal/operate/console/shown_test.go
