# Writing back the shown period tripled a cut
- **Status:** fixed
- **Found by:** an outside check of 83ba994
- **How it showed:** Three intervals were shown as one of 90 minutes, and a `PUT` with that period gave 270.
- **Cause:** Absent parts came from the body as sent, which had another shape than the view.
- **Fix:** They come from the shape that the given parts match. A new duration that could be of either gets 400.
- **Test:** `TestAPartOfAnEventIsReadInTheShapeThatItCameFrom` in internal/operate/openadr/events_test.go
