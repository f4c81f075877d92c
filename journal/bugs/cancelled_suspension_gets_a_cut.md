# A suspended event that was cancelled before its start later got a cut and rows

- **Status:** fixed
- **Found by:** an outside check of a9992758
- **How it showed:** The cancel came before devices were back, and the end then moved to their return. The record did not say so.
- **Cause:** Dating a suspension overwrote the cancel's end.
- **Fix:** The cut ends at the cancel if that is earlier, and the record says how many minutes stay.
- **Test:** `TestACancelEndsASuspendedCutThoughItIsDatedLater` in internal/state/control
