# An event on named transformers is reported short inside a wider one

- **Status:** fixed
- **Found by:** reading how reports divide a minute
- **How it showed:** It was reported with 12.5 of its 16 kW.
- **Cause:** Its transformers aimed at its promise alone, while the report credits the wider event with part of their cut.
- **Fix:** A scope also gives its homes' share of wider events.
- **Test:** `TestAnEventOnOneTransformerInsideAWiderOneIsReportedInFull` in internal/decide/owner
