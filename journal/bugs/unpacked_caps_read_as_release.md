# A plan sent back with unpacked caps was read as a release
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Its three steps were read as none.
- **Cause:** Only one packed run of each list was read.
- **Fix:** Every occurrence is gathered, packed or not.
- **Test:** `TestAPlansListsMayComeUnpackedOrInRuns` in protocol/codec_test.go
