// A live event: what it delivers, the state of its homes, and the controls that change it.

import * as api from '../api.js';
import { legend, timeChart } from '../chart.js';
import { confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { age, clock, count, length, minuteMs, moment, mw, number, percent, perHome, power } from '../format.js';
import { now } from '../session.js';
import { control, empty, facts, field, heading, link, panel, select, table, tile } from '../widgets.js';
import { alarmPanel, eventBadges, eventName, incomplete, outstanding, promises, scopeName, transformerTable } from './shared.js';

const lengthsOfChange = [15, 30, 60, 90, 120];
/** Delivery under this share of what was admitted is flagged. */
const promisedShare = 0.9;

/** @param {URLSearchParams} _ @param {string} id */
export async function event(_, id) {
  const [status, reduction, worst, alarms] = await Promise.all([
    api.eventStatus(id), api.reduction(id), api.transformers({ event: id, limit: 8 }), api.alarmSummary()]);
  const { event } = status;
  const open = !event.cancelled && (event.phase === 'scheduled' || event.phase === 'cutting');
  return [
    heading([eventName(event), eventBadges(event)].flat(),
      `${moment(event.call.start)} to ${clock(event.unconfirmed_end ?? event.end)} · ${event.shed ?? scopeName(event.call.scope)}, ${count(event.homes, 'home')} · called by ${event.called_by}`,
      h('a.button', { href: `#/record?event=${event.id}` }, 'Record'),
      event.unconfirmed && [
        control('button.confirm', 'Confirm event…', () => confirmEvent(event)),
        control('button.cancel.grave', 'Cancel event…', () => cancel(event))],
      open && [
        control('button.shorten', 'Shorten…', () => move(event, -1)),
        control('button.extend', 'Extend…', () => move(event, 1)),
        control('button.cancel.grave', 'Cancel event…', () => cancel(event))]),
    h(event.decision === 'refused' || event.unconfirmed ? 'p.problem' : 'p.muted', {}, event.reason),
    event.shortfall && h('p.problem.shortfall', {}, `${event.shortfall.reason} First seen ${moment(event.shortfall.since)}.`),
    incomplete(status.missing_shards || reduction.missing_shards),
    outstanding(status.outstanding),
    h('div.tiles', {}, powerTiles(status, reduction), homeTiles(status)),
    charts(status, reduction),
    h('div.columns', {}, panel('Worst transformers', link(`/transformers?event=${event.id}`, 'More'), transformerTable(worst)), alarmPanel(alarms)),
    h('div.columns', {}, feederPanel(event, reduction), historyPanel(status)),
  ];
}

/** @param {API.Event} event @param {API.Reduction} reduction */
const isMeasured = (event, reduction) => Boolean(reduction.points?.some(point => Date.parse(point.at) >= Date.parse(event.call.start)));

/** @param {API.EventStatus} status @param {API.Reduction} reduction */
function powerTiles({ event, at_risk_kw }, reduction) {
  return [
    event.shed ? tile('Asked', 'all', 'that can be shed') : tile('Asked', mw(event.asked_kw), perHome(event.call.ask_kw_per_home)),
    tile('Admitted', mw(event.admitted_kw), perHome(event.admitted_kw_per_home)),
    event.shortfall && tile('Expected', mw(event.shortfall.expected_kw), `at ${clock(event.shortfall.at)}, its worst`, 'critical'),
    isMeasured(event, reduction)
      ? tile('Delivered', mw(reduction.mean_kw), `worst ${mw(reduction.firm_kw)}`, reduction.mean_kw < promisedShare * event.admitted_kw ? 'warning' : 'active')
      : tile('Delivered', '–', 'not measured yet'),
    tile('At risk', power(at_risk_kw), 'above headroom', at_risk_kw > 0 ? 'critical' : ''),
  ];
}

/** @param {API.EventStatus} status */
function homeTiles({ event, homes }) {
  return [
    tile('Armed homes', number(homes.armed), `${percent(homes.armed, homes.planned)} of ${number(homes.planned)}`),
    tile('Silent', number(homes.silent), 'follow their plans'),
    tile('Overriding', number(homes.overriding), link(`/record?event=${event.id}&kind=override`, 'find them')),
    tile('Still held', number(homes.held), `${number(homes.at_floor)} at the floor`),
  ];
}

/** @param {API.EventStatus} status @param {API.Reduction} reduction */
function charts({ event, recovered_by }, reduction) {
  /** @param {(point: API.ReductionPoint) => number} high @param {(point: API.ReductionPoint) => number} [low] */
  const steps = (high, low) => (reduction.points ?? []).map(point => ({
    from: Date.parse(point.at), until: Date.parse(point.at) + point.minutes * minuteMs, value: high(point) / 1000, low: low && low(point) / 1000,
  }));
  const load = [
    { name: 'Baseline', look: 'baseline', smooth: true, steps: steps(p => p.baseline_kw) },
    { name: 'Actual', look: 'actual', smooth: true, steps: steps(p => p.actual_kw) },
  ];
  const cut = [
    { name: 'Error band', look: 'band', area: true, steps: steps(p => p.reduction_kw + p.error_kw, p => p.reduction_kw - p.error_kw) },
    { name: 'Unconfirmed', look: 'reserve', area: true, steps: steps(p => Math.max(0, p.unconfirmed_kw)) },
    { name: 'Admitted', look: 'headroom', steps: promises(event) },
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
      measuredUntil ? timeChart({ unit: 'MW', span, shaded, series: load, share: 0.5, height: 240 }) : empty('Nothing is measured yet.')),
    panel('Reduction and rebound', legend(cut), timeChart({ unit: 'MW', span, shaded, series: cut, share: 0.5, height: 240 })));
}

/** @param {API.Event} event @param {API.Reduction} reduction */
function feederPanel(event, reduction) {
  return panel('By feeder', isMeasured(event, reduction) && `measured ${age(reduction.as_of)}`, h('div.scroll.short', {}, table(isMeasured(event, reduction) ? reduction.parts : [], {
    Feeder: part => link(api.path`/transformers?feeder=${part.name}`, part.name),
    '#Homes': part => number(part.homes),
    '#Delivered': part => mw(part.mean_kw),
    '#kW a home': part => number(part.mean_kw / Math.max(part.homes, 1), 2),
    '#Rebound': part => `${number(part.rebound_kwh / 1000, 2)} MWh`,
  }, 'Nothing is measured yet.')));
}

/** @param {API.EventStatus} status */
function historyPanel({ event, moving_kw, recovered_by }) {
  const orders = [
    { at: event.called_at, by: event.called_by, what: `Called for ${length(event.call.duration_min)}` },
    ...(event.changes ?? []).map(({ at, by, by_min = 0, cancel }) => ({
      at, by, what: cancel ? 'Cancelled' : `${by_min > 0 ? 'Extended' : 'Shortened'} by ${length(Math.abs(by_min))}`,
    })),
  ];
  return panel('Orders', [moving_kw > 0 && `${power(moving_kw)} still moving · `, `last plan ends ${moment(recovered_by)}`],
    table(orders, { When: order => moment(order.at), Who: order => order.by, What: order => order.what }));
}

/** @param {API.Event} event @param {API.ChangeRequest} change @param {string} verb */
async function prepareChange(event, change, verb) {
  const result = await api.changeEvent(event, { ...change, dry_run: true });
  const extending = (change.by_min ?? 0) > 0;
  return {
    consequences: [
      facts({
        'Cut ends': `${moment(result.event.end)}, not ${clock(event.end)}`,
        'Given up': !extending && `${mw(event.admitted_kw)} of reduction`,
        'In the added minutes': extending && `${mw(result.booked_kw + result.moving_kw)} expected`,
        'Booked at once': extending && `${mw(result.booked_kw)}, and the rest as homes acknowledge`,
        'Homes replanned': number(result.homes),
        'Last plan ends': moment(result.recovered_by),
      }),
      h('p.muted', {}, 'Homes restart in turns, not together. One that cannot be reached follows the plan that it holds.')],
    verb,
    act: () => api.changeEvent(event, change),
  };
}

/** @param {API.Event} event @param {1 | -1} sign */
function move(event, sign) {
  const verb = sign > 0 ? 'Extend' : 'Shorten';
  confirmAction({
    title: `${verb} ${eventName(event)}`,
    fields: field('By', select('minutes', lengthsOfChange.map(minutes => [minutes, length(minutes)]), 30)),
    prepare: ({ minutes }, requestID) => prepareChange(event, { request_id: requestID, by_min: sign * Number(minutes) }, `${verb} by ${length(Number(minutes))}`),
  });
}

/** @param {API.Event} event */
function cancel(event) {
  confirmAction({
    title: `Cancel ${eventName(event)}`,
    grave: true,
    prepare: (_, requestID) => prepareChange(event, { request_id: requestID, cancel: true }, 'Cancel the event'),
  });
}

/** Calls what is left of an event that a restore suspended. @param {API.Event} event */
function confirmEvent(event) {
  confirmAction({
    title: `Confirm ${eventName(event)}`,
    prepare: async (_, requestID) => ({
      consequences: [
        facts({ 'Cut ends': moment(event.unconfirmed_end), Asked: event.shed ? 'all that can be shed' : mw(event.asked_kw) }),
        h('p.muted', {}, 'What is left of it is called as a new event, which may be scaled down or refused. Check first that nobody cancelled it after the backup.')],
      verb: 'Confirm the event',
      act: async () => {
        const result = await api.changeEvent(event, { request_id: requestID, confirm: true });
        location.hash = `#/events/${result.event.id}`;
      },
    }),
  });
}
