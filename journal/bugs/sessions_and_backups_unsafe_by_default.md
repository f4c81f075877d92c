# A backup that an admin takes by hand is unencrypted by default

- **Status:** open for backups. [Sessions are fixed](session_outlasts_its_person.md)
- **Found by:** the review of 046e874a
- **How it showed:** A backup holds the cluster's keys, in the clear unless a key for it is set (K78). Scheduled backups and the role `backup` already need that key, so this concerns an admin's `cluster backup`, and `backup salvage`.
- **Cause:** No key for backups exists until an administrator gives one.
- **Fix:** None keeps the released manual true. By it, `cluster backup FILE` and then `restore FILE` work when all else is lost. So the file alone must give the keys, to a thief as to its owner. The options were weighed, and not built:

  | Option | Why not |
  |---|---|
  | Make a key on the servers, or in the admin's profile | It can be lost in the same disaster, and nobody was told to keep it |
  | Write a key beside the file | A script that copies only the file keeps a backup that cannot be restored |
  | Leave the keys out | No device could log in after a restore |
  | Refuse until a key or a flag is given | A nightly job that follows the manual stops making backups |

- **Test:** `TestWithNoRecipientABackupStillHoldsTheKeysInTheClear` in internal/server shows what remains
