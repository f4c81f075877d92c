# A retried OpenADR call brought back a limit that had been ended

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The retry got 201 and made a new order.
- **Cause:** Nothing tied a body to the orders that it had made, or dated their ends.
- **Fix:** An order's request id has the body's digest, as a cut's has. From format 6 the call is refused if that order was ended after it was first sent.
- **Test:** `TestACopyOfALimitsFirstBodyUndoesNothing` in internal/operate/openadr
