# A cut can give far more than was asked

- **Status:** open
- **Found by:** adding the guard `overshoot`, which allows 115% of the ask and 0.07 kW a home
- **How it shows:** These figures are the most by which a quarter hour passed 115% of its ask, in kW a home. `two-peaks` asks for 0.8 and passes by 1.9, in both its peaks. `two-events` passes by 0.16, `morning` by 0.084 and `falling-headroom` by 0.080. `rough-night` passes by 0.066, and by 0.19 with tanks and cars. `cold-week` uses twelve times the guard's allowance. Of 80 drawn nights, 41 fail.
- **Cause:** Not traced. A cut is aimed above its promise by the promise's margin, and is afterwards only ever deepened. Where there is room to spare, nothing gives the surplus back.
- **Test:** `TestALightAskIsStillOvershot` in internal/verify/sim/virtual, which is expected to fail
