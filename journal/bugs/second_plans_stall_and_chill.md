# Waves on a tight transformer stalled, and left homes cold
- **Status:** fixed, by undoing a part of 433dc31
- **Found by:** an outside check of 772eb2a
- **How it showed:** with 20 homes on 50 kVA and links lost eight minutes after a call, 2 to 6 homes of 100 fell over 1.95 °C, and transformers were `at_risk`.
- **Cause:** `keepWarm` dropped a device's first plan if trimming had made it too cold. Switching off that check alone ends the fault. Probably the home, with no plan, kept the room that its neighbours' waves needed; that was not traced.
- **Fix:** outside a round of first plans, a newcomer's trimmed plan is sent, and later waves fill it in. On seeds 1 to 3 the coldest home is at 19.89 to 19.95 °C, and nothing is at risk.
  The cost: with links lost one minute after the call, under limits of 66 to 72 kW in the owner's test rig, the coldest home reaches its floor (18.51 °C), where it had stopped at 18.69 to 19.09. That was mended later: such a plan now ends in time (first_plans_hold_homes_at_floor.md).
  Tried without success: `Slack` bounded by `Deepest`, or zero; no second fit without kept room; no `harms`; no rescue; fitting again without `keepWarm` on a stall; never dropping a later plan. Removing all of `keepWarm` also holds, but gives up more. Skipping the check in rounds of first plans too fails `TestNoticeDoesNotLowerAnOffer`.
- **Test:** `TestSecondPlansOnATightTransformerKeepHomesWarm` in internal/decide/owner/floor_test.go
