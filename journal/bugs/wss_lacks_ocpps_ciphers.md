# The hub's wss lacks OCPP's cipher suites

- **Status:** fixed
- **Found by:** the independent test of the hub's fixes
- **How it showed:** TLS 1.2 with the four suites that OCPP names failed its handshake.
- **Cause:** The hub had only an RSA certificate, and Go leaves out RSA key exchange.
- **Fix:** It serves an ECDSA certificate, or an RSA one if the charger needs that, and allows the two RSA suites last. Neither certificate uses the root's key.
- **Test:** `TestEachOfTheStandardsCipherSuitesIsServed` in internal/hub/ocpp
