# After a restore, one simulated transformer was overbooked by 765 W for five minutes

- **Status:** open (no fix was tried)
- **Found by:** a sweep of over 1,500 seeds of `TestRestores`
- **How it showed:** `go test ./internal/verify/sim/cluster -run TestRestores -replay 1986` fails at 21c2a161 and 612c70c9, and passes at 6d291037.
- **Cause:** Not traced. Later changes probably only shifted the timing.
- **Fix:** None yet.
- **Test:** None, since no seed is known that shows it on the present code
