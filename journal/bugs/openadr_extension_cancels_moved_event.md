# An OpenADR extension cancelled an event that the control room had moved

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** A cut moved from 17:00 to 19:00 was cancelled by a `PUT` of 90 minutes.
- **Cause:** The end was counted from the old start, and so lay before the new one.
- **Fix:** A start that is left out follows the move. One that names the old time gets 409 with the new time, since the request then reads two ways.
- **Test:** `TestAnUpdateKeepsWhatOnlyTheControlRoomChanged` in internal/operate/openadr
