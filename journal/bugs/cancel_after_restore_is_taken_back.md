# A cancel of a suspended event was taken back when devices returned

- **Status:** fixed
- **Found by:** an outside check of 542fd40
- **How it showed:** After a restore, an event that was cancelled 17 minutes into its hour ceased to be cancelled, and the record said that its cut had been over.
- **Cause:** A cancel was taken to have come too late if it left the end where it was. A suspension has already moved the end to that minute.
- **Fix:** The end is compared with that of the whole cut, suspended minutes included.
- **Test:** `TestACancelOfASuspendedEventStandsWhenDevicesReturn` in internal/state/control
