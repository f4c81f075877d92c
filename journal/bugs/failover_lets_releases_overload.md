# A new owner counted on silent neighbours to yield to a release

- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** Up to 66 kW on a limit of 54.9.
- **Cause:** It took every device as present for three reports' time.
- **Fix:** A release names the devices that the state lists as unavailable.
- **Test:** `TestNewOwnerCountsOnNoSilentNeighbourToYield` in internal/decide/owner
