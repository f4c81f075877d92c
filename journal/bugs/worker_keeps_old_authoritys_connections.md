# A worker kept the connections that an old authority had let in

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** All four were still open 45 seconds after the rotation was finished.
- **Cause:** Only a server told its listeners that its authorities had changed.
- **Fix:** Each connection looks at the node's own trust, so nobody has to tell it.
- **Test:** `TestWorkersFollowARotationOfTheAuthority` in internal/server
