#!/usr/bin/env python3
"""access.md has each operator run `cluster keys` before the switch. The profile that fetches backups does so.
Expected: it still fetches backups afterwards. With --control that profile is an admin's."""

from _upkeep import *

c = Cluster(servers=1, shards=1, speed=1)
c.go()
enrol_few(c)
schedule(c)
must(c.cli("operator", "add", "vault", "--role", "admin" if CONTROL else "backup", "--out", c.tmp + "/vault.json"))


def vault(*words: str) -> tuple[int, str]:
    return tool(c, *words, "--profile", c.tmp + "/vault.json")


must(vault("cluster", "backup", c.tmp + "/one"))
rotate(c, "authority", "begin")
say(vault("cluster", "keys"))
rotate(c, "authority", "switch")
need(followed(c), "the server follows")
status, text = vault("cluster", "backup", c.tmp + "/two")
verdict(status != 0, "after the switch: " + text)
