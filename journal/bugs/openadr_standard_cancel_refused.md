# The standard's cancel of a shaped event got 400

- **Status:** fixed
- **Found by:** a test of 0df6e0a4 on real servers
- **How it showed:** An event was read, given the start 0001-01-01 and `PT0S`, and sent back. The cut stood.
- **Cause:** [The new check of a contradicted start](openadr_new_start_of_shaped_event_ignored.md) came before that for a cancel.
- **Fix:** A cancel is never checked so.
- **Test:** `TestAContradictedStartIsRefusedWithAnyLevelsButHoldsUpNoCancel` in internal/operate/openadr
