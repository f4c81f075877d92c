# Moving a shaped OpenADR event back is confirmed and ignored

- **Status:** fixed
- **Found by:** the final check of 42b72631
- **How it showed:** After the control room moved it, a client sent the shown intervals under its first start. That got 200, and the cut stayed. So did a start that means now.
- **Cause:** [The check of a contradicted start](openadr_new_start_of_shaped_event_ignored.md) exempts both. The intervals' own starts then win.
- **Fix:** Such a body gives two starts, so it gets 400 as any other contradiction does. The client's first start passes only if the control room has not moved the event, and a new start of now only if the cut is about to begin. The check now also covers an event that is shown as it was sent.
- **Test:** `TestNoStartThatTheIntervalsOverruleIsConfirmed` in internal/operate/openadr
