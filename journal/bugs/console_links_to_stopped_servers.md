# The console linked to stopped servers
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** With two servers stopped, the banner offered both.
- **Cause:** It listed every member, from a list up to a minute old.
- **Fix:** It lists those that are up, and asks again when their number changes or a status fails. A server that stops together with the console’s own cannot be known of.
- **Test:** `TestAPreviewShowsWhatCanBeHad` and `TestScreensShowTrueFigures` in internal/operate/console/figures_test.go
