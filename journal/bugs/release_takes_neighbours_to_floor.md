# A release before the start took neighbours to their floors
- **Status:** fixed
- **Found by:** a lead from an outside check of 772eb2a
- **How it showed:** One release and then lost links sent 4 of 20 homes to their floors.
- **Cause:** After a release the reconciler takes back every turn that does not fit beside the reserve, and it did not look at temperatures.
- **Fix:** A turn without which a home would come within 0.2 °C of its floor is taken last, and never for the reserve's sake alone. It shows as at risk instead.
- **Test:** `TestReleaseBeforeTheStartTakesNoNeighbourToItsFloor` in internal/decide/owner/unattended_test.go
