# In a freeze, a dry run left out transformers that its event held

- **Status:** fixed
- **Found by:** an outside check of 6bd6f85
- **How it showed:** Shortening a shed gave no `recovered_by`, though it held homes for three more hours.
- **Cause:** The 16 transformers that are rehearsed were chosen by when any event's plans end.
- **Fix:** They are chosen by when the changed event lets go.
- **Test:** `TestAPreviewInAFreezeFindsTheTransformersThatItsEventHolds` in internal/decide/owner
