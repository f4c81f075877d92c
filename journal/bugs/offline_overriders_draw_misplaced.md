# The row of a home that overrode while offline could miss what it drew by 1.4 kWh

- **Status:** fixed, as far as a total allows
- **Found by:** seed 208 of `TestRowsAreWhatHomesDidWhateverBefallsThem`
- **How it showed:** A home was offline from before the cut, and overrode in it. It drew 2.25 kWh in the cut, and its final row said 0.84. So it was credited 0.25 kWh, though it drew 1.15 more than its baseline.
- **Cause:** Once its override ended, a heater was taken to draw its mean, though it had just heated its house to the top of the deadband and would rest for two hours. The total was then too small for that story, and the cut's minutes were scaled down with the rest. The temperature that it returned with was not used.
- **Fix:** Its thermostat is run through the whole gap, in houses of 15 capacities. The total and the two temperatures give each its loss, and each counts by how likely it is. On 100 seeds that no choice was made on, the worst error of 200 homes that overrode in the cut fell from 1.59 kWh to 0.79, and the root mean square from 0.26 to 0.21. For those that overrode before it, 1.86 fell to 0.64. Heavy houses keep the old rule, since their air tells little.
- **Test:** `TestRowsAreWhatHomesDidWhateverBefallsThem` in internal/decide/owner, which now always runs seeds 208, 348 and 375, and allows 1 kWh where it allowed 1.4 and 2
