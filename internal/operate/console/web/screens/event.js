// A live event: what it delivers, the state of its homes, and the controls that change it.

import * as api from '../api.js';
import { legend, timeChart } from '../chart.js';
import { h } from '../dom.js';
import { clock, count, inOneUnit, length, minuteMs, moment, number, percent, perHome, power } from '../format.js';
import { now } from '../session.js';
import { ago, control, empty, heading, link, panel, table, tile } from '../widgets.js';
import { cancel, changeName, confirmEvent, move } from './changes.js';
import { meterCheckPanel } from './metercheck.js';
import { amend, unusualTerms } from './peaks.js';
import { retarget } from './retarget.js';
import { admittedBetween, askedFor, promises, promiseText, targetOf, unitOf } from './promises.js';
import { proofPanel } from './proof.js';
import { settlementPanel } from './settlement.js';
import { alarmPanel, cutTimes, eventBadges, eventName, incomplete, outstanding, scopeName, transformerTable } from './shared.js';

/** The minutes that a reduction's latest_kw is the mean of. */
const latestMin = 5;
/** Delivery under this share of what was admitted is flagged. */
const promisedShare = 0.9;

/** The reason of the ask that stands. An event with no cut has none standing, and its own tells of a restore or a successor. @param {API.Event} event */
const reasonOf = event => (Date.parse(event.end) > Date.parse(event.call.start) ? targetOf(event) ?? event : event).reason;

/** @param {URLSearchParams} _ @param {string} id */
export async function event(_, id) {
  if (!/^\d+$/.test(id)) return openNamed(id);
  const [status, reduction, worst, alarms] = await Promise.all([
    api.eventStatus(id), api.reduction(id), api.transformers({ event: id, limit: 8 }), api.alarmSummary()]);
  const { event } = status;
  const open = !event.cancelled && (event.phase === 'scheduled' || event.phase === 'cutting');
  return [
    heading([eventName(event), eventBadges(event)].flat(),
      `${cutTimes(event)} · ${event.shed ?? scopeName(event.call.scope)}, ${count(event.homes, 'home')} · called by ${event.called_by}`,
      h('a.button', { href: `#/record?event=${event.id}` }, 'Record'),
      event.unconfirmed && [
        control('button.confirm', 'Confirm event…', () => confirmEvent(event)),
        control('button.cancel.grave', 'Cancel event…', () => cancel(event))],
      open && [
        event.phase === 'scheduled' && !event.shed && control('button.amend', 'Amend…', () => amend(event)),
        event.phase === 'cutting' && !event.shed && control('button.retarget', 'Move target…', () => retarget(event)),
        control('button.shorten', 'Shorten…', () => move(event, -1)),
        control('button.extend', 'Extend…', () => move(event, 1)),
        control('button.cancel.grave', 'Cancel event…', () => cancel(event))]),
    h(event.decision === 'refused' || event.unconfirmed ? 'p.problem' : 'p.muted', {}, reasonOf(event)),
    Object.entries(unusualTerms(event.call)).map(([name, term]) => h('p.muted.term', {}, `${name}: ${term}.`)),
    event.shortfall && h('p.problem.shortfall', {}, `${event.shortfall.reason} First seen ${moment(event.shortfall.since)}.`),
    status.late_recovery && h('p.problem', {}, status.late_recovery),
    Boolean(event.continued_as) && h('p.successor', {}, 'It goes on as ', h('a', { href: `#/events/${event.continued_as}` }, `event ${event.continued_as}`), '.'),
    incomplete(status.missing_shards),
    outstanding(status.outstanding),
    h('div.tiles', {}, powerTiles(status, reduction)),
    h('div.tiles', {}, homeTiles(status)),
    sharing(event, reduction),
    h('p.muted.net', {}, isMeasured(event, reduction) && reduction.mean_kw < 0
      && 'Delivery counts every home in scope. Those that are catching up after another cut, or after turns, count against it. The settlement below has what this event’s own homes gave.'),
    charts(status, reduction),
    // What is wrong today would be taken for the doing of an event that is over.
    event.phase !== 'ended' && h('div.columns', {}, panel('Worst transformers now', link(`/transformers?event=${event.id}`, 'More'), transformerTable(worst)), alarmPanel(alarms)),
    h('div.columns', {}, feederPanel(event, reduction), historyPanel(status)),
    isMeasured(event, reduction) && proofPanel(reduction, event.phase === 'ended'),
    isMeasured(event, reduction) && await Promise.all([settlementPanel(event), !open && meterCheckPanel(event)]),
  ];
}

/** Goes to the latest event, or the latest with a name, by its number, so that a newer one cannot take its place under the buttons. @param {string} name */
async function openNamed(name) {
  const asked = location.hash;
  const named = (await api.events()).filter(each => name === 'latest' || each.call.name === name);
  const found = (name !== 'latest' && named.find(each => each.decision !== 'refused')) || named[0];
  if (!found) throw new Error(name === 'latest' ? 'no event has been called' : `no event is named “${name}”`);
  if (location.hash === asked) location.replace(`#/events/${found.id}`);
  return [];
}

/** @param {API.Event} event @param {API.Reduction} reduction */
const isMeasured = (event, reduction) => Boolean(reduction.points?.some(point => Date.parse(point.at) >= Date.parse(event.call.start)));

/** @param {API.EventStatus} status @param {API.Reduction} reduction */
function powerTiles({ event, as_of, at_risk_kw, missing_shards }, reduction) {
  const [cutting, at, measuredAt] = [event.phase === 'cutting', Date.parse(as_of), Date.parse(reduction.as_of)];
  /** @param {number} kw @param {number} from */
  const toneOf = (kw, from) => (kw < promisedShare * admittedBetween(event, from, measuredAt) ? 'warning' : 'active');
  const [parts, { write }] = [event.promises ?? [], unitOf(event)];
  const admitted = cutting ? admittedBetween(event, at, at + 1) : admittedBetween(event, 0, Infinity);
  return [
    askTile(event),
    parts.length === 0
      ? tile('Admitted', '–', event.admitted_kw > 0 ? `no cut is left; it was ${write(event.admitted_kw)}` : 'there is no cut')
      : tile(cutting ? 'Admitted now' : parts.length > 1 ? 'Admitted, mean' : 'Admitted', write(admitted),
        parts.length > 1 ? parts.map(part => h('div', {}, promiseText(event, part))) : perHome(admitted / event.homes)),
    event.shortfall && tile('Expected', write(event.shortfall.expected_kw), `at ${clock(event.shortfall.at)}, its worst`, 'critical'),
    cutting && isMeasured(event, reduction)
      && tile('Delivered now', write(reduction.latest_kw), [`last ${latestMin} minutes, `, ago(reduction.as_of)], toneOf(reduction.latest_kw, measuredAt - latestMin * minuteMs)),
    isMeasured(event, reduction)
      ? tile(cutting ? 'Delivered, mean so far' : 'Delivered, mean', write(reduction.mean_kw), `worst 15 minutes ${write(reduction.firm_kw)}`, toneOf(reduction.mean_kw, 0))
      : tile('Delivered', '–', parts.length ? 'not measured yet' : 'there is no cut'),
    tile('At risk', !missing_shards ? power(at_risk_kw) : at_risk_kw ? `at least ${power(at_risk_kw)}` : 'unknown', 'above headroom', at_risk_kw > 0 ? 'critical' : ''),
  ].filter(Boolean);
}

/** @param {API.Event} event */
function askTile(event) {
  const [target, asked, { write }] = [targetOf(event), askedFor(event), unitOf(event)];
  if (asked === 'all') return tile('Asked', asked, event.shed ? 'that can be cut' : 'that is available');
  if (target) return tile('Asked', asked, `from ${clock(target.from)}; ${write(event.asked_kw)} at the call`);
  return tile(event.steps ? 'Asked, mean' : 'Asked', asked, event.steps?.map(step => h('div', {}, `${write(step.asked_kw)} from ${clock(step.from)}`)) ?? perHome(event.call.ask_kw_per_home ?? 0));
}

/** @param {API.EventStatus} status */
function homeTiles({ event, homes, missing_shards }) {
  // A count of some shards' homes would be read as that of all.
  if (missing_shards) return tile('Armed homes', 'unknown');
  if (homes.planned === 0) {
    return event.phase === 'scheduled' ? tile('Armed homes', 'not yet', 'Its homes are chosen, and sent their plans, nearer the time.') : tile('Armed homes', 'none', 'No home was given a plan for it.');
  }
  return [
    tile('Armed homes', number(homes.armed), `${percent(homes.armed, homes.planned)} of ${number(homes.planned)}`),
    tile('Silent', number(homes.silent), 'follow their plans'),
    tile('Overrode', number(homes.overriding), ['under its plans, in the cut or around it: ', link(`/record?event=${event.id}&kind=override`, 'find them')]),
    tile('Still held', number(homes.held), `${number(homes.at_floor)} at the floor`),
  ];
}

/** Explains why the gap between baseline and actual is more than is delivered. @param {API.Event} event @param {API.Reduction} reduction */
function sharing(event, { points }) {
  const { write } = unitOf(event);
  const last = points?.filter(point => point.other_events_kw && Date.parse(point.at) >= Date.parse(event.call.start) && Date.parse(point.at) < Date.parse(event.end)).at(-1);
  return h('p.muted.sharing', {}, last && `Other events draw on the same homes, and each kW counts for only one. At ${clock(last.at)} the baseline less the actual load was `
    + `${write(last.baseline_kw - last.actual_kw)}: ${write(last.reduction_kw)} for this event, and ${write(last.other_events_kw ?? 0)} for the others.`);
}

/** @param {API.EventStatus} status @param {API.Reduction} reduction */
function charts({ event, recovered_by }, reduction) {
  const unit = unitOf(event);
  /** @param {(point: API.ReductionPoint) => number} high @param {(point: API.ReductionPoint) => number} [low] */
  const steps = (high, low) => (reduction.points ?? []).map(point => ({
    from: Date.parse(point.at), until: Date.parse(point.at) + point.minutes * minuteMs, value: high(point) / unit.kw, low: low && low(point) / unit.kw,
  }));
  const load = [
    { name: 'Baseline', look: 'baseline', smooth: true, steps: steps(p => p.baseline_kw) },
    { name: 'Actual', look: 'actual', smooth: true, steps: steps(p => p.actual_kw) },
  ];
  const cut = [
    { name: 'Error band', look: 'band', area: true, steps: steps(p => p.reduction_kw + p.error_kw, p => p.reduction_kw - p.error_kw) },
    { name: 'Unconfirmed', look: 'reserve', area: true, steps: steps(p => Math.max(0, p.unconfirmed_kw)) },
    { name: 'Admitted', look: 'headroom', steps: promises(event).map(step => ({ ...step, value: step.value / unit.kw })) },
    { name: 'Delivered', look: 'actual', steps: steps(p => p.reduction_kw) },
  ];
  const shaded = { from: Date.parse(event.call.start), until: Date.parse(event.end) };
  const measuredUntil = load[0].steps.at(-1)?.until ?? 0;
  const ahead = Math.min(recovered_by ? Date.parse(recovered_by) : 0, now() + 60 * minuteMs);
  const span = {
    from: Math.min(shaded.from, load[0].steps[0]?.from ?? Infinity) - 15 * minuteMs,
    until: Math.max(shaded.from + 60 * minuteMs, shaded.until + 30 * minuteMs, measuredUntil, ahead),
  };
  return h('div.columns.even', {},
    panel('Enrolled devices against their baseline', legend(load),
      measuredUntil ? timeChart({ unit: unit.name, span, shaded, series: load, share: 0.5, height: 240 }) : empty('Nothing is measured yet.')),
    panel('Reduction and rebound', legend(cut), timeChart({ unit: unit.name, span, shaded, series: cut, share: 0.5, height: 240 })));
}

/** @param {API.Event} event @param {API.Reduction} reduction */
function feederPanel(event, reduction) {
  const write = event.shed ? unitOf(event).write : inOneUnit((reduction.parts ?? []).map(part => part.mean_kw));
  return panel('By feeder', isMeasured(event, reduction) && h('span', {}, 'measured ', ago(reduction.as_of)), h('div.scroll.short', {}, table(isMeasured(event, reduction) ? reduction.parts : [], {
    Feeder: part => link(api.path`/transformers?feeder=${part.name}`, part.name),
    '#Homes': part => number(part.homes),
    '#Delivered, mean': part => write(part.mean_kw),
    '#kW a home': part => (part.homes ? number(part.mean_kw / part.homes, 2) : '–'),
    '#Rebound': part => (event.phase === 'cutting' ? 'not yet' : `${number(part.rebound_kwh, 1)} kWh`),
  }, 'Nothing is measured yet.')));
}

/** @param {API.EventStatus} status */
function historyPanel({ event, homes, moving_kw, recovered_by }) {
  const orders = [
    { at: event.called_at, by: event.called_by, what: [`Called for ${length(event.call.duration_min ?? 0)}`, event.replaces ? [', in place of ', link(`/events/${event.replaces}`, `event ${event.replaces}`)] : ''] },
    ...(event.changes ?? []).map(change => ({ at: change.at, by: change.by, what: changeName(event, change) })),
  ];
  return panel('Orders', [homes.planned > 0 && moving_kw > 0 && `${power(moving_kw)} still moving · `, recovered_by && `last plan ${Date.parse(recovered_by) <= now() ? 'ended' : 'ends'} ${moment(recovered_by)}`],
    table(orders, { When: order => moment(order.at), Who: order => order.by, What: order => h('span.wraps', {}, order.what) }, '', true));
}
