# An overtaken order hides a resident's change

- **Status:** fixed
- **Found by:** `TestARoughDay` on seeds 50000 to 51999
- **How it showed:** Seed 50621: the hub ordered 20.5 and then 20 °C, and crashed. The resident chose 21, and the restarted hub set their old 22.
- **Cause:** 21 was taken for a rounding of 20.5, though the thermostat had since shown 20.
- **Fix:** After a gap, only the order that was last seen to arrive can have been rounded.
- **Test:** That seed of `TestARoughDay` in internal/hub/steward
