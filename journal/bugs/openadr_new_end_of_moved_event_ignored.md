# OpenADR ignored the new end of a moved event

- **Status:** fixed
- **Found by:** the independent test of clients and connectors at 89d4a574
- **How it showed:** The control room made 18:00-20:00 into 17:00-20:00. A `PUT` of 17:00-19:00 got 200 and changed nothing.
- **Cause:** The new start with the old length counted as the end last sent.
- **Fix:** A client that gives the new start is compared with the cut's own end.
- **Test:** `TestAClientThatHasFollowedAMoveIsTakenAtItsWord` in internal/operate/openadr
