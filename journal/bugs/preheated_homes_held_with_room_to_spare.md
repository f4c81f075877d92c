# A cancel held preheated homes for hours, with room to spare

- **Status:** open
- **Found by:** the independent test of the fixes to events
- **How it showed:** Twenty homes on two 75 kVA transformers still had holds in a cancelled cut, half an hour after the cancel.
- **Cause:** [The cure for a new peak](cancel_before_peak.md) gave every preheated home turns, whatever the room.
- **Fix:** A whole round frees a transformer's preheated homes if they could draw twice as much for 5.5 hours, within its room and the section's ceiling. Under the default ceiling there is seldom such room near a peak. Excusing small sections [made a new peak](cancel_in_preheating_passes_rating.md), so the twenty homes still take turns. The figure is a rounded bound from one scenario. It does not fall for homes that were barely warmed, so [those may still wait too long](cancel_before_start_holds_homes_longer.md).
- **Test:** `TestPreheatedHomesAreFreedAtOnceOnlyWhereThereIsRoom` in internal/decide/owner. Its cases under the default ceiling are expected to fail: they require that homes on a roomy transformer are still held
