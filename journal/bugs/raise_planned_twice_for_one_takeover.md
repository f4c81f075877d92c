# A raise was planned twice because one shard changed owner

- **Status:** fixed
- **Found by:** a run of 806cb21f with six million devices on separate machines
- **How it showed:** A raise was committed 47 s after it was asked for. Each of 127 shards had planned it twice, from 0 s and from 28 s.
- **Cause:** This was read from the traces and the code. One shard was being taken over until 9 s, and a request is repeated for only 3 s. The server waited 27 s for the others, and then refused the whole request for want of that one. The client's retry began again. Previews, and dry runs of an extension, had the same fault.
- **Fix:** An answer that needs every shard asks an unavailable one again, for as long as any other is still at work on its first request.
- **Cost:** If a shard stays away, the refusal may come 3 s later. The fix has not run at that size.
- **Test:** `TestAShardThatIsTakenOverWhileOthersPlanIsAskedAgain` in internal/operate/backend/gather_test.go
