# Empty variables ended all of a home's opt-outs

- **Status:** fixed
- **Found by:** the review of 83ba994
- **How it showed:** `home opt-out h1 --from '' --until ''` exited 0.
- **Cause:** An empty text counted as absent, and absent means all.
- **Fix:** Every command that calls the cluster refuses an empty argument or flag, but for a name, a reason and the webhook.
- **Test:** `TestAnEmptyVariableWidensNoCommand` in internal/operate/cli/repeat_test.go
