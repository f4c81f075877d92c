# Callers with no token could kill a server by asking for gzip

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** 2,000 callers asked for an answer that repeats their long host name, and read nothing. The server passed 768 MiB.
- **Cause:** Every answer was compressed as it was written, so each write that waited held a compressor.
- **Fix:** Only an admitted caller's answer is compressed, into a buffer, and by four compressors at most. A host name may have 260 bytes.
- **Test:** `TestACallerWithNoTokenGetsNoCompressor` in internal/operate/api/inhand_test.go
