# After a forced gate, a shard ignored a confirmed cancel

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** The event read as cancelled, and every home kept its cut.
- **Cause:** The shard had kept versions and revisions that the control group gave out again.
- **Fix:** A forced gate ends in the same routine as a restore: see [going back](../going-back-in-history.md). After any forcing, a silent device holds up new cuts on its transformer for up to 48 hours.
- **Test:** `TestGroupsThatGoBackToDifferentMomentsComeToAgree` in internal/state/control
