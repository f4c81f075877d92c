# A bridge could answer that it had a hold which it had taken back

- **Status:** fixed
- **Found by:** the seeded test of both drivers
- **How it showed:** After a take-back and a new plan, the thermostat had no hold, and the servers were told that it had the old one.
- **Cause:** A plan with the acknowledged hold was taken to need no write. A declined plan also denied the take-back before it.
- **Fix:** The same hold is written again after a take-back. A take-back that was carried out is acknowledged, even if the next plan is declined. If none is known, the plan stays unanswered.
- **Cost:** None.
- **Test:** `TestBothDriversKeepThePromisesThroughFaultsOverridesAndOldStores` in internal/bridge/account
