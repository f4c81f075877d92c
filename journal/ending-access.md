# When a removal is final

**Problem.** A token was checked once, as a request's headers arrived, against the server's own replica. Two faults showed what that allows. A removed admin sent the rest of a slow
request and got a new admin's token. A server with 2 s fsyncs gave up on its barrier after a second, trusted its old state, and let removed operators derate transformers.

**Options.**

| Option | Why not, or what it gains by itself |
|---|---|
| Refuse everything unless the barrier succeeds | Closes the lagging server, not the slow request. It also ends `cluster show`, metrics and `force-gate` without a majority, which is when they are needed |
| Cancel a request's context when its token ends | An admin who replaces their own token would lose the answer that holds the new one. A command already sent to the leader would still apply |
| Carry the token's hash in the command, and check on apply | Chosen. The log orders the removal and the change, so no timing matters. It does nothing for reads, or for meter feeds and history, which are not commands |
| Check again after each read's barrier | Chosen. Every read of the fleet already takes that barrier, so it adds no round trip. Feeds and imports read before they act |
| Confirm a removal only once the servers within reach have applied it | Chosen. It covers what is answered from local state, each write of a stream, and nodes' certificates. It gives up after 6 s, so a hung disk cannot block a removal |

The first two were rejected by argument, not built. A cut-off server still shows its own health to a removed token. It cannot know, and the alternative is a cluster that nobody can inspect during an outage.

A change of role always comes with a new token, so the check on apply needs no roles: a hash that is still there has the role that it was admitted with.
A repeat by request id is answered before that check. It changes nothing, and an admin replacing their own token through a change of leader needs it.

**Names.** Refusing all but ASCII would be simplest, and would turn away Renée and 王伟. Names are compared by Unicode's confusable skeleton instead. Neither order of folding is enough:
lower case first leaves `Ian` apart from `lan`, and the skeleton first leaves `Ian` apart from `ian`. So `i` counts as `l`, which also makes `eli` and `ell` one name. The proposer
works the likeness out, because replicas of different releases may have different tables.

**The console's link** had the token in its fragment, and the page replaced the address at once. Chromium's history kept it all the same. A sealed ticket with an expiry would work on any server,
but stays good in the history until it expires. A ticket in one server's memory works once, and needs no majority.

**Terminals.** Tables were cleaned cell by cell, and CSV, errors and prompts were not. Now one writer wraps both outputs. It does not ask whether they are terminals, since `| less` and `cat` of a saved file reach one too.
Writing controls as JSON's own escapes means that `--json` loses nothing.
