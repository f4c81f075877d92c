# A node ran under another's certificate

- **Status:** fixed
- **Found by:** a test of the operator's tools
- **How it showed:** Server b's `node.pem` was copied to c. The cluster seemed healthy, but the removal of b ended c too, and left no majority.
- **Cause:** Nothing compared the certificate's name and role with the node's own.
- **Fix:** A node refuses to start with another's certificate. One that is running keeps the certificate that it has, and logs why.
- **Test:** `TestANodeTakesNoOthersCertificate` in internal/cluster/identity
