# Preheated inverters that were offline were taken to draw their caps

- **Status:** fixed
- **Found by:** drawn night 80
- **How it showed:** With every link lost 20 minutes before the cut, its first quarter hour was reported 0.35 kW a home low, of a true 1.4.
- **Cause:** A warm house coasts, whatever its cap allows. A gap had that for whole caps, but gave a unit under a part cap its baseline. I first blamed the choice among unanswered plans, and leaving that out changed nothing.
- **Fix:** Under a part cap too, it draws only once its thermostat would call. The worst quarter hour is now 0.125 out.
- **Test:** `TestAPreheatedHouseCoastsUnderAPartCap` in internal/decide/settle
