# Moving a shaped OpenADR event back is confirmed and ignored

- **Status:** open
- **Found by:** the final check of 42b72631
- **How it showed:** After the control room moved it, a client sent the shown intervals under its first start. That got 200, and the cut stayed. So did a start that means now.
- **Cause:** [The check of a contradicted start](openadr_new_start_of_shaped_event_ignored.md) exempts both. The intervals' own starts then win.
- **Fix:** None was tried.
- **Test:** knownbugs/access/openadr_move_back_ignored.py, which is expected to fail
