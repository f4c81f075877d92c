// One transformer's ledger: its bookings by minute, the meter, and every home's turns.

import * as api from '../api.js';
import { laneMargin, lanes, legend, timeChart } from '../chart.js';
import { atOnce, confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { clock, count, kw, length, minuteMs, moment, number, offsetAt, parseLocal, percent } from '../format.js';
import { now } from '../session.js';
import { ago, control, empty, explain, field, heading, homeLink, inZone, later, link, panel, search, select, table, tile } from '../widgets.js';
import { eventName, transformerBadges } from './shared.js';

const overridden = 3;

/** @param {URLSearchParams} query its from and until are wall-clock times @param {string} id */
export async function ledger(query, id) {
  const typed = { from: query.get('from') ?? '', until: query.get('until') ?? '' };
  let problem = '';
  const ledger = await read(id, typed).catch(error => {
    if (error instanceof api.Refusal && error.code !== 'invalid') throw error;
    problem = explain(error); // the times are at fault, so the form must stay
    return api.ledger(id);
  });
  const t = ledger.transformer;
  return [
    heading([`Transformer ${t.id}`, ...transformerBadges(t)],
      ['Feeder ', link(api.path`/transformers?feeder=${t.feeder}`, t.feeder), ` · ${count(t.homes, 'enrolled home')} · shard ${t.shard}`],
      t.derated && control('button', 'Use the imported limit…', () => useImportedLimit(t.id)),
      control('button', 'Change limit…', () => derate(t)), control('button.grave', 'Emergency cut…', () => shed(t))),
    h('div.tiles', {},
      tile('Limit now', kw(t.limit_kw), `nameplate ${kw(t.nameplate_kw)}`),
      t.load_source === 'forecast'
        ? tile('Load now', 'unknown', 'neither a meter nor a device is heard')
        : tile('Load now', kw(t.load_kw), loadSource(t), t.load_kw > t.limit_kw ? 'warning' : ''),
      tile('Peak ahead', kw(t.peak_kw), `${percent(t.peak_kw, t.limit_kw)} of the limit, ${t.meter_state === 'dark' ? 'when the power returns' : `at ${clock(t.peak_at)}`}`, t.peak_kw > t.limit_kw ? 'warning' : ''),
      tile('At risk ahead', kw(t.at_risk_kw), `for ${length(t.at_risk_min)}`, t.at_risk_kw > 0 ? 'critical' : '')),
    remarks(ledger),
    spanForm(t.id, typed),
    problem ? h('p.problem', {}, problem) : bookings(ledger),
  ];
}

/** @param {string} id @param {{from: string, until: string}} typed */
const read = async (id, { from, until }) => api.ledger(id, ...[from, until].map(text => text && new Date(parseLocal(text)).toISOString()));

/** @param {API.Transformer} t */
function loadSource({ meter_at, meter_stale, meter_state }) {
  if (!meter_at) return meter_state === 'missing' ? 'estimated, with no meter' : 'estimated; the meter is not believed';
  return [meter_stale ? 'estimated; the last reading used was ' : 'metered ', ago(meter_at)];
}

/** Its events and sheds, and the homes that a change has yet to reach. @param {API.Ledger} ledger */
function remarks({ events, devices }) {
  const unreached = [...new Set(devices?.filter(device => device.outstanding).map(device => device.home))];
  return h('div.remarks', {},
    events?.map(event => h('p', {}, event.shed ? 'It has an emergency cut as ' : 'It is in ', link(`/events/${event.id}`, eventName(event)), `, from ${moment(event.call.start)} to ${clock(event.end)}.`)),
    unreached.length > 0 && h('p.problem', {}, 'A confirmed change is not yet in force in ', unreached.flatMap((home, i) => [i > 0 && ', ', homeLink(home)]), '.'));
}

/** @param {string} id @param {{from: string, until: string}} typed */
function spanForm(id, typed) {
  const route = api.path`/transformers/${id}`;
  /** A night runs from noon to noon. The last one is that which began yesterday. @param {number} daysAgo */
  const noon = daysAgo => `${new Date(now() + offsetAt(now()) - daysAgo * 24 * 60 * minuteMs).toISOString().slice(0, 10)}T12:00`;
  /** @param {string} label @param {'from' | 'until'} name */
  const time = (label, name) => field(inZone(label), h('input', { name, type: 'datetime-local', value: typed[name] }));
  return search('form.panel.row', route, time('From', 'from'), time('Until', 'until'), h('button', {}, 'Show'),
    h('a.button', { href: `#${route}?from=${noon(1)}&until=${noon(0)}` }, 'Last night'), h('a.button', { href: `#${route}` }, 'Now'));
}

/** @param {API.Ledger} ledger */
function bookings(ledger) {
  const [minutes, limits, gaps] = [ledger.minutes ?? [], ledger.limits ?? [], ledger.not_kept ?? []];
  const span = { from: Date.parse(ledger.from), until: Date.parse(ledger.until) };
  const forecast = (ledger.forecast ?? []).map(step => ({ from: Date.parse(step.from), until: Date.parse(step.until), value: step.load_kw }));
  const series = [...seriesOf(minutes, limits, span.until), { name: 'Forecast with no event', look: 'baseline', steps: forecast }];
  const turnKeys = [
    { name: 'Held', look: 'other' }, { name: 'Turn', look: 'granted' }, { name: 'Battery supplies', look: 'supply' },
    { name: 'Not yet acknowledged', look: 'pending' }];
  /** @param {(m: API.LedgerMinute) => number} figure */
  const ifBooked = figure => (/** @type {API.LedgerMinute} */ m) => (m.booked ? number(figure(m), 1) : '–');
  const notes = [
    h('p.muted.limits', {}, `${moment(span.from)} to ${moment(span.until)}.`, limits.map(({ from, limit_kw }) => ` Limit ${exactKW(limit_kw)} from ${moment(from)}.`)),
    h('p.problem', {}, gaps.map(gap => `What was booked from ${moment(gap.from)} until ${moment(gap.until)} is not kept. `))];
  if (minutes.length + forecast.length === 0) return panel('Ledger', '', notes, gaps.length === 0 && empty('Nothing is booked or metered in that time.'));
  return [
    panel('Ledger by minute', legend(series), notes, timeChart({ unit: 'kW', span, series, share: 1, left: laneMargin })),
    span.until > now() && ledger.devices?.some(device => device.plans?.length)
      ? panel('Turns ahead', legend(turnKeys), lanes(span, (ledger.devices ?? []).map(laneOf)))
      : panel('Homes', 'Each one’s story has its plans', h('div.actions', {}, [...new Set(ledger.devices?.map(device => device.home))].map(homeLink))),
    h('details.panel', {}, h('summary', {}, h('h2', {}, 'The ledger in figures, kW')), h('div.scroll.short', {}, table(minutes, {
      Minute: m => moment(m.at),
      '#Limit': m => number(m.limit_kw, 1),
      '#Other load': ifBooked(m => m.other_kw),
      '#Reserve': ifBooked(m => m.reserve_kw),
      '#Without a plan': ifBooked(m => m.allowance_kw),
      '#Headroom': ifBooked(m => m.headroom_kw - (m.at_risk_kw ?? 0)),
      '#Granted': ifBooked(m => m.granted_kw),
      '#At risk': ifBooked(m => m.at_risk_kw ?? 0),
      '#Meter': m => (m.meter_kw === undefined ? '–' : number(m.meter_kw, 1)),
    }))),
  ];
}

/** A limit is shown as it was typed. @param {number} value */
const exactKW = value => `${value} kW`;

/** The parts of the load, stacked under the limit. @param {API.LedgerMinute[]} minutes @param {API.LedgerLimit[]} limits @param {number} until */
function seriesOf(minutes, limits, until) {
  /** @param {(m: API.LedgerMinute) => number | undefined} size @param {(m: API.LedgerMinute) => number} [base] */
  const steps = (size, base = () => 0) => minutes.flatMap(m => {
    const [from, value] = [Date.parse(m.at), size(m)];
    return value === undefined ? [] : { from, until: from + minuteMs, low: base(m), value: base(m) + value };
  });
  /** @type {typeof steps} */
  const booked = (size, base) => steps(m => (m.booked ? size(m) : undefined), base);
  const unplanned = (/** @type {API.LedgerMinute} */ m) => m.other_kw + m.allowance_kw;
  return [
    { name: 'Other load', look: 'other', area: true, steps: booked(m => m.other_kw) },
    { name: 'Without a plan', look: 'allowance', area: true, steps: booked(m => m.allowance_kw, m => m.other_kw) },
    { name: 'Granted', look: 'granted', area: true, steps: booked(m => m.granted_kw, unplanned) },
    { name: 'Reserve', look: 'reserve', area: true, steps: booked(m => m.reserve_kw, m => m.limit_kw - m.reserve_kw) },
    { name: 'At risk', look: 'risk', area: true, steps: booked(m => m.at_risk_kw, m => unplanned(m) + m.granted_kw - (m.at_risk_kw ?? 0)) },
    { name: 'Limit', look: 'limit', steps: limits.map((limit, i) => ({ from: Date.parse(limit.from), until: i + 1 < limits.length ? Date.parse(limits[i + 1].from) : until, value: limit.limit_kw })) },
    { name: 'Meter', look: 'meter', smooth: true, steps: steps(m => m.meter_kw) },
  ];
}

/** What marks the lanes of devices that do not heat their home. @type {Partial<Record<API.DeviceState['kind'], string>>} */
const roles = { battery: 'battery', water_heater: 'tank', car_charger: 'car' };

/** The plan that a device holds, with the turns of any newer one on top. It is labelled by its home, unless that has another like it.
 * @param {API.DeviceState} device @param {number} _index @param {API.DeviceState[]} all */
function laneOf(device, _index, all) {
  const role = roles[device.kind] ?? '';
  const alike = all.filter(other => other.home === device.home && (roles[other.kind] ?? '') === role);
  // An overridden device follows no plan until its override ends.
  const after = device.mode === overridden ? Date.parse(device.course?.overridden_until ?? '') || Infinity : now();
  const bars = (device.plans ?? []).flatMap(plan => {
    const held = plan.version === device.held;
    return [
      ...barsOf(plan.caps, after, watts => (watts !== 0 ? (held ? 'granted' : 'pending') : held && 'other')),
      ...barsOf(plan.discharge, after, watts => held && watts > 0 && 'supply')];
  });
  const note = device.outstanding ? 'outstanding' : device.mode === overridden ? 'override' : device.silent ? 'silent' : device.withheld ? 'withheld' : role;
  return { label: alike.length > 1 ? device.id : device.home, href: api.path`#/homes/${device.home}`, note, bars };
}

/** @param {API.Step[] | null | undefined} schedule @param {number} after @param {(watts: number) => string | false} lookOf */
function barsOf(schedule, after, lookOf) {
  return (schedule ?? []).flatMap(({ from, watts }, i, all) => {
    // A step below zero has no cap. It is a turn, unless it is the plan's end.
    const look = i + 1 < all.length && lookOf(watts);
    // A plan need not say what earlier ones did before it.
    if (!look || all[i + 1].from * minuteMs <= after) return [];
    const span = { from: from * minuteMs, until: all[i + 1].from * minuteMs };
    return { ...span, from: Math.max(span.from, after), look, title: `${clock(span.from)} to ${clock(span.until)}: ${watts < 0 ? 'no cap' : `up to ${kw(watts / 1000)}`}` };
  });
}

/** @param {API.Transformer} shown */
function derate(shown) {
  const checked = /** @type {HTMLInputElement} */ (h('input', { type: 'checkbox', name: 'checked' }));
  const challenge = field('I have checked this figure, and it is meant', checked);
  /** The limit that the server has doubted. */
  let doubted = '';
  confirmAction({
    title: `Change the limit of ${shown.id}`,
    fields: [field('New limit, kW', h('input', { name: 'limit', type: 'number', min: 0, step: 'any', value: shown.limit_kw })), challenge],
    prepare: async ({ limit }, requestID) => {
      if ((challenge.hidden = !doubted || limit !== doubted)) checked.checked = false;
      if (!(Number(limit) > 0)) throw new Error('give a limit above 0');
      const [{ transformer: t }, confirm] = [await api.ledger(shown.id), checked.checked];
      const act = () => api.derate(t, { request_id: requestID, limit_kw: Number(limit) }, confirm).catch(error => {
        if (error instanceof api.Refusal && error.code === 'unconfirmed') doubted = limit;
        throw error;
      });
      return {
        consequences: [h('p', {}, `The limit is ${exactKW(t.limit_kw)} now, and the nameplate ${exactKW(t.nameplate_kw)}. `, Number(limit) > t.limit_kw
          ? 'Homes are then planned up to the higher limit.'
          : 'Under a lower one, homes that can be reached are replanned, and what cannot be withdrawn shows as at risk.'),
        // It gives no figure, which would move while the dialog is read.
        t.load_source !== 'forecast' && t.load_kw > Number(limit)
          && h('p.problem', {}, 'That is below its present load. Homes take turns under it if a protection order covers it, or they are in an event. Otherwise, to lower the load now, call an emergency cut.')],
        verb: `Set ${exactKW(Number(limit))}`,
        act: (limit !== doubted || confirm) && act,
      };
    },
  });
}

/** @param {string} id */
function useImportedLimit(id) {
  confirmAction({
    title: `Go back to the imported limit of ${id}`,
    prepare: async (_, requestID) => {
      const { transformer: t } = await api.ledger(id);
      return {
        consequences: h('p', {}, `The limit is ${exactKW(t.limit_kw)} now, as ${t.derated ? 'an operator set it' : 'imported'}.`),
        verb: `Set ${exactKW(t.imported_limit_kw ?? 0)}`,
        act: () => api.useImportedLimit(id, { requestID, version: t.version }),
      };
    },
  });
}

/** @param {API.Transformer} t */
function shed(t) {
  /** What the cut would give. The dialog does not wait long for that, or fail with it. @param {number} minutes */
  const foresee = minutes => later('Working out what it will give…', api.preview({ shed: t.id, durations_min: [minutes] }).then(({ offers, missing_shards }) => {
    const [offer] = offers ?? [];
    if (missing_shards) throw new Error('what it will give is not known, since its shard did not answer');
    return h('p.gives', {}, `It would take off about ${kw(offer.expected_kw)}, and promise ${kw(offer.firm_kw)}. `,
      t.load_source !== 'forecast' && `The load is ${kw(t.load_kw)}, and the limit ${kw(t.limit_kw)}.`);
  }));
  let shown = '';
  confirmAction({
    title: `Emergency cut on ${t.id}`,
    fields: field('For', select('minutes', [15, 30, 60, 120].map(minutes => [minutes, length(minutes)]), 60)),
    grave: true,
    prepare: async ({ minutes }, requestID, confirming) => {
      const [{ freeze: { frozen } }, events] = await Promise.all([api.status(), api.events()]);
      const running = events.filter(each => each.shed === t.id && each.decision !== 'refused' && Date.parse(each.end) > now() && !each.cancelled);
      const act = async () => { location.hash = `#/events/${(await api.shed(t.id, { request_id: requestID, duration_min: Number(minutes) })).id}`; };
      const [before, state] = [shown, (shown = JSON.stringify([frozen, running.map(each => [each.id, each.end])]))];
      return {
        changed: state === before ? '' : 'This has changed since it was shown', // an emergency cut takes all that there is, whatever was foreseen
        consequences: [
          !frozen && !confirming && running.length === 0 && await foresee(Number(minutes)),
          running.map(each => h('p.problem', {}, `${t.id} already has an emergency cut until ${clock(each.end)}, as event ${each.id}.`)),
          h('p', {}, frozen ? 'New plans are frozen, so an emergency cut would be refused. Unfreeze first.' : `It holds back up to ${count(t.homes, 'home')}, and recovery is in turns. Nobody loses power.`)],
        lapsesAt: atOnce,
        verb: `Cut for ${length(Number(minutes))}`,
        act: !frozen && act,
      };
    },
  });
}
