# After a restore, a cancelled cut was paid for

- **Status:** fixed, unless the restore comes after the homes would have recovered
- **Found by:** the review of 046e874a
- **How it showed:** No home was held, and 49 to 70 kWh was paid for.
- **Cause:** The gap was filled in the shape of the backup's plan, though devices reported a later one.
- **Fix:** At format 6 the shard notes which devices had lost plans. Their cuts count only as far as their last plans allow, and not at all if those ended before the homes could have made up for them. Once that time has passed, a device that keeps only its plan's version shows nothing either way, since its total is the same, and the cut is paid as it was booked.
- **Test:** `TestACutThatWasCancelledAfterTheBackupIsNotPaid` in internal/decide/owner
