# A slow `PUT` undid later changes
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Deleted objects came back, and a narrowed program was the whole fleet again.
- **Cause:** Objects were read before the body, and written with no condition.
- **Fix:** A document has the index of its last write, which is compared with the request's stamp.
- **Test:** `TestALateRequestUndoesNoLaterOne` in internal/operate/openadr/events_test.go
