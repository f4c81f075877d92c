# A home that opted out got a turn too small for its heater, and counted as done

- **Status:** fixed
- **Found by:** an outside check of 7799c8f
- **How it showed:** Pumps of 3 kW were enrolled as 2.8. A withdrawal gave turns of 2,800 W, so homes had no heat for about 95 minutes while `outstanding` was 0.
- **Cause:** The planner's turn covered the draw, but the ledger's figure ignored anything within a tenth of the nameplate. Withdrawals are sized and judged by that figure, and only a booking with a forecast renewed it.
- **Fix:** The ledger's figure is the forecast's cap, exactly. The owner renews it before any withdrawal, and every five minutes where a plan is the reconciler's alone. Batteries charge at any rate and inverters run at part power, so their turns are not raised.
- **Test:** `TestAHomeThatOptsOutGetsATurnThatItCanUseOrIsOutstanding` in internal/decide/owner
