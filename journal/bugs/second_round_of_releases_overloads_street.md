# A second round of unforced releases overloaded a street of timed holds

- **Status:** fixed
- **Found by:** a test of the fixes to the bridge
- **How it showed:** With no fault, five releases were accepted 20 minutes into a cut, and five more 51 and 56 minutes later. The meter was then at 40 kW for 25 minutes, on a limit of 37.2. b74b1ce9 reached 45.7 kW. The houses were all alike, so their cycles stayed in step more than real ones would.
- **Cause:** Homes that were released together cycle together, and count in the ledger at their mean draw once their debts are paid. Such a street's reserve is too small for that. Opt-outs were tried in a simulation of the street, and [releases were not](releases_overload_timed_street.md).
- **Fix:** The owner tries each release in the same simulation, with those that are on their way to the log, and sends its finding with the release. Replicas refuse one that it does not bear, unless it is forced. With the real programs the meter then read up to 36.8 kW, and eight releases were accepted for ten. On three simulated seeds of four such streets, added overload fell from 6 transformers to none.
- **Cost:** More releases wait, or need force. On those streets homes were held for 1.1 hours in place of 0.7. On six seeds of `real-homes-timed` with three rounds of releases, the time that homes were held changed by under 2%. Until an upgrade is finished, only the ledger judges a release.
- **Test:** `TestRoundsOfReleasesWaitForRoomInTheSimulatedLoad` in internal/verify/sim/virtual
