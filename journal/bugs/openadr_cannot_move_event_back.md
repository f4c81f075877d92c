# OpenADR could not move an event back

- **Status:** fixed
- **Found by:** the independent test of clients and connectors at 89d4a574
- **How it showed:** After a client had followed the control room's move, a `PUT` of the first start got 200 and moved nothing.
- **Cause:** Every start that the event had had counted as the same.
- **Fix:** Only those since the one last sent do.
- **Test:** `TestAClientThatHasFollowedAMoveIsTakenAtItsWord` in internal/operate/openadr
