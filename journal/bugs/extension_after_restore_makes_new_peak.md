# An extension after a restore restarts every waiting home at once

- **Status:** fixed
- **Found by:** the review of b74b1ce9
- **How it showed:** A cut went on through a restore, with one device in twenty silent, and was extended. The extension got 0 kW. In its minutes the feeder reached about 180% of its no-event peak, against 96% with no extension.
- **Cause:** A held home that has no part in a cut bid as one that must run, so that the cut could not keep it cold. That claim also outranked the feeder's ceiling. It is meant for a few homes. But no transformer that waits after a restore can take a longer cut, so nearly all made it together.
- **Fix:** Such a home comes before the cut's aim, and after the feeder's ceiling. `fitUnfit` drops the warmest homes' bids until the rest fit, in any cut and whatever made them unfit. A round for one transformer drops what the last whole round did. Homes near their floors still come first. The same night now peaks at 102%.
- **Cost:** None where those homes fit under the ceiling, since nothing changes there. Elsewhere they recover in turns, as after any cut.
- **Test:** `TestAnExtensionAfterARestoreMakesNoNewPeak` in internal/decide/owner. Without the fix, 200 homes draw 472 kW, against 304 with no extension.
