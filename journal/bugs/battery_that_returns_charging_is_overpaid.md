# A silent battery that was charging when it returned was paid as if it had charged all through the cut

- **Status:** fixed
- **Found by:** a test of clients and connectors at b74b1ce9
- **How it showed:** Ten batteries returned during a top-up, hours after the cut. Their homes gave 37.5 kWh, and final rows paid 83.3.
- **Cause:** A battery that is left alone has its present draw as its baseline, and a gap took that for the usual one throughout.
- **Fix:** Charging lasts through a silence only if both ends show it, and they are at most three hours apart.
- **Cost:** A battery that would have begun to charge in a silence, and has no habit that says so, earns nothing for putting that off.
- **Test:** `TestABatteryThatIsChargingWhenItReturnsHadNoSuchBaselineInTheCut` in internal/decide/settle
