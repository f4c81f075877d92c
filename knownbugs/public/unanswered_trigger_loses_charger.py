#!/usr/bin/env python3
"""A charger has Smart Charging, does not list RemoteTrigger, and never answers a TriggerMessage. It sends its status and samples unasked.
Expected: it is reported for, and held. With --control it answers NotImplemented."""

from _charger import *


class Deaf(Charger):
    settings = dict(Charger.settings, SupportedFeatureProfiles="Core,SmartCharging")

    def answer(c, action, p):
        return Charger.answer(c, action, p) if action != "TriggerMessage" else dict(status="NotImplemented") if CONTROL else None


h, c = garage(Deaf)
need(20, lambda: c.connections, "the charger has connected")
if within(90, lambda: h.report["at"]):
    h.cut()
    within(40, lambda: not c.watts())
verdict(c.watts() > 0, f"the car draws {c.watts():.0f} W after {c.calls.count('TriggerMessage')} triggers; {h.status()}")
