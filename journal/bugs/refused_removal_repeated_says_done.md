# The repeat of a refused removal was answered as done

- **Status:** fixed
- **Found by:** an outside check of 8f46162c
- **How it showed:** After a second refused removal, a repeat of the first got 204, and the server stayed.
- **Cause:** The second seemed to have superseded it, and that was looked at before the refusal.
- **Fix:** The refusal is looked at first.
- **Test:** `TestARefusedRemovalSaysWhyAndStaysRefused` in internal/server
