"""Adds pickup schedules, power cuts and protection orders to the heat pumps, water heaters, cars and batteries of bugs/peaks/_peaks.py."""

from typing import Any, Callable, Iterable
from _peaks import *
import _peaks

PICKS_UP = 8


def protect(c: Cluster, **order: Any) -> dict[str, Any]:
    return insist(c, "POST", "/v1/protections", dict(request_id=rid(), **order))


def unprotect(c: Cluster, order: dict[str, Any]) -> None:
    insist(c, "POST", f"/v1/protections/{order['id']}/end")


def pickup_of(d: Device) -> dict[str, int] | None:
    p = fields(d.raw) if d.raw else {}
    if 17 not in p:
        return None
    k = fields(p[17])
    return {name: k.get(n + 1, 0) for n, name in enumerate("wait on period until standby over cut".split())}


plain_step = Device.step


def step(d: Device, t: int, outdoor: float) -> None:
    m = t // 60
    if d.pickup:
        k = pickup_of(d)
        if not k or m < d.until or k["over"] and d.pickup["lost"] <= k["cut"] and m >= k["over"] or m - d.pickup["began"] >= d.pickup["until"]:
            d.pickup = None
    if d.lost:
        d.w = d.twin_w = 0
        cap = FREE
        if d.kind == "heat":
            d.level -= d.loss * (d.level - outdoor) * DT / d.mass
            d.twin -= d.loss * (d.twin - outdoor) * DT / d.mass
        if d.kind == "tank":
            d.level -= 150 * DT
            d.twin -= 150 * DT
    elif d.pickup:
        k, since, was = d.pickup, m - d.pickup["began"], d.floor
        cap = d.rated if since >= k["wait"] and k["period"] and (since - k["wait"]) % k["period"] < k["on"] else 0
        if d.kind == "car":
            cap = min(cap, 1400)
        d.mode = 4
        d.run(t, m, cap, outdoor)
        d.wh += max(d.w, 0) * DT
        d.out += max(-d.w, 0) * DT
        if d.floor:
            d.mode = 2
            d.floor_min.add(m)
        if d.floor and not was:
            d.note(2, t)
    else:
        return plain_step(d, t, outdoor)
    d.caps[m], d.ws[m], d.twin_ws[m], d.levels[m], d.twin_levels[m] = cap, d.w, d.twin_w, d.level, d.twin


Device.step, Device.lost, Device.pickup = step, 0, None
for kind in (Heat, Tank, Car, Battery):
    kind.able |= PICKS_UP


class Town(Grid):
    """Power is cut and restored for all streets at once."""

    dark = False

    def __init__(f, c: Cluster, streets: list[tuple[str, float, int]], other: Callable[[float], float] = flat(0.8), **more: Any) -> None:
        Grid.__init__(f, c, streets, other=lambda t: 0 if f.dark else other(t), **more)

    def cut_power(f) -> int:
        def job(t: int) -> None:
            f.dark = True
            for d in f.devs:
                d.lost, d.pickup, d.offline = t, None, True

        return f.do(job)

    def restore_power(f, links: bool = True) -> int:
        def job(t: int) -> None:
            f.dark = False
            for d in f.devs:
                lost, d.lost, d.offline, d.settles, k = d.lost, 0, not links, t + 300, pickup_of(d)
                d.note(6, lost, t // 60 + 1)
                if k and lost // 60 < k["standby"] and t // 60 >= d.until:
                    d.pickup = dict(k, lost=lost // 60, began=t // 60)
                    d.note(3, t)

        return f.do(job)
