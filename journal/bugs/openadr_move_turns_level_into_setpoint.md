# Moving an amended level gave it a minimum

- **Status:** fixed
- **Found by:** a test of 48357e75 on real servers
- **How it showed:** After the control room set 1.4 kW a home, a new start got 409 for a minimum that nobody had set.
- **Cause:** Such an ask is shown as a setpoint, which is met or refused.
- **Fix:** An amendment that keeps the values never raises the minimum.
- **Test:** `TestAMoveAddsNoMinimum` in internal/operate/openadr
