# The printed flags did not rebuild the request

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** An opt-out and a new operator, repeated with the printed id, got 409.
- **Cause:** Times such as `+12h`, and the default `--from`, were worked out again.
- **Fix:** Every changing command goes through one function, which prints each time as it came out, and when the request was first sent.
- **Test:** `TestThePrintedFlagsRebuildTheRequest` in internal/operate/cli/repeat_test.go
