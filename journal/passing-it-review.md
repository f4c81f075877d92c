# Passing an IT review

A buyer listed what would fail theirs: no single sign-on, no certificate of their own, keys that could not be replaced and lay bare in every backup, and a meter feed whose token could cancel events.

## Single sign-on

| Option | Verdict |
|---|---|
| Take the provider's tokens on each request | Every request would depend on the provider's keys, and on a wall clock. Ending access, and the check of authority as a command is applied, would need a second form. |
| **Exchange the code for a token of ours** | A session is a token like any other, so all that holds. It costs one entry in the log. |

The browser keeps the state and the verifier, so a server keeps nothing, and a load balancer needs no stickiness. The nonce is the verifier's challenge, which binds the ID token to the browser even where a provider ignores PKCE.

npm's oidc-provider puts groups in the user info and not in the ID token, as the specification allows. Both are read. No other provider has been tried.

## Roles

Ranks could not express a call centre, which must change homes and not see the fleet. A narrow role is a list of operations, so a new route is closed to it. A plain backup holds the keys to everything, so the role `backup` gets only encrypted ones.

## The utility's certificate

Serving it to everyone would break each profile and scraper that pins the cluster's authority. It is chosen by the name that the caller asks for, and never for the node's own hosts. Its files have fixed names, since an earlier release refuses a `config.json` with an unknown key.

## Backups

A server that could decrypt its backups would make the encryption pointless, and one that cannot could not verify them. Verifying before encrypting checks other bytes than those on the disk. So each file is also encrypted to a key that is made for it, used to read it back, and forgotten.

The directory is fixed, and not a setting, so that no token can have a server write or delete elsewhere.

## Rotation

The usual way is to have the old authority sign the new, so that nobody notices. Ours has a path length of zero, and devices pin it, so that chain would be refused. Hence three steps: trust both, switch, drop the old.

A node survives being one step behind, and not two. So each step waits until every node says which authorities it trusts, and which signed its certificate. Gateways take both over the relay, as they already took renewals.

Nothing shows what a device trusts until it fails to connect, so the switch can be taken back. Passwords do show: servers record each device's first login under the new secret, and the finish waits for them all.

## Alerts

`promtool check rules` 2.42 accepts `deploy/alerts.yml`, and the dashboard's queries written as rules. No alert has been seen to fire, and the dashboard has not been opened in Grafana.
