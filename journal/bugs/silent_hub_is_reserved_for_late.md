# The draw behind a silent hub went unreserved for up to 11 minutes

- **Status:** fixed
- **Found by:** the review of 046e874a, among [the checks that had been loosened](../checks-put-back.md)
- **How it showed:** A hub fell silent while its heater ran in a cut. The reserve grew by the heater's 3 kW only after 8 minutes, and for a held heater by 1.6 kW after 11. The test had once required 4.
- **Cause:** Nothing told the planner of a silence, so it waited for its next whole round.
- **Fix:** A hub that falls silent under an event's plan has its transformer looked at at once, as an override does. That costs one local round.
- **Test:** `TestTheWholeDrawOfAHeaterWhoseHubFallsSilentInItsTurnIsSoonReserved` and `TestAHubThatFallsSilentInACutIsAllowedForAndNamed`, in internal/decide/owner
