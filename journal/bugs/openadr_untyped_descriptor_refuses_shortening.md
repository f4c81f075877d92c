# An OpenADR event whose descriptor had no objectType refused a shortening, and could be called twice

- **Status:** fixed
- **Found by:** an outside check of 8f46162c
- **How it showed:** Posting the event as it was answered made a second one.
- **Cause:** The type was filled in only in the view, so the event as shown was no longer the event as sent.
- **Fix:** It is filled in whenever a descriptor is written out, so also when two are compared.
- **Test:** `TestEveryDescriptorThatIsServedFitsTheStandard` in internal/operate/openadr
