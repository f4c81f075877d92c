# Sheds that kept their promise were shown as short
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Four of six raised `event_short` while each gave 24 kW.
- **Cause:** They were reassessed on the whole section, whose thermostats swamp one transformer.
- **Fix:** A shed transformer is planned in rounds of its own (planner/shed.go), and is measured by itself.
- **Test:** `TestAShedIsPromisedAndExpectedWhatItsOwnHomesGive` in internal/decide/planner/offer_test.go
