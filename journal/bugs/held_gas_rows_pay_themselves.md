# Rows that were held for their fuel were paid with no ruling

- **Status:** fixed
- **Found by:** a test of clients and connectors at b74b1ce9
- **How it showed:** Homes burnt gas through a cut, were held for `dual_fuel`, and went back to their heat pumps. All seven rows lost their holds, and went final with pay.
- **Cause:** Each sample for 12 hours after the cut overwrote the row's doubt, so later switches cleared it.
- **Fix:** Once gas has been found on a feeder, a row keeps its doubt. It takes [a little more](../paying-by-evidence.md#relays-that-are-not-yet-found) to raise one.
- **Cost:** A sound home that its meter doubts for a while waits for the ruling too.
- **Test:** `TestARowThatIsHeldForItsFuelStaysHeldWhenItsHeaterDrawsAgain` in internal/decide/settle
