# A new start by OpenADR undoes the control room's changes

- **Status:** fixed
- **Found by:** the independent test of 582dc6fa
- **How it showed:** An event until 20:00 was shortened to 19:00. A `PUT` with a later start and the old end ran it to 20:00 again. One with only a start put back an ask that had been lowered.
- **Cause:** A new start took its end and values from the body last sent.
- **Fix:** It keeps the cut's own end if the client's is unchanged, and takes whatever it leaves out from the event as it stands.
- **Test:** `TestANewStartKeepsWhatOnlyTheControlRoomChanged` and `TestAStartAloneMovesTheEventAsItStands` in openadr
