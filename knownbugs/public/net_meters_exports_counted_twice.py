#!/usr/bin/env python3
"""An export of billing meters has the columns Net kWh and kWh Received. Both are usual headers, so nothing is mapped.
Expected: the same load as from delivered and received, or a refusal. With --control the file has only Net kWh."""

from _meters import *

compare("Net kWh" if CONTROL else "Net kWh,kWh Received", ((*row, got - gave, gave)[: 4 if CONTROL else 5] for *row, got, gave in readings("t1")))
