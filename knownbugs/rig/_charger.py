"""An OCPP 1.6J charger with a car at it. It keeps to the standard; each script overrides what its charger does otherwise."""

import base64, queue
from _public import *

KEY = "a-password-for-the-charger"


class Charger:
    volts, phases, amps, car_watts = 240, 1, 30, 1e9
    settings = {
        "ChargingScheduleAllowedChargingRateUnit": "Current",
        "ChargingScheduleMaxPeriods": "48",
        "NumberOfConnectors": "1",
        "SupportedFeatureProfiles": "Core,SmartCharging,RemoteTrigger",
        "ChargeProfileMaxStackLevel": "8",
    }

    def __init__(c, port):
        c.port, c.sock, c.profiles, c.out, c.lock, c.answered = port, None, {}, queue.Queue(), threading.Lock(), threading.Event()
        c.wh, c.began, c.session, c.idle, c.told, c.transaction, c.booted, c.connections, c.calls = 4e6, 4e6, False, "Preparing", None, 0, False, 0, []
        for job in (c.connect, c.speak, c.live):
            spawn(job)

    def offered(c):
        """The watts that its profiles allow now."""
        rated = c.volts * c.phases * c.amps
        best = {}
        for p in sorted(c.profiles.values(), key=lambda p: (p["chargingProfilePurpose"] == "TxProfile", p["stackLevel"])):
            s = p["chargingSchedule"]
            age = time.time() - (uniso(s["startSchedule"]) if "startSchedule" in s else p["came"])
            limits = [x["limit"] for x in s["chargingSchedulePeriod"] if x["startPeriod"] <= age < s.get("duration", 1e9)]
            if limits:
                best[p["chargingProfilePurpose"] == "ChargePointMaxProfile"] = limits[-1] * (c.volts * c.phases if s["chargingRateUnit"] == "A" else 1)
        watts = min([rated, *best.values()])
        return watts if watts >= 6 * c.volts * c.phases else 0

    def watts(c):
        return min(c.offered(), c.car_watts) if c.session else 0

    def status(c):
        return c.idle if not c.session else "Charging" if c.watts() else "SuspendedEVSE"

    def start(c):
        c.session, c.began = True, c.wh
        c.tell("StartTransaction", connectorId=1, idTag="home", meterStart=int(c.wh), timestamp=iso(time.time()))

    def stop(c):
        c.session, c.idle = False, "Finishing"
        c.tell("StopTransaction", transactionId=c.transaction, meterStop=int(c.wh), timestamp=iso(time.time()), reason="Other")

    def plugged(c):
        c.start()

    def tick(c):
        pass

    def pinged(c, data):
        c.frame(10, data)

    def samples(c, context):
        return [
            dict(value=str(int(c.wh)), measurand="Energy.Active.Import.Register", unit="Wh", context=context),
            dict(value=str(int(c.watts())), measurand="Power.Active.Import", unit="W", context=context),
        ]

    def tell(c, action, **payload):
        c.out.put((action, payload))

    def tell_status(c):
        c.told = c.status()
        c.tell("StatusNotification", connectorId=1, errorCode="OtherError" if c.told == "Faulted" else "NoError", status=c.told)

    def tell_meter(c, context):
        c.tell(
            "MeterValues",
            connectorId=1,
            meterValue=[dict(timestamp=iso(time.time()), sampledValue=c.samples(context))],
            **(dict(transactionId=c.transaction) if c.session else {}),
        )

    def triggered(c, what):
        {"StatusNotification": c.tell_status, "MeterValues": lambda: c.tell_meter("Trigger"), "Heartbeat": lambda: c.tell("Heartbeat")}.get(
            what, lambda: None
        )()

    def answer(c, action, p):
        """Returns the result of the hub's call, or None to leave it unanswered."""
        if action == "GetConfiguration":
            keys = p.get("key") or c.settings
            return dict(
                configurationKey=[dict(key=k, readonly=True, value=c.settings[k]) for k in keys if k in c.settings],
                unknownKey=[k for k in keys if k not in c.settings],
            )
        if action == "SetChargingProfile":
            c.profiles = {**c.profiles, p["csChargingProfiles"]["chargingProfileId"]: dict(p["csChargingProfiles"], came=time.time())}
        elif action == "ClearChargingProfile":
            before, c.profiles = c.profiles, {k: v for k, v in c.profiles.items() if k != p.get("id", k)}
            if before == c.profiles:
                return dict(status="Unknown")
        elif action == "RemoteStartTransaction" and c.session:
            return dict(status="Rejected")
        return dict(status="Accepted")

    def frame(c, kind, data):
        size = bytes([128 | len(data)]) if len(data) < 126 else b"\xfe" + struct.pack(">H", len(data))
        with c.lock:
            c.sock.sendall(bytes([128 | kind]) + size + bytes(4) + data)

    def connect(c):
        while True:
            try:
                with socket.create_connection(("127.0.0.1", c.port)) as s:
                    s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    head = b""
                    s.sendall(
                        (
                            f"GET /ocpp/BOX HTTP/1.1\r\nHost: hub\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\nSec-WebSocket-Protocol: ocpp1.6\r\n"
                            f"Sec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\nAuthorization: Basic {base64.b64encode(f'BOX:{KEY}'.encode()).decode()}\r\n\r\n"
                        ).encode()
                    )
                    while not head.endswith(b"\r\n\r\n"):
                        head += exactly(s, 1)
                    if b" 101 " not in head:
                        raise OSError(head)
                    c.sock = s
                    c.connections += 1
                    if not c.booted:
                        c.tell("BootNotification", chargePointVendor="Test", chargePointModel="Box")
                        c.plugged()
                        c.booted = True
                    while True:
                        c.hear(s)
            except OSError:
                c.sock = None
                time.sleep(1)

    def hear(c, s):
        kind, n = exactly(s, 2)
        data = exactly(s, n if n < 126 else int.from_bytes(exactly(s, 2 if n == 126 else 8), "big"))
        if kind & 15 == 8:
            raise OSError("closed")
        if kind & 15 == 9:
            c.pinged(data)
        if kind & 15 != 1:
            return
        m = json.loads(data)
        if m[0] != 2:
            if m[0] == 3:
                c.transaction = m[2].get("transactionId", c.transaction)
            return c.answered.set()
        c.calls.append(m[2])
        result = c.answer(m[2], m[3])
        if result is None:
            return
        c.frame(1, json.dumps([3, m[1], result]).encode())
        if result.get("status") != "Accepted":
            return
        if m[2] == "TriggerMessage":
            c.triggered(m[3]["requestedMessage"])
        if m[2] == "RemoteStartTransaction":
            c.start()
        if m[2] == "RemoteStopTransaction":
            c.stop()

    def speak(c):
        while True:
            action, payload = c.out.get()
            c.answered.clear()
            try:
                c.frame(1, json.dumps([2, rid(), action, payload]).encode())
                c.answered.wait(3)
            except (OSError, AttributeError):
                pass

    def live(c):
        last = sampled = time.time()
        while True:
            time.sleep(0.1)
            now = time.time()
            c.wh += c.watts() * (now - last) / 3600
            last = now
            if not c.booted:
                continue
            c.tick()
            if c.sock and c.status() != c.told:
                c.tell_status()
            if c.sock and c.session and now - sampled >= 10:
                sampled = now
                c.tell_meter("Sample.Periodic")


def garage(model=Charger, due_in_hours=None):
    """Returns a home whose running hub has such a charger."""
    h = Home(model.volts * model.phases * model.amps / 1000)
    port = spare_port()
    h.init("--ocpp", f"127.0.0.1:{port}")
    h.pair("BOX", "--charger", "--volts", model.volts, "--phases", model.phases, "--charger-password-file", h.file("key", KEY))
    if due_in_hours:
        h.must("ready-by", "d0", hm(time.time() + due_in_hours * 3600))
    h.run()
    return h, model(port)
