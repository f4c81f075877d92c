# An amendment dropped a transformer that had changed feeder

- **Status:** fixed
- **Found by:** the review of 1dd69348
- **How it showed:** A call on a feeder had 20 homes. One of its two transformers was switched to another feeder, and an amendment of the length then had 10. If the feeder's name had gone, the amendment was refused. Confirming after a restore did the same.
- **Cause:** Both resolved the call's names afresh.
- **Fix:** An event notes the transformers that leave its feeders. When it is called again, its scope names them, and omits names that have gone.
- **Test:** `TestAnEventThatIsCalledAgainKeepsTransformersThatChangedFeeder`
