# OpenADR's writes

An OpenADR request changes an event and stores what the client sent. As separate commands these could be parted by a lost connection, and a check of names or priorities could be overtaken before its write.

| Option | Verdict |
|---|---|
| Claims: store an intention, check, write, drop it | What there was, for priorities alone. A create took four commands, and a server that died left a claim in the way for a minute |
| Teach the control group about programs and priorities | Every later fix to the standard's rules would change how the log is applied |
| A command that wraps a call or a change | Each place that looks at a command's kind would have to unwrap it |
| One version for all documents | Any write would send a cancel back to read again |
| **A document beside the change, with what it went by** | Chosen. Every write is one command |

A server reads documents and events at one index, judges the request by that, and names the documents that must be unchanged, and a prefix under which nothing may be new.
If that fails it reads again, under the request's first stamp. A cancel or a shortening depends on its own document alone.
Of n creates at once, one wins each round, so they can take n²/2 commands between them. A request gives up with 503 after 200 rounds.

A write that alters nothing is never late, so two copies of one `PUT` both get 200. It still raises the document's index, so that an older `PUT` cannot follow it.

The request id of a call used to name the last event of the same body, which made copies meet under one id. It repeated once retention had dropped that event.
It is random now, since a copy that loses the race reads again and finds the open event.
