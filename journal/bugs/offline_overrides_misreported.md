# Overrides made offline are misreported in heavy houses

- **Status:** open in part. The script's report is now within its limits, but three virtual seeds of four are not
- **Found by:** the review of 046e874a
- **How it showed:** With baseboards in heavy houses, a quarter hour was 0.27 kW a home out after links returned, and the whole cut 10 to 19% high.
- **Cause:** Four. A gap was filled as if an overridden house repaid all of its debt in one run, though walls take hours. A heavy house was taken to use the whole of every turn, though its air is soon satisfied. In a gap's middle, the baseline fell back from the mirror's to the normal draw. And a silent house's mirror felt only sudden changes of weather.
- **Fix:** A gap follows air and walls apart, from the air's last reading, and its baseline runs from the mirror's at one end to the mirror's at the other.
  The fourth cause remains. Giving silent mirrors the mean drift of those that are heard gained 0.01 here, but put `real-homes-cold` 0.02 higher, and was not kept.
  On real servers, the cut was reported as 0.65 kW a home for 0.59, and the worst quarter hour was 0.14 out. In four virtual runs the cut was 0.05 to 0.09 high, and the worst quarter hour 0.12 to 0.21 out.
  Split by device, the fill books 0.04 too little in the cut and as much too much after it, and the baseline is 0.03 high. A later run on real servers had 0.63 for 0.57, and 0.13. In that one the overridden homes' catching up made a quarter hour's true reduction negative, which the script also counts as a fault.
- **Test:** `TestAMirrorsSunshineLastsThroughAGap` in internal/decide/settle, and `TestOverridesMadeOfflineAreStillMisreported` in internal/verify/sim/virtual, which is expected to fail
