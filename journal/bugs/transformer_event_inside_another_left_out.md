# An event on named transformers is left out, inside its neighbours' event

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** It was promised 28 kW, and gave -4.
- **Cause:** A transformer joined a cut only if it was in scope in the joined cut's first or last step.
- **Fix:** Each device takes part in its own steps of a joined cut.
- **Test:** `TestAnEventOnNamedTransformersIsGivenByThemBesideTheirNeighboursEvent` in internal/decide/owner
