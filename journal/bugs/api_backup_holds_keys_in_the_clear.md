# The API's backup held every key in the clear

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** Until a policy named a recipient, `POST /v1/cluster/backup` and the Go client gave a plain stream.
- **Cause:** Only the command line encrypted such a backup.
- **Fix:** The server encrypts it to the caller's token. The command line opens that and encrypts it to the user's own key too, as before. `verify` and `restore` try the present profile, and `--key` takes a token's file. Refusing until a recipient is named was rejected, since a new cluster would then have no backup.
- **Cost:** A program that takes backups must keep its token for as long as them. Version 0.8's command line saves the stream as it comes, so only its profile opens that.
- **Test:** `TestTheAPIsBackupOpensOnlyWithItsTakersTokenAndSaysIfItIsDamaged` in internal/server
