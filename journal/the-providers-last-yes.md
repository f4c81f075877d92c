# How long access outlives the provider's last yes

## The problem

The cluster asks the sign-on provider about each session every minute. It knew one no, `invalid_grant`, and took every other failure for an outage, which ends no session.
So a provider that refuses with `invalid_request` left a removed admin 12 hours. A no that followed a lost answer left an hour, or up to a week with `--session-hours`.

## Options

These were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Add `invalid_request` to the codes that end a session | The next provider has another code. The same code also meets a secret that is sent in the wrong place, so a slip would sign everyone out at once |
| An hour after the last yes, whatever the cause | It is the simplest rule. But an outage of the provider would then lock the control room out in the storm that caused it, and nobody can be removed at a provider that is down |
| Shorten a session for good at any odd answer | One HTTP 500 would have everyone sign in again within the hour |
| **List what counts as down, shorten for everything else, and let a yes undo it** | Chosen |

The list is turned round: an answer that nobody foresaw now shortens access, where it used to keep it.
A refusal leaves five minutes, since the provider is up and a sound person can sign in again. A failure that may be the provider's own or the cluster's leaves an hour, since signing in may fail too.

## What is left

A provider that the cluster cannot reach, but its administrators can, looks like one that is down. Nobody can sign in then, so it does not go unseen, and `rebound operator remove` still ends a session.
Giving time back needs a stored field, so until an upgrade to level 7 is finished, a session that was shortened stays so.
