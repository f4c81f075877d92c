# After a restore, overridden homes were shown as held
- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** Eight homes said in every report that they were overridden, and the event counted none.
- **Cause:** Only a note made an override, and devices do not send one twice.
- **Fix:** After four minutes of that mode with no note, an override is presumed until the end of the plan. The record gains no entry, since a late note would then be there twice.
- **Test:** `TestAnOverrideWhoseNoteWasLostIsPresumed` in internal/decide/owner/past_test.go
