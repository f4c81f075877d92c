# Firmware that was rolled back is counted on in a pickup

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** The forecast had 20 such devices taking turns, and 54 kW. The peak was 75.
- **Cause:** A plan with a pickup stood in for the ability.
- **Fix:** It does so only while the device's own word is not known.
- **Test:** `TestFirmwareThatIsRolledBackTakesNoTurns` in internal/decide/owner
