#!/usr/bin/env python3
"""`set` fills the blanks of a column, and `NULL` is a blank. A medical list has NULL in its column medical, and is imported with set=homes.medical=yes.
Expected: the home is medical, or the file is refused. With --control the cell is empty."""

from _books import *

c = office()
code, body = c.upload("fleet?set=homes.medical=yes", homes="home_id,medical\nh1," + ("" if CONTROL else "NULL"))
say(code, body)
medical = c.listed("homes", "home_id")["h1"]["medical"]
verdict(code == 200 and not medical, f"the import gave {code}, and the home is medical: {medical}")
