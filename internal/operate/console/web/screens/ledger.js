// One transformer's ledger: its bookings by minute, the meter, and every home's turns.

import * as api from '../api.js';
import { laneMargin, lanes, legend, timeChart } from '../chart.js';
import { confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { age, clock, kw, length, minuteMs, number, percent } from '../format.js';
import { control, empty, field, heading, link, panel, select, table, tile } from '../widgets.js';
import { transformerBadges } from './shared.js';

const overridden = 3;

/** @param {URLSearchParams} _ @param {string} id */
export async function ledger(_, id) {
  const ledger = await api.ledger(id);
  const [t, minutes] = [ledger.transformer, ledger.minutes ?? []];
  return [
    heading([`Transformer ${t.id}`, ...transformerBadges(t)],
      ['Feeder ', link(api.path`/transformers?feeder=${t.feeder}`, t.feeder), ` · ${t.homes} enrolled homes · shard ${t.shard}`],
      t.derated && control('button', 'Use the imported limit…', () => useImportedLimit(t)),
      control('button', 'Change limit…', () => derate(t)), control('button.grave', 'Shed now…', () => shed(t))),
    h('div.tiles', {},
      tile('Limit', kw(t.limit_kw), `nameplate ${kw(t.nameplate_kw)}`),
      tile('Load now', kw(t.load_kw), t.meter_at ? `metered ${age(t.meter_at)}` : 'estimated, with no meter', t.load_kw > t.limit_kw ? 'warning' : ''),
      tile('Peak ahead', kw(t.peak_kw), `${percent(t.peak_kw, t.limit_kw)} of the limit`, t.peak_kw > t.limit_kw ? 'warning' : ''),
      tile('At risk', kw(t.at_risk_kw), `for ${length(t.at_risk_min)}`, t.at_risk_kw > 0 ? 'critical' : '')),
    minutes.length ? bookings(minutes, ledger.devices ?? []) : empty('Nothing is booked or metered.'),
  ];
}

/** @param {API.LedgerMinute[]} minutes @param {API.DeviceState[]} devices */
function bookings(minutes, devices) {
  const span = { from: Date.parse(minutes[0].at), until: Date.parse(minutes[minutes.length - 1].at) + minuteMs };
  const series = seriesOf(minutes);
  const turnKeys = [
    { name: 'Held', look: 'other' }, { name: 'Turn', look: 'granted' }, { name: 'Battery supplies', look: 'supply' },
    { name: 'Not yet acknowledged', look: 'pending' }];
  return [
    panel('Ledger by minute', legend(series), timeChart({ unit: 'kW', span, series, share: 1, left: laneMargin })),
    panel('Turns', legend(turnKeys), lanes(span, devices.map(laneOf))),
    h('details.panel', {}, h('summary', {}, h('h2', {}, 'The ledger in figures, kW')), h('div.scroll.short', {}, table(minutes, {
      Minute: m => clock(m.at),
      '#Limit': m => number(m.limit_kw, 1),
      '#Other load': m => number(m.other_kw, 1),
      '#Reserve': m => number(m.reserve_kw, 1),
      '#Without a plan': m => number(m.allowance_kw, 1),
      '#Headroom': m => number(m.headroom_kw, 1),
      '#Granted': m => number(m.granted_kw, 1),
      '#At risk': m => number(m.at_risk_kw ?? 0, 1),
      '#Meter': m => (m.meter_kw === undefined ? '–' : number(m.meter_kw, 1)),
    }))),
  ];
}

/** The parts of the load, stacked under the limit. @param {API.LedgerMinute[]} minutes */
function seriesOf(minutes) {
  /** @param {(m: API.LedgerMinute) => number | undefined} size @param {(m: API.LedgerMinute) => number} [base] */
  const steps = (size, base = () => 0) => minutes.flatMap(m => {
    const [from, value] = [Date.parse(m.at), size(m)];
    return value === undefined ? [] : { from, until: from + minuteMs, low: base(m), value: base(m) + value };
  });
  const unplanned = (/** @type {API.LedgerMinute} */ m) => m.other_kw + m.allowance_kw;
  return [
    { name: 'Other load', look: 'other', area: true, steps: steps(m => m.other_kw) },
    { name: 'Without a plan', look: 'allowance', area: true, steps: steps(m => m.allowance_kw, m => m.other_kw) },
    { name: 'Granted', look: 'granted', area: true, steps: steps(m => m.granted_kw, unplanned) },
    { name: 'Reserve', look: 'reserve', area: true, steps: steps(m => m.reserve_kw, m => m.limit_kw - m.reserve_kw) },
    { name: 'At risk', look: 'risk', area: true, steps: steps(m => m.at_risk_kw, m => unplanned(m) + m.granted_kw - (m.at_risk_kw ?? 0)) },
    { name: 'Limit', look: 'limit', steps: steps(m => m.limit_kw || undefined) },
    { name: 'Meter', look: 'meter', smooth: true, steps: steps(m => m.meter_kw) },
  ];
}

/** The plan that a device holds, with the turns of any newer one on top. @param {API.DeviceState} device */
function laneOf(device) {
  const bars = (device.plans ?? []).flatMap(plan => {
    const held = plan.version === device.held;
    return [
      ...barsOf(plan.caps, watts => (watts > 0 ? (held ? 'granted' : 'pending') : held && 'other')),
      ...barsOf(plan.discharge, watts => held && watts > 0 && 'supply')];
  });
  const note = device.mode === overridden ? 'override' : device.silent ? 'silent' : device.kind === 'battery' ? 'battery' : '';
  return { label: device.home, href: api.path`#/homes/${device.home}`, note, bars };
}

/** @param {API.Step[] | null | undefined} schedule @param {(watts: number) => string | false} lookOf */
function barsOf(schedule, lookOf) {
  return (schedule ?? []).flatMap(({ from, watts }, i, all) => {
    const look = watts >= 0 && lookOf(watts);
    if (!look) return [];
    const span = { from: from * minuteMs, until: all[i + 1].from * minuteMs };
    return { ...span, look, title: `${clock(span.from)} to ${clock(span.until)}: up to ${kw(watts / 1000)}` };
  });
}

/** @param {API.Transformer} t */
function derate(t) {
  confirmAction({
    title: `Change the limit of ${t.id}`,
    fields: field('New limit, kW', h('input', { name: 'limit', type: 'number', min: 0.1, step: 'any', value: t.limit_kw })),
    prepare: async ({ limit }, requestID) => ({
      consequences: h('p', {}, `The limit is ${kw(t.limit_kw)} now. Under a lower one, homes that can be reached are replanned, and what cannot be withdrawn shows as at risk.`),
      verb: `Set ${kw(Number(limit))}`,
      act: () => api.derate(t, { request_id: requestID, limit_kw: Number(limit) }),
    }),
  });
}

/** @param {API.Transformer} t */
function useImportedLimit(t) {
  confirmAction({
    title: `Go back to the imported limit of ${t.id}`,
    prepare: async (_, requestID) => ({
      consequences: h('p', {}, `The limit is ${kw(t.limit_kw)} now, as an operator set it.`),
      verb: `Set ${kw(t.imported_limit_kw ?? 0)}`,
      act: () => api.useImportedLimit(t.id, { requestID, version: t.version }),
    }),
  });
}

/** @param {API.Transformer} t */
function shed(t) {
  confirmAction({
    title: `Shed ${t.id} now`,
    fields: field('For', select('minutes', [15, 30, 60, 120].map(minutes => [minutes, length(minutes)]), 60)),
    grave: true,
    prepare: async ({ minutes }, requestID) => ({
      consequences: h('p', {}, `Up to ${t.homes} homes are held back, and then recover in turns.`),
      verb: `Shed for ${length(Number(minutes))}`,
      act: async () => { location.hash = `#/events/${(await api.shed(t.id, { request_id: requestID, duration_min: Number(minutes) })).id}`; },
    }),
  });
}
