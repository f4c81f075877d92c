# An OpenADR client with RSA could not connect

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** The certificate was accepted, and the handshake failed.
- **Cause:** The standard's RSA suite was not offered.
- **Fix:** It is, after the better ones.
- **Cost:** That suite has no forward secrecy.
- **Test:** `TestAClientWithOnlyTheStandardsRSASuiteIsServed` in internal/bridge/vtn
