# A new OpenADR level undid the control room's shortening

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A cut shortened to one hour lasted three again.
- **Cause:** An amendment took its whole span from the stored body.
- **Fix:** An end that is as last sent stands for the present end of the cut, in an amendment too.
- **Test:** `TestAnUpdateKeepsWhatOnlyTheControlRoomChanged` in internal/operate/openadr
