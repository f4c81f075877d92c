# An extension that reaches the next event ends the running cut

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** 16 of its 20 homes were freed within minutes.
- **Cause:** As in [the refused emergency cut](emergency_cut_refused_at_limit.md): the two cuts were joined, and the homes could not serve the second.
- **Fix:** The same.
- **Test:** `TestAnExtensionThatReachesAnEventOfOtherHomesKeepsItsOwn` in internal/decide/owner
