# A medical list waited for a large import to be carried out
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A short list got no effect until the last slice of an accepted import.
- **Cause:** A review holds only if no other import changes the rows, so all imports took turns.
- **Fix:** A file of up to 4,096 enrolled homes has the large import's rows for those homes carried out first, and is then reviewed and applied between slices. A list that adds homes, or that would be refused, still waits, since the rest may change the answer. Other homes show their old values until their slice, which is before the large import is answered.
- **Test:** `TestAMedicalListGoesAheadOfALargeImportThatIsAccepted` in internal/state/control/misread_test.go
