# An amendment of an event on named transformers was promised nothing

- **Status:** fixed
- **Found by:** the test of [a shed that takes over](cancelled_shed_leaves_gap.md)
- **How it showed:** A shed that replaced one of 4.6 kW was admitted 0 kW.
- **Cause:** An event on named transformers is promised only what their meters would fall by, from the plans that they hold. Those included the plans of the event that it was to replace.
- **Fix:** Plans of the replaced event count as its own, in minutes when no other event cuts that transformer.
- **Test:** `TestAnAmendmentOnOneTransformerHasWhatTheOldEventHad` in internal/state/control
