# While the time was unproven, a plan could name a restart slot that came after its first turn

- **Status:** fixed
- **Found by:** the outside check, with `-winter -seed 104`, in one run of two
- **How it showed:** 89 plans of a series named an earlier episode's slot hours after a turn that they had, which the protocol forbids. The check charges by the slots that plans name, and so found up to 6 kW granted over headroom. The ledger goes by the first turn, and no true load was over.
- **Cause:** The steps that only an unproven time had ended were put before a new plan after its slots had been named.
- **Fix:** Its episodes are aligned again. The ledger's charges stay as they were.
- **Cost:** None.
- **Test:** `TestATurnThatIsKeptFromUnprovenMinutesIsItsEpisodesRestartSlot` in internal/decide/owner
