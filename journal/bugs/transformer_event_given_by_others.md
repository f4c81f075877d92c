# An event on a named transformer is given by its neighbours

- **Status:** fixed
- **Found by:** the review of 046e874a
- **How it showed:** It was promised 13.5 kW, and gave 2 beside a light event on its neighbours.
- **Cause:** A partition's asks and promises were summed, and any transformer in any scope could give the sum.
- **Fix:** [Each scope is sized, and held to its aim, by itself](../each-event-its-own-homes.md).
- **Test:** `TestAnEventOnNamedTransformersIsGivenByThemBesideTheirNeighboursEvent` in internal/decide/owner
