# Announcing a reset recorded a note twice
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** One override was in the record twice.
- **Cause:** The reset cleared every mark, though the new life had begun.
- **Fix:** It keeps the last notes, and a repeat of one is confirmed and not recorded.
- **Test:** `TestAnAnnouncedResetRecordsNoNoteAgain` in internal/state/shard/notes_test.go
