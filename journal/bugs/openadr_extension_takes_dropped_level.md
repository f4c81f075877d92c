# An OpenADR extension brought back a level that had been dropped

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** 30 kW was booked for an hour that OpenADR showed as 10.
- **Cause:** The update was compared with the last body, and the event still had the dropped step.
- **Fix:** It is compared with the event itself, and amends it if they differ. Once the cut has begun, such an extension is refused.
- **Test:** `TestAnExtensionBringsBackNoDroppedLevel` in internal/operate/openadr
