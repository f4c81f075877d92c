#!/usr/bin/env python3
"""Works out an event's total and its band again, from `rebound event evidence EVENT --out evidence.csv`.

With --meters it also gives a standard meter baseline. It needs only Python 3.9, and shares no code with rebound.
docs/evaluation.md describes the files and the methods.
"""
import argparse
import csv
import math
import sys
from collections import defaultdict
from datetime import date, datetime, timedelta, timezone
from typing import Optional
from zoneinfo import ZoneInfo

Row = dict[str, str]
QUARTER, HOUR = timedelta(minutes=15), timedelta(hours=1)
RIDGE = 2  # homes' worth of doubt that pulls each slope towards zero
FLOOR_KW = 0.005  # one standard deviation, for each home, of errors that are not the draw's
FEWEST_HOMES, FEWEST_UNITS = 100, 10
MOST_HELD = 0.05  # of the reduction that is not
PRECISE_KW = 0.07  # the band, for each home, up to which the report goes by its holdout alone


def read(path: str) -> list[Row]:
    with open(path, newline="", encoding="utf-8-sig") as file:
        return list(csv.DictReader(file))


def kwh_of(homes: list[Row], column: str) -> float:
    """Adds up a column that exports of earlier versions lack."""
    return sum(float(home.get(column) or 0) for home in homes)


def moment(text: str) -> datetime:
    at = datetime.fromisoformat(text.replace("Z", "+00:00"))
    if at.tzinfo is None:
        sys.exit(f"the time {text} has no offset, such as Z or -05:00")
    return at.astimezone(timezone.utc)


def share(first: datetime, last: datetime, start: datetime, end: datetime) -> float:
    """Returns the part of the interval from first to last that lies between start and end."""
    return max((min(last, end) - max(first, start)) / (last - first), 0)


def solve(rows: list[list[float]]) -> list[float]:
    """Solves positive definite equations, each of which ends with its right-hand side."""
    for i, pivot in enumerate(rows):
        for other in rows:
            if other is not pivot:
                times = other[i] / pivot[i]
                other[:] = [a - times * b for a, b in zip(other, pivot)]
    return [row[-1] / row[i] for i, row in enumerate(rows)]


def by_holdout(homes: list[Row], start: datetime, end: datetime) -> Optional[tuple[float, float]]:
    """Returns the kWh by which these homes drew less than the holdout says they would have, and half its band."""
    hours = (end - start) / HOUR
    weights = [float(home["weight"]) for home in homes]
    left = [i for i, weight in enumerate(weights) if weight > 0]
    units = {homes[i]["unit"] for i in left}
    if len(left) < FEWEST_HOMES or len(units) < FEWEST_UNITS:
        return None
    stamps = [name.split()[1] for name in homes[0] if name.startswith("meter_kwh ")]
    in_cut = {stamp: part for stamp in stamps if (part := share(moment(stamp), moment(stamp) + QUARTER, start, end))}

    def drew_kw(home: Row) -> float:
        kwh = float(home["cut_kwh"]) - kwh_of([home], "appliances_kwh")
        if home["metered"] == "1":  # add the rest of the house
            kwh += sum(part * (float(home["meter_kwh " + s]) - float(home["devices_kwh " + s] or 0)) for s, part in in_cut.items())
        return kwh / hours

    names = ["mean_kw", "cycle_kw", "power_kw", "cold_c"]
    if any(home["metered"] == "1" for home in homes):
        names += ["metered", "meter_before_kw"]
    table = [[1.0, *(float(home[name]) for name in names), drew_kw(home)] for home in homes]
    size = len(names) + 1

    # Regress the holdout's draw on its covariates.
    normal = [[sum(weights[h] * (weights[h] - 1) * table[h][i] * table[h][j] for h in left) for j in range(size + 1)] for i in range(size)]
    for i in range(1, size):
        normal[i][i] += RIDGE * (normal[i][i] - normal[0][i] ** 2 / normal[0][0]) / len(left) + 1e-9 * normal[0][0]
    slopes = solve(normal)
    misses = [row[-1] - sum(slope * x for slope, x in zip(slopes, row)) for row in table]

    # With no event, all homes would have missed that line by as much as the holdout did.
    reduction_kw = sum(weights[h] * misses[h] for h in left) - sum(misses)
    by_unit: dict[str, float] = defaultdict(float)
    for h in left:
        by_unit[homes[h]["unit"]] += math.sqrt(weights[h] * (weights[h] - 1)) * misses[h]
    variance = sum(miss**2 for miss in by_unit.values())
    variance *= (len(left) + len(names)) / (len(left) - len(names)) * len(units) / (len(units) - 1)
    return hours * reduction_kw, hours * 2 * math.sqrt(variance + (FLOOR_KW * len(homes)) ** 2)


def total(homes: list[Row], start: datetime, end: datetime) -> None:
    def modelled(some: list[Row]) -> float:
        return sum(float(home["baseline_kwh"]) - float(home["cut_kwh"]) for home in some)

    others = sum(float(home["other_events_kwh"]) for home in homes)
    held, ruled = kwh_of(homes, "held_kwh"), kwh_of(homes, "ruled_kwh")
    own = modelled(homes) - others - held
    print(f"model: {own + ruled:.1f} kWh")
    if held:
        print(f"  {held:.1f} kWh were held, and are left out; a ruling has added {ruled:.1f}")
    drawn_from = [home for home in homes if home["weight"]]
    found = by_holdout(drawn_from, start, end)
    if found is None:
        print(f"holdout: it speaks for {len(drawn_from)} homes and too few of those were left out, so the total is the model's and cannot be checked")
        return
    if abs(held) > MOST_HELD * abs(own):
        print(f"holdout: over {MOST_HELD:.0%} of the reduction was held, so the total is the model's and cannot be checked")
        return
    # Tanks and cars are left to the model.
    compared = modelled(drawn_from) - kwh_of(drawn_from, "appliances_baseline_kwh") + kwh_of(drawn_from, "appliances_kwh")
    band = math.hypot(found[1], kwh_of(homes[:1], "model_error_kwh"))
    own_share = abs(own) / (abs(own) + abs(others)) if others else 1
    print(f"holdout: {own + ruled + own_share * (found[0] - compared):.1f} kWh +/- {band:.1f}")
    units = {home["unit"] for home in drawn_from if float(home["weight"]) > 0}
    if len(units) < FEWEST_HOMES or found[1] > PRECISE_KW * len(drawn_from) * ((end - start) / HOUR):
        print("  this is the report's holdout.alone_kwh; it is too coarse to be its cut_kwh, which is a blend with the model and cannot be checked")
    if len(drawn_from) < len(homes):
        print(f"  {len(homes) - len(drawn_from)} homes are by the model")


def ten_in_ten(homes: list[Row], start: datetime, end: datetime, meters: list[Row], zone: ZoneInfo, skipped: list[date]) -> None:
    """Prints the reduction against the mean of ten like days, scaled by up to a fifth to three hours of the event's own day."""
    # Those hours end before the cut's last hour of notice, and before any preheating, which would raise the baseline.
    called = min((moment(name.split()[1]) for home in homes for name, kwh in home.items() if kwh and name.startswith("devices_kwh ")), default=start)
    quiet = min(called, start - HOUR)
    day = start.astimezone(zone).date()
    earlier = (day - timedelta(days=n) for n in range(1, 46))
    days = [day, *[d for d in earlier if (d.weekday() < 5) == (day.weekday() < 5) and d not in skipped][:10]]

    def on(other: date, at: datetime) -> datetime:
        return (at.astimezone(zone) + (other - day)).astimezone(timezone.utc)  # at the same time by the clock

    spans = [(on(d, first), on(d, last)) for d in days for first, last in ((quiet - 3 * HOUR, quiet), (start, end))]
    sums: dict[str, dict[str, list[list[float]]]] = {home["home_id"]: {} for home in homes}  # by meter, kWh and hours read
    for reading in {(r["home_id"], r.get("meter_id"), r["interval_end"]): r for r in meters if r["home_id"] in sums and r["kwh"]}.values():
        last = moment(reading["interval_end"])
        first = last - timedelta(minutes=float(reading["interval_min"]))
        meter = sums[reading["home_id"]].setdefault(reading.get("meter_id") or "", [[0.0, 0.0] for _ in spans])
        for sum_, span in zip(meter, spans):
            part = share(first, last, *span)
            sum_[0] += part * float(reading["kwh"])
            sum_[1] += part * ((last - first) / HOUR)

    def covers(meter: list[list[float]]) -> bool:
        return all(hours > (last - first) / HOUR - 1e-6 for (_, hours), (first, last) in zip(meter, spans))

    # A gap in any of a home's meters would pass for a reduction. One that has none of these hours is another day's.
    in_use = [[meter for meter in home.values() if any(hours for _, hours in meter)] for home in sums.values()]
    whole = [home for home in in_use if home and all(map(covers, home))]
    if not whole:
        sys.exit(f"no home was read for all the hours that are needed on {', '.join(map(str, sorted(days)))}")
    kwh = [sum(meter[i][0] for home in whole for meter in home) for i in range(len(spans))]
    usual_before, usual_cut = sum(kwh[2::2]) / (len(days) - 1), sum(kwh[3::2]) / (len(days) - 1)
    adjustment = min(max(kwh[0] / usual_before, 0.8), 1.2)
    reduction = (adjustment * usual_cut - kwh[1]) * len(homes) / len(whole)
    print(f"ten in ten: {reduction:.1f} kWh, adjusted by {adjustment:.3f}, from {len(whole)} of {len(homes)} homes")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("evidence", help="the export, as CSV")
    parser.add_argument("--meters", help="billing data, with the columns home_id, interval_end, interval_min and kwh")
    parser.add_argument("--time-zone", type=ZoneInfo, default="UTC", help="whose days are matched, such as America/New_York")
    parser.add_argument("--skip", type=date.fromisoformat, nargs="*", default=[], metavar="DATE", help="holidays, and the days of other events")
    given = parser.parse_args()
    homes = read(given.evidence)
    if not homes:
        sys.exit(f"{given.evidence} has no homes")
    try:
        start, end = moment(homes[0]["start"]), moment(homes[0]["end"])
        print(f"event {homes[0]['event']}: {len(homes)} homes, {sum(home['group'] == 'holdout' for home in homes)} left out")
        if any(home["final"].lower() != "true" for home in homes):
            print("  these figures are provisional")
        if not all(home.get("held_kwh") for home in homes):
            print("  an older server gave some of them, so tanks, cars and held rows would put the totals out")
        total(homes, start, end)
        if given.meters:
            ten_in_ten(homes, start, end, read(given.meters), given.time_zone, given.skip)
    except KeyError as column:
        sys.exit(f"a file lacks the column {column}")


if __name__ == "__main__":
    main()
