# A call gave other kW than its question showed

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `event call` showed 10.2 kW. Another event was cancelled while it asked, and 133.8 kW were called.
- **Cause:** The call was sent as it was typed.
- **Fix:** It carries `shown_kw`, and the decision refuses it if the figure has moved by over a tenth and 5 kW. An extension is committed before it is planned, so it is tried just before instead.
- **Test:** `TestAConfirmationIsBoundToTheFigureShown` in internal/server/retries_test.go
