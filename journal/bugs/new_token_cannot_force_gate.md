# Gated servers took a replaced token, and refused the new one

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** An admin's token was replaced, and all servers were killed a moment later. The two that came back went by the old token.
- **Cause:** A server stores its commit index only with the next entry, and a gated one applies its log only that far.
- **Fix:** A change of operators or nodes is followed by an entry that does nothing, and is answered once every server within reach has applied that. It costs one more commit.
- **Test:** `TestATokenThatWasJustReplacedIsKnownToGatedServers` in internal/server
