# A second round of unforced releases overloads a street of timed holds

- **Status:** open
- **Found by:** a test of the fixes to the bridge
- **How it showed:** With no fault, five releases were accepted 20 minutes into a cut, and five more 51 and 56 minutes later. The meter was then at 40 kW for 25 minutes, on a limit of 37.2. b74b1ce9 reached 45.7 kW. The houses were all alike, so their cycles stayed in step more than real ones would.
- **Cause:** Read, and not confirmed. Homes that were released together cycle together, and count at their mean draw once their debts are paid. [Releases are not simulated](releases_overload_timed_street.md), as opt-outs are.
- **Fix:** None was tried. With opt-outs in their place the street is never over its limit.
- **Test:** None in the repository. It showed with the real programs and a stand-in for the cloud.
