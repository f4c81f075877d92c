#!/usr/bin/env python3
"""An admin types --retention-days 1 for 100. The daily backup is taken before the slip is put right, which is well within the day
that it has to wait. Over a day later that backup is restored. Expected: the old actions are still in the record 20 hours later,
since the restore has to drop the shortening or start its wait again. The control takes the backup after the correction."""

from _ops import *

HOUR = 1.3
c = Cluster(servers=1, shards=1, speed=3600 / HOUR)
enrol_few(c)
c.go()
meters = [f"m{i}" for i in range(8)]
assert c.upload("fleet", transformers="transformer_id,feeder,kva\n" + "".join(f"{t},f0,50\n" for t in meters))[0] == 200


def feed():  # meters bear out the time, which retention waits for
    while not c.stop:
        c.api(
            "POST",
            "/v1/feeds/meters",
            [dict(transformer=t, end=iso(int(c.now()) // 60 * 60), interval_s=60, load_kw=20 + random.random()) for t in meters],
            timeout=2,
        )
        time.sleep(0.05)


threading.Thread(target=feed, daemon=True).start()
c.ok("POST", "/v1/transformers/t0/derate", dict(request_id=rid(), limit_kw=40))


def kept():
    return any(r["action"]["verb"] == "derate" for r in actions(c))


must(c.cli("settings", "--retention-days", "1", "--yes"))
if not CONTROL:
    file = backup(c)
must(c.cli("settings", "--retention-days", "100", "--yes"))
if CONTROL:
    file = backup(c)
time.sleep(32 * HOUR)
say("32 hours after the slip was put right, the old action is in the record:", kept())
assert kept()
text = restore(c, file)
say("the restore speaks of retention:", "retention" in text.lower() or "record kept" in text.lower())
began = time.time()
gone = eventually(lambda: not kept(), 20 * HOUR)
say(f"{(time.time() - began) / HOUR:.0f} hours after the restored server is ready, it has been erased: {gone}; alarms", c.alarms())
sys.exit(bool(gone))
