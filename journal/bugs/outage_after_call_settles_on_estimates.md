# Losing the servers just after a call left the whole event an estimate
- **Status:** fixed
- **Found by:** a look at why the scenario `two-events` fails its guard on reports
- **How it showed:** With every server lost half a minute after the call, no device's true energy was ever used, though all returned.
- **Cause:** The totals that an event is measured from were first saved up to five minutes after its call.
- **Fix:** A section's totals are read and saved within seconds of its first event, one section a second. It costs one more save for each. With true totals in use, that scenario's second report was out by 0.21 kW a home, not 0.15, because a heater was taken to run flat out in a turn that followed hours of freedom. It is now taken to draw its mean.
- **Test:** `TestServersThatAreLostJustAfterACallLoseNoEnergy` in internal/decide/owner/settlement_test.go, and `TestATurnAfterHoursOfFreedomIsNoCatchingUp` in internal/decide/settle/facts_test.go
