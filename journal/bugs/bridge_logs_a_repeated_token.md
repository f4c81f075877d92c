# The bridge logged a token that the cloud repeated

- **Status:** fixed
- **Found by:** an independent test of the bridge, against a cloud whose errors quote the access token
- **How it showed:** The log had ecobee's message with the whole token in it. In the same test, a second bridge in one directory said that its store might be damaged and could be deleted.
- **Cause:** The cloud's words were kept out of the log only when asking for a token. A locked store was not told from a damaged one.
- **Fix:** The token is taken out of every answer before that is read. A locked store says that another bridge is running.
- **Test:** `TestATokenThatTheCloudRepeatsIsNotShown` in internal/bridge/ecobee, and `TestASecondBridgeIsToldOfTheFirst` in internal/bridge
