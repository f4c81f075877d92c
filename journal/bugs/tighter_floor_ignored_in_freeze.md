# A tighter floor was ignored in a freeze

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** Homes fell to 19.9 °C against a floor of 20.4.
- **Cause:** Only the planner looked at floors.
- **Fix:** A plan with too deep a floor is outstanding, and the reconciler replaces it.
- **Test:** `TestTighterFloorReachesThePlanAtOnce` in internal/decide/owner
