# Just after another call or a cancel, a preview showed far less than the call then got

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** About 10 of 660 calls were refused for `shown_kw`, each just after another call or a cancel.
- **Cause:** At one instant and with no call open, preview and call agreed in 60 of 60 trials. But a call waits while another's plans are reserved, and a preview did not: it took those devices for out of reach, and showed 15 kW where the call got 60. After a cancel both were low, 5 kW against 32, until devices had answered their withdrawals.
- **Fix:** A preview waits for the open reservation, and both wait for the answers to withdrawals just sent, for two seconds at most. A shed does not wait. Over slower links the old plans still take room, so the figure rises as answers come, and `shown_kw` rightly refuses.
- **Test:** `TestAPreviewWaitsForTheCallBeforeItToBeDecided` and `TestAnOfferWaitsAMomentForTheAnswersToACancel` in internal/decide/owner
