# An account that root saved locked the bridge out

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** The bridge exited with "permission denied".
- **Cause:** The files were root's, and only their owner can read them.
- **Fix:** They are given to the owner of the node's directory.
- **Cost:** None.
- **Test:** `TestWhatRootSavesBelongsToTheBridgesUser` in internal/bridge
