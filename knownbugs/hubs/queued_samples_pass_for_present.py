"""A car charges at 7.2 kW. Its charger is slowly sending the samples that it queued an hour ago, when the car was paused. Each has its true time.
Expected: the hub does not report those 0 W as the present draw. With --control the queue is empty."""

from _hubs import *


class Behind(Charger):
    queued = False

    def tell_meter(c, context):
        if not c.queued:
            return super().tell_meter(context)
        c.tell(
            "MeterValues",
            connectorId=1,
            transactionId=c.transaction,
            meterValue=[dict(timestamp=iso(time.time() - 3600), sampledValue=[dict(value="0", measurand="Power.Active.Import", unit="W")])],
        )


h, c = garage(Behind)
h.run()
h.reporting()
need(30, lambda: h.report["power"] == 7200, "the car charges")
c.queued = not CONTROL
time.sleep(15)
power = h.next_report()["power"]
verdict(power < 7000, f"the car draws {c.watts():.0f} W, and the hub reports {power}")
