# Handshakes on the relay port were bounded only by time

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** By reading (K47): idle sockets could take the files that a server's store needs.
- **Cause:** Each caller got a goroutine and a deadline, with no count.
- **Fix:** At most 256 are under way, and the oldest gives way.
- **Test:** `TestIdleStrangersHoldOnlySoManyFiles` in internal/edge/relay
