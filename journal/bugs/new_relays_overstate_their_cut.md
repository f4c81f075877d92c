# In its first hours, a fleet of relays gives a tenth less than is reported

- **Status:** open
- **Found by:** drawn calm nights 5037 and 9503, of 1,300 homes, 70 and 95% of them relays
- **How it shows:** Called 80 minutes after the servers first hear them, they give 90 and 87% of the promise in the worst quarter hour. The report shows no shortfall, and steering trims to it.
- **Cause:** With their strips' runs in defrosts, these relays overstate by 8 to 11%. By the call, the meters give that only to within 5 or 6%, and an error under two standard deviations is not corrected. A sound heat pump also reports just its nameplate, so a margin for this would cost every such fleet about a tenth.
- **Fix:** None was tried. The cut's own start is a step of over 1 kW a home within five minutes, so the feeder's meters should give the scale to about 2%. Calibration leaves those minutes out, because silent heaters stop then too.
- **Test:** `TestRelaysThatOverstateByATenthStillGiveLessThanIsReported` in internal/verify/sim/virtual, which is expected to fail
