"""A home's account is ended with `none`. An event is cut while it has no account. Afterwards it gets a new number, with `account_from` after the cut.
No server or link fails. Once the event is final, a statement is issued.
Expected: a new number "applies from that date", so the new account is paid nothing for the event, and the home has a row to itself.
With --control the account is not ended first. The old account is then paid, and the new one nothing."""

from _orders import *

c = Cluster(servers=1, shards=1, speed=330)
f = Homes(c, feeders=1, per_feeder=1, homes=12)
homes = list(f.home)


def accounts(columns, row):
    code, answer = c.upload("fleet?confirm=true", homes=f"home_id,{columns}\n" + "\n".join(f"{h},{row(h)}" for h in homes))
    assert code == 200, answer


sure(c, "PUT", "/v1/programmes/winter", {"from": iso(START - 3600), "until": iso(START + 30 * 86400), "currency": "USD", "rate_per_kwh": "0.55"})
accounts("account_number", lambda h: "old-" + h)
c.wait(10)
if not CONTROL:
    accounts("account_number", lambda h: "none")
c.wait(10)
e = call(c, c.soon(40), 60, 1)
end = uniso(e["end"])
c.until(end + 3600)
accounts("account_number,account_from", lambda h: f"new-{h},{iso(end + 1800)}")
c.until(end + 12 * 3600)
if not eventually(lambda: not sure(c, "GET", "/v1/programmes/winter/report")["pending"], 40):
    raise RuntimeError("the event is not final")
issued = sure(c, "POST", f"/v1/statements?request_id={rid()}", dict(programme="winter", until=iso(end + 7200)))
if not float(issued["amount"]):
    raise RuntimeError("the event earned nothing")
new = [float(x["amount"]) for x in sure(c, "GET", f"/v1/statements/{issued['id']}/accounts") if x["account"].startswith("new-") and float(x["amount"])]
verdict(
    new, f"the cut ended at {hm(end)} and earned {issued['amount']} USD; {len(new)} accounts that began at {hm(end + 1800)} were paid {sum(new):.2f} USD of it"
)
