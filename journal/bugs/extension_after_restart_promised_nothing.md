# An extension made while devices were out of touch listed 0 kW for good, and was cut in full
- **Status:** fixed
- **Found by:** an outside check of a9992758
- **How it showed:** All servers restarted in a cut, and the event was extended before links were back. It listed 0 kW for the added minutes, in which homes were cut by 38.5 kW. No restart is needed: any wide silence does it.
- **Cause:** A section answered once, as soon as it could book, and nothing is promised on a silent device. Later plans aimed at the ask all the same.
- **Fix:** An answer given while over a fifth of a section's homes are away stays open. Each time a further twentieth is back, the section makes a new offer for those minutes and keeps the higher figure. That costs up to 20 more offers a section. Waiting for the devices would have stopped replanning in mid-cut, and refusing the extension would have turned away work that can be served. A call that is scaled down for silent devices says so, and is not answered again.
- **Test:** `TestAnExtensionIsPromisedItsWattsOnceSilentDevicesReturn` in internal/decide/owner
