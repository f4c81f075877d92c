# One client's payload descriptor broke the schema of every list of events

- **Status:** fixed
- **Found by:** an outside check of 46ec69a
- **How it showed:** Descriptors with no type, or a wrong one, got 201 and were served with empty strings.
- **Cause:** An event's descriptors were left out of the check of its form.
- **Fix:** They are checked, in programs too. A missing `objectType` is filled in, so clients that leave it out keep working.
- **Test:** `TestEveryDescriptorThatIsServedFitsTheStandard` in internal/operate/openadr
