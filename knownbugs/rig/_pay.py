"""Adds to _books.py a programme, accounts, statements and a receiver of residents' notices."""

import http.server, os, sys
from _books import *
from decimal import Decimal

HOUR, DAY = 3600, 86400
MIDNIGHT = START // DAY * DAY


class Town(Town):
    """Its devices report about twice a minute, however fast the clock runs."""

    def report(f, d, now):
        super().report(d, now)
        d.reported = now + 30 - max(10, 1.15 * f.c.speed)


def programme(c, days=60, name="winter", since=MIDNIGHT, rate="0.55", **limits):
    c.ok("PUT", "/v1/programmes/" + name, {"from": iso(since), "until": iso(since + days * DAY), "currency": "USD", "rate_per_kwh": rate, **limits})


def accounts(c, rows, header="home_id,account_number", query="?confirm=true"):
    """Imports a homes file, and returns the status and the answer."""
    return c.upload("fleet" + query, homes=header + "\n" + "".join(",".join(r) + "\n" for r in rows))


def closed(c, name="winter", limit=60):
    """Waits until the season's report has no event that is still provisional, and returns it."""
    end = time.time() + limit
    while (report := c.get(f"/v1/programmes/{name}/report")) and any(not e["final"] for e in report["events"]):
        need(time.time() < end, "every event becomes final")
        time.sleep(0.3)
    return report


def settle(c, f, end):
    """Lets a cut end, skips the night, and waits for the event's final rows."""
    c.until(end + 180)
    f.skip(end + 12 * HOUR + 600)
    return closed(c)


def by_account(lines):
    return {l["account"] or "(" + l["homes"][0] + ")": l for l in lines or []}


def draft(c, name="winter", query=""):
    return by_account(c.get(f"/v1/programmes/{name}/accounts" + query))


def issue(c, until, name="winter", **more):
    return c.ok("POST", "/v1/statements", dict(programme=name, until=iso(until), **more))


def issued(c, id):
    return by_account(c.get(f"/v1/statements/{id}/accounts"))


def amount(lines, account):
    return Decimal(lines[account]["amount"]) if account in lines else Decimal("0.00")


class Receiver:
    """A messaging system. `posts` has all that came, and `fresh` leaves out those whose webhook-id it had seen, as Standard Webhooks says to."""

    def __init__(r, c):
        r.posts, r.fresh, r.status, r.delay, seen = [], [], 200, 0, set()

        class Handler(http.server.BaseHTTPRequestHandler):
            def log_message(*_):
                pass

            def do_POST(h):
                post = dict(json.loads(h.rfile.read(int(h.headers["Content-Length"]))), id=h.headers["webhook-id"], at=c.now())
                status = r.status
                post["homes"] = {x["home"]: x.get("account") for x in post["data"]["homes"]}
                if status == 200:
                    r.posts.append(post)
                    if post["id"] not in seen:
                        seen.add(post["id"])
                        r.fresh.append(post)
                time.sleep(r.delay)
                try:
                    h.send_response(status)
                    h.send_header("Content-Length", "0")
                    h.end_headers()
                except OSError:
                    pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        code, text = c.cli("notices", "--url", f"http://127.0.0.1:{server.server_port}/", "--secret-file", c.tmp + "/secret")
        need(code == 0, "notices are set: " + text)

    def of(r, home, event=1, posts=None):
        return [p for p in (r.fresh if posts is None else posts) if home in p["homes"] and p["data"]["event"] == event]

    def wait(r, test, limit=20):
        end = time.time() + limit
        while not test() and time.time() < end:
            time.sleep(0.1)
        return test()


def backup(c):
    code, text = c.cli("cluster", "backup", c.tmp + "/backup")
    need(code == 0, text)


def restore(c):
    """Loses every disk, and restores the backup. The simulation's clock goes on from where it was."""
    clock = json.load(open(f"{c.dir}/a/config.json"))["cluster"]["clock"]
    for n in c.names:
        c.kill(n)
    shutil.rmtree(c.dir)
    subprocess.run([c.bin, "restore", c.tmp + "/backup", "--dir", c.dir, *c.spec], check=True, stdout=subprocess.DEVNULL)
    c.profile()
    for n in c.names:
        path = f"{c.dir}/{n}/config.json"
        config = json.load(open(path))
        config["cluster"]["clock"] = clock
        json.dump(config, open(path, "w"))
        c.start(n)
    c.ready()


def after_an_event(homes=10, per_feeder=1, **k):
    """A cluster on the morning after an event of two hours, whose start it also returns. `event check` then shows what house meters were read as."""
    c = Servers()
    f = Town(c, per_feeder=per_feeder, homes=homes, **k)
    c.until(START + 180)
    need(c.call(START + HOUR, 120, 0.8)["decision"] != "refused", "the call is admitted")
    c.wait(3)
    f.skip(MIDNIGHT + DAY + 8 * HOUR)
    c.wait(3)
    return c, f, START + HOUR


WEEK = range(MIDNIGHT - 7 * DAY, MIDNIGHT + DAY, HOUR)


def table(header, rows):
    return header + "\n" + "".join(",".join(map(str, r)) + "\n" for r in rows)


def metered(c):
    return [round(h["load_kw"], 1) for h in c.get("/v1/events/1/meter-check")["hours"]]


def judge_file(c, text, true_kw):
    """Imports house meters, and compares the hours of the event with the truth. A refusal passes."""
    code, answer = c.upload("house-meters?time_zone=UTC", house_meters=text)
    if code in (400, 422):
        verdict(False, f"the file is refused: {str(answer)[:300]}")
    need(code == 200, f"the import is answered: {answer}")
    got = metered(c)
    verdict(
        not got or any(abs(kw - true_kw) > 0.02 * true_kw for kw in got),
        f"the homes drew {true_kw:.1f} kW in each hour of the cut, and were read as {got}; the import answered {str(answer)[:200]}",
    )


def evening_at_limit(limited=True, **limits):
    """Three transformers on one feeder, some hours after the homes of t0 have served the only event that their day allows."""
    c = Servers(speed=100)
    f = Town(c, per_feeder=3)
    programme(c, **(limits or dict(max_events_per_day=1) if limited else {}))
    start, end = event(c, 10, 1, scope=["t0"])
    c.until(end + 180)
    f.skip(START + 6 * HOUR)
    c.wait(10)
    return c, f


def shed(c, minutes, t="t0"):
    return c.ok("POST", f"/v1/transformers/{t}/shed", dict(request_id=rid(), duration_min=minutes))


def rewire(f, home, to):
    """Moves a home, in the dispatcher's map and on the street."""
    f.c.move(home, to)
    d = f.home[home]
    f.by_t[d.t] = [x for x in f.by_t[d.t] if x is not d]
    f.by_t[to] = f.by_t[to] + [d]
    d.t = to
