# The live feed waited in nginx

- **Status:** fixed
- **Found by:** a test of connectors at b74b1ce9
- **How it showed:** Behind a default nginx, the first sample came after 87 s.
- **Cause:** nginx holds an answer until its buffer is full, unless a header tells it not to.
- **Fix:** The stream has `X-Accel-Buffering: no`.
- **Cost:** None.
- **Test:** `TestTheLiveStreamTellsAProxyNotToHoldIt` in internal/operate/api
