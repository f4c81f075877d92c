# With no fault, timed holds raised `at_risk` on most transformers

- **Status:** fixed
- **Found by:** a trial through a real bridge
- **How it showed:** Ten minutes into a cut of 200 homes, 6 transformers of 10 had the critical alarm, five of them for 9 to 12 kW. Smaller ones came and went all night.
- **Cause:** There were three. A timed thermostat's draw is only simulated, so heaters that switched together passed for a meter that had leapt down, and a fifth of the rating was held back for it. The same cycles passed for surges of other load, of up to 10 kW. And ends are booked into the last of the room and cannot be withdrawn, so any change in the forecast left some without it.
- **Fix:** The meter's checks and the forecast of other load both allow for the variance of those cycles. A booked end may take up to one standard deviation of the reserve, but nothing that is held back for a doubted meter or sunshine. A derating still raises the alarm.
- **Test:** `TestNoTimedRestartIsAtRiskUntilItsTransformerIsDerated` in internal/verify/sim/virtual, and `TestAnEventThroughABridgeThatIsKilledAndACloudThatFails` in internal/bridge
