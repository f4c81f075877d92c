# Other load that rose in a freeze never reached the ledger

- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** Releases took transformers to 81 kW on 62.7.
- **Cause:** Only a planner committed forecasts.
- **Fix:** Where no planner runs, the owner compares the forecast with the ledger's every five minutes, commits it if it is higher, and takes back turns that no longer fit.
- **Test:** `TestOtherLoadThatRisesInAFreezeReachesTheLedger` in internal/decide/owner
