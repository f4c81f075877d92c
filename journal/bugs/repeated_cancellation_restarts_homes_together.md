# A lost OpenADR cancellation restarted homes together

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** One answer with cancellations was lost, and repeated 80 minutes into the holds. Nine holds on a transformer ended together: 27 kW, where the ledger granted none.
- **Cause:** An unanswered cancellation was repeated with no time limit, though the ledger charges only the old end.
- **Fix:** A removal carries its plan's adopt-by time. Once it could land after that, the event is sent again with the end that is booked. A removal for a resident's sake has no such time.
- **Cost:** If the cancellation had arrived and only its answer was lost, the room is held again until the servers bring its end forward.
- **Test:** `TestALostCancellationIsRepeatedOnlyWhileItIsBookedOrWantedHoweverLate` in internal/bridge/vtn
