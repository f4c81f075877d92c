"""The messaging system takes `event.booked` for 20 homes, and the server that posted it dies before it has the answer.
The operator cancels the event on another server while the cluster changes its leader.
Expected: every home that was told of the event is told that it is cancelled, or that it is free.
With --control the same server dies three seconds after the post."""

from _orders import *

c = Cluster(speed=10)
f = Homes(c, feeders=1, per_feeder=2, homes=10)
m = Messaging(c)
c.wait(1)
for attempt in range(1, 5):  # the new leader's own post can come before the cancel
    leader = eventually(lambda: c.layout()[0], 20)
    rest = [n for n in c.names if n != leader]
    called, dead = threading.Event(), threading.Event()

    def crash():
        called.wait(5)
        c.kill(leader)
        dead.set()

    def on_post(post):
        if post["type"] != "event.booked":
            return
        m.on_post = lambda post: None
        threading.Timer(3, crash).start() if CONTROL else crash()

    m.on_post = on_post
    e = call(c, c.soon(180), 120, 0.5)
    called.set()
    if not dead.wait(40):
        raise RuntimeError("nothing was posted")
    assert change(c, e, on=rest, cancel=True)["cancelled"]
    c.start(leader)
    c.ready()
    untold = lambda: [h for h, p in m.last(e).items() if p["type"] != "event.free" and not p.get("cancelled")]
    eventually(lambda: not untold(), 36)  # six minutes
    say(f"event {e['id']}:", [(p["type"], len(p["homes"])) for p in m.posts if p["event"] == e["id"]])
    if untold():
        break
verdict(untold(), f"attempt {attempt}: {len(m.last(e))} homes were told of the event, and {len(untold())} of them never that it was cancelled")
