# Some scenarios still recover late, or above a limit

- **Status:** open
- **Found by:** the review of 83ba994
- **How it showed:** `untidy` and `low-watts` fail `recovery`, `late-call` fails `feeder_rebound` and `recovery`, and `derated` fails `over_limit`.
- **Cause:** Not found. `low-watts` takes 362 minutes even with true watts, so that grid has no margin for an error in them.
- **Fix:** None yet. `late-call` no longer fails `added_overload`. It passed `recovery` too, until the stalled waves were mended, and now takes 706 minutes, against 723 at 83ba994. `untidy` is worse than at 83ba994: about 8% of homes are cold after ten hours, against 5.8%, and it now fails `debt` too.
- **Test:** `TestGuardsHoldInEveryKindOfScenario` in internal/verify/sim/virtual, where each is a known failure
