# After a forced gate, plan versions were given out again

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Devices ignored a new plan, and the ledger counted them as holding it.
- **Cause:** A forced gate changed only terms, and started no generation.
- **Fix:** A forced gate ends in the same routine as a restore: see [going back](../going-back-in-history.md). After any forcing, a silent device holds up new cuts on its transformer for up to 48 hours.
- **Test:** `TestAGateForcedOverAnOldDiskStartsAGeneration` in internal/server
