# A server ran with another cluster's secrets

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** It exported wrong passwords, and made backups that locked devices out.
- **Cause:** Nothing compared `secrets.json` with `ca.pem`.
- **Fix:** A start does, and names the file.
- **Test:** `TestAnotherClustersSecretsAreRefused` in internal/server
