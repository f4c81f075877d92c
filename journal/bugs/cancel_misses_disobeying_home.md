# A cancel never reached a held home that disobeyed

- **Status:** fixed
- **Found by:** a test of clients and connectors at b74b1ce9
- **How it showed:** A heat pump's power sensor also counted a fan, so its hub reported that it disobeyed, and went on holding it. After a cancel, its 19 neighbours took new plans, and it kept the whole cut.
- **Cause:** The hub left every plan with caps unanswered for such a device, but for [one with a tighter floor](disobeying_device_ignores_tighter_floor.md).
- **Fix:** It refuses only a plan that asks more of the home and spares it nothing. The dispatcher reserves such a device's whole draw, so the answer frees no headroom that it could use.
- **Test:** `TestADeviceThatDisobeysTakesEveryPlanButANewHold` in internal/hub/steward
