# A hold that was not seen to end becomes the resident's setting

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A stopping hub took its bridge's echo for the answer, or a held entity was paired again under a new name. 19 °C then counted as the resident's own.
- **Cause:** The hub forgot the hold at once.
- **Fix:** It remembers it until it has next watched the device.
- **Test:** `TestAHoldThatWasNotSeenToEndIsNeverTheResidents` in internal/hub/steward
