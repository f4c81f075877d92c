# Behind coarse sensors, the baseline lacked the strips of defrosts

- **Status:** fixed
- **Found by:** drawn nights 3, 9, 51 and 69
- **How it showed:** With sensors of 0.1 °C or coarser, cuts of inverters with strips were reported up to a quarter low, and steered that much too deep. The baseline was already 0.2 kW a home under their draw before any plan.
- **Cause:** An audited house's mirror started from its compressor's draw, and ran no strips in defrosts. The audit took those watts for the compressor's, and took the compressor to give heat meanwhile.
- **Fix:** The audit tells the two apart, and the mirror draws both. [The journal](../defrosts-in-the-audit.md) has each step's figures.
- **Test:** `TestTheBaselineBehindCoarseSensorsHasTheStripsOfDefrosts` in internal/verify/sim/virtual
