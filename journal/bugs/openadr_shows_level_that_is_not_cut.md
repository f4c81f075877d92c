# OpenADR showed a level that was not cut

- **Status:** fixed
- **Found by:** the independent test of clients and connectors at 89d4a574
- **How it showed:** After a shortening, the control room extended the event into its second level. OpenADR showed the first throughout.
- **Cause:** The view read the event's shape only if the last body had one.
- **Fix:** It reads it whenever the event has one.
- **Test:** `TestALevelThatTheControlRoomBringsBackIsShown` in internal/operate/openadr
