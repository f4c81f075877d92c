# A cut-off server undid a gateway's rotation

- **Status:** fixed
- **Found by:** the independent test of backups and imports
- **How it showed:** A gateway went back and forth between two authorities, and could not start again.
- **Cause:** A server that had missed a step took the gateway for behind.
- **Fix:** A server moves a gateway only after a majority has confirmed that it has every step.
- **Test:** `TestAServerThatIsCutOffTakesNoGatewayBack` in internal/server
