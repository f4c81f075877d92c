# An export that the client had given up on could pass for a whole one
- **Status:** fixed
- **Found by:** `TestAnExportWaitsForASlowServerAndNotForAStalledOne`
- **How it showed:** a stalled export returned no error, 49 times in 480 under load.
- **Cause:** hanging up sends TLS's closing alert before the socket is closed. In that gap the server can see the hang-up and end its answer in good form, and the waiting read took that for the true end.
- **Fix:** once an attempt is given up or cancelled, the end of its body is an error. That covers every streamed answer, backups too.
- **Test:** `TestAnAnswerThatEndsAfterAHangUpIsCutShort` in client/hangup_test.go
