# Part of an export passed for the whole over HTTP/1.0

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** An export that failed ended with 200 and a clean close, at 23,456 of 80,000 rows.
- **Cause:** With no chunks, aborting the handler is an ordinary close.
- **Fix:** From its first byte to its last, a stream's connection is set to be reset on closing, which holds if the process dies too. A failure closes it beneath TLS.
- **Test:** `TestAnExportThatFailsOverHTTP10EndsInAnError` in internal/operate/api/inhand_test.go
