# A backup that an admin took by hand was unencrypted by default

- **Status:** fixed. [Sessions were fixed earlier](session_outlasts_its_person.md)
- **Found by:** the review of 046e874a
- **How it showed:** A backup holds the cluster's keys. `cluster backup` wrote them in the clear unless the policy named a key, and `backup salvage` did so even then.
- **Cause:** No key for backups existed until an administrator gave one, and a salvage never read the policy.
- **Fix:** Both commands encrypt unless they are given `--plain`. With no key in the policy, they encrypt to two: one that is made in the user's own settings, and one that is derived from the credential that took the backup. `verify` and `restore` find the first by themselves, so a job that follows the old manual on one machine works unchanged.

  | Option | Why not |
  |---|---|
  | Refuse until a key or a flag is given | A nightly job that follows the old manual stops making backups |
  | Only a key in the user's settings | A job in a container makes a new key every night and loses it, so every backup is worthless and nothing says so. A service's account may have no home |
  | Only the admin's token, or a key on the servers | It is in the cluster's folder, which is what a disaster takes. A token is also replaced now and then |
  | Write a key beside the file | Whatever copies the folder copies the key |
  | Leave the keys out | No device could log in after a restore |

  The credential gives a thief nothing new: an admin's token can fetch a plain backup, and `secrets.json` holds the same keys. A token that has been revoked does still open the backups that it took.
  The price is that the file alone no longer restores a cluster. That was once judged to rule out any fix, but it is just what makes a stray copy harmless.
  `POST /v1/cluster/backup` still streams a plain backup to an admin while the policy has no key. It writes no file, and only its caller could keep a key.
- **Test:** `TestABackupByHandIsEncryptedAndOutlivesTheLossOfEitherKey` in internal/server
