# An order from now stops when a fast time is corrected

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** Given on clocks 12 hours ahead, it was confirmed as in force. On the right time it was scheduled, and its transformer overloaded.
- **Cause:** Its start was the wrong time, and nothing dated it again.
- **Fix:** When the time is recorded as before the moment at which such an order was given, the order starts then. Its end stays as the operator was told.
- **Test:** `TestAnOrderFromNowStaysInForceWhenAFastTimeIsCorrected` in control
