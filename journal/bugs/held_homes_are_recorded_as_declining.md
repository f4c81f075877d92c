# Homes that were held unseen were recorded as declining

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** ecobee went down between the writes and the look, until the holds were over. Twenty held homes got a decline, and no settlement row.
- **Cause:** A written hold that was not there was declined, even after its end.
- **Fix:** Such a plan is never declined. A first hold is acknowledged if ecobee accepted it and the thermostat has been in touch ever since. Any other stays unanswered.
- **Cost:** A home whose write the cloud accepted and then lost, in such an outage, is paid on its estimate. A home whose plan stays unanswered still gets no row.
- **Test:** `TestAHoldThatRanUnseenIsNeverDeclined` in internal/bridge/account
