"""The webhook's receiver is two machines behind a round-robin balancer. Both are down, and then one returns, so every other post is taken.
No alarm is refused for what it is, so all must arrive, in order. --control has both return."""

from _requests import *

c = Cluster(servers=1, speed=1)
posts, back = 0, []


def answer(alarms):
    global posts
    posts += 1
    if not back:
        return 502
    return 200 if CONTROL or (posts - back[0]) % 2 == 0 else 502


w = Receiver(answer)
overloaded(c, 12)
hook(c, w)
assert eventually(lambda: posts >= 7, 80)
time.sleep(0.5)
due = list(dict.fromkeys(a["id"] for a in w.offered))
back.append(posts)
eventually(lambda: w.ids() >= set(due), 50)
got = [a["id"] for _, a in w.taken if a["id"] in due]
missing = [i for i in due if i not in got]
say(f"{len(due)} alarms waited; not delivered 50 s after the receiver returned: {missing}; in order: {got == due}")
say([a["message"] for a in c.ok("GET", "/v1/alarms") if a["code"] == "webhook_failing"])
sys.exit(int(bool(missing)))
