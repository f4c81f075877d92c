# One client's program made every list unreadable
- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** A Latin-1 letter in a description was handed to all.
- **Cause:** Parts that the dispatcher does not use were stored unchecked.
- **Fix:** A body must be UTF-8, and those parts must have the standard's types. Bad bytes that are stored already are replaced on reading.
- **Test:** `TestWhatIsNotUnderstoodChangesNothing` in internal/operate/openadr/events_test.go; `TestBadBytesThatAnEarlierReleaseStoredSpoilNoList` there too
