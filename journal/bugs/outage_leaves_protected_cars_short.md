# Under protection, a morning outage left cars short

- **Status:** fixed
- **Found by:** `scenarios/blackouts.yaml`, where 33 cars lacked 0.4 to 4.3 kWh on 17 seeds of 25
- **Cause:** Plans left a car's charging until near its deadline.
- **Fix:** Cars [charge as early as there is room](../charging-early.md). Where there is none, the charger keeps an hour in hand.
- **Tests:** `TestProtectedCarsAreFullHoursBeforeTheyAreDue` and `TestTwoMorningOutagesBreakNoPromise` in internal/verify/sim/virtual, and `TestUnderProtectionACarKeepsAnHourInHand` in device
