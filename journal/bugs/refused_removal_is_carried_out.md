# A removal that was refused was carried out all the same

- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** With one of three servers down, removing another was refused with a false reason. If the first came back within two seconds, the other was removed for good.
- **Cause:** The wish to remove and its taking back had the request's id, so the second was refused as another request, and the wish stayed. Nor was the refusal remembered.
- **Fix:** Both are steps with no id. A refusal of any act of administration is remembered, so its repeat gets the same.
- **Test:** `TestARefusedRemovalSaysWhyAndStaysRefused` in internal/server
