# A node whose keys date from the middle of a rotation neither joins nor exits

- **Status:** open
- **Found by:** a test of [the fix for rolled-back servers](rotation_strands_rolled_back_server.md), on the real programs
- **How it showed:** A worker was removed between a rotation's `begin` and its `switch`, and a server was rolled back to a disk from that time. Each ran on for ever, and logged only `EOF`. Each should exit with status 3.
- **Cause:** Such a node already trusts the new authority, so it does not take itself for superseded. This was read, and not traced.
- **Tried:** Nothing yet.
- **Test:** None.
