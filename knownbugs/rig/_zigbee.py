"""A real Mosquitto, and Zigbee2MQTT with one device. As the real one does, it repeats all that it has cached in every message."""

from _public import *


def feature(name, access, **more):
    return dict(type="numeric", name=name, property=name, access=access, **more)


def climate(*more):
    return dict(
        type="climate",
        features=[
            feature("occupied_heating_setpoint", 7, unit="°C", value_min=5, value_max=30, value_step=0.5),
            feature("local_temperature", 5, unit="°C"),
            feature("system_mode", 7),
            *more,
        ],
    )


class Bridge:
    def __init__(b, h, exposes, vendor="Test", **true):
        b.name, b.exposes, b.vendor, b.true, b.cache, b.port, b.orders, b.lock = "Room", exposes, vendor, true, dict(true), spare_port(), [], threading.Lock()
        config = h.file("mosquitto.conf", f"listener {b.port} 127.0.0.1\nallow_anonymous true\n")
        h.children.append(subprocess.Popen([shutil.which("mosquitto") or "/usr/sbin/mosquitto", "-c", config], stderr=subprocess.DEVNULL))
        time.sleep(1)
        b.sock = socket.create_connection(("127.0.0.1", b.port))
        b.sock.sendall(pkt(0x10, ms("MQTT") + bytes([4, 2, 0, 0]) + ms("bridge")) + pkt(0x82, b"\0\1" + ms("zigbee2mqtt/#") + b"\0"))
        b.publish("bridge/state", dict(state="online"), True)
        b.list()
        spawn(b.serve)
        h.init("--zigbee2mqtt", f"mqtt://127.0.0.1:{b.port}")

    def list(b):
        b.publish(
            "bridge/devices", [dict(ieee_address="0x01", friendly_name=b.name, definition=dict(vendor=b.vendor, model="Thermostat", exposes=b.exposes))], True
        )

    def publish(b, topic, body, retain=False):
        with b.lock:
            b.sock.sendall(pkt(0x30 | retain, ms("zigbee2mqtt/" + topic) + json.dumps(body).encode()))

    def hear(b, *names):
        """The device has told these values."""
        b.cache = {**b.cache, **{name: b.true[name] for name in names if name in b.true}}
        b.publish(b.name, b.cache)

    def order(b, values):
        b.orders.append(values)
        b.true.update(values)

    def serve(b):
        try:
            while True:
                kind, size = exactly(b.sock, 1)[0] >> 4, exactly(b.sock, 1)
                while size[-1] > 127:
                    size += exactly(b.sock, 1)
                body = exactly(b.sock, rv(size, 0)[0])
                if kind != 3:
                    continue
                n = 2 + struct.unpack(">H", body[:2])[0]
                device, _, verb = body[2:n].decode().rpartition("/")
                if device != "zigbee2mqtt/" + b.name or verb not in ("set", "get"):
                    continue
                if verb == "set":
                    b.order(json.loads(body[n:]))
                b.hear(*json.loads(body[n:]))
        except OSError:
            pass
