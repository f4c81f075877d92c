// Tonight's overloads, and the orders that keep transformers under their limits.

import * as api from '../api.js';
import { confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { clock, count, kw, length, minuteMs, moment, number, parseLocal, words } from '../format.js';
import { now, refresh } from '../session.js';
import { answerTo, badge, control, exportButtons, facts, field, following, heading, inZone, later, link, panel, search, table, tile, transformerLink } from '../widgets.js';
import { notYet } from './peaks.js';
import { hasResult, ranLately, resultInBrief } from './protectionresult.js';
import { atStake, limitsPanel } from './ratings.js';
import { daysForm, firstOf, incomplete, namesIn, periodOf, scopeName, spelt } from './shared.js';

const most = 100;
const ordersLifeMs = 2000;

/** @type {Record<API.Overload['remedy'], [string, import('../widgets.js').Tone]>} */
const remedies = {
  saved: ['Saves it', 'good'], eased: ['Eases it', 'warning'], beyond: ['Needs a larger unit', 'critical'],
  unknown: ['Not known: its devices are silent', 'warning'], outside: ['Over outside the order’s time', 'warning'],
};

/** @param {URLSearchParams} query */
export async function protection(query) {
  const typed = query.get('scope') ?? '';
  return [
    heading('Protection', 'Homes take turns where and when a transformer would pass its limit, with no event.',
      link('/protection/ratings', 'Ratings'),
      link('/protection/pickup', 'When power returns'), link('/protection/wear', 'The season’s wear'), control('button.primary', 'Protect…', () => protect(/** @type {HTMLInputElement} */ (document.querySelector('main [name=scope]')).value))),
    panel('Orders', '', ...await Promise.all([orders(), later('Adding up the last day’s results…', lastResult())])),
    search('form.panel.row', '/protection', field('Regions, feeders or transformers', scopeInput(typed)), h('button', {}, 'Show')),
    await later('Working out the next 24 hours…', tonight(typed)),
  ];
}

function orders() {
  let shown = '';
  return following(async () => {
    const list = await api.protections();
    const states = JSON.stringify(list.map(order => [order.id, order.state, order.present_limit_kw]));
    if (shown && states !== shown) refresh(); // tonight's list says what is protected
    shown = states;
    return orderTable(list);
  }, () => ordersLifeMs);
}

async function lastResult() {
  const ran = ranLately(await api.protections(), now());
  // Tonight's list must not look broken for lack of last night's. The order's own page gives the reason.
  return h('div', {}, await Promise.all(ran.map(order => resultInBrief(order).catch(() => undefined))));
}

/** @param {string} typed a scope */
function tonight(typed) {
  let whole = false;
  return following(async () => {
    const overloads = await api.overloads({ scope: await spelt(namesIn(typed)), limit: most, at_once: true });
    whole = !overloads.pending && !overloads.missing_shards;
    return describeOverloads(overloads);
  }, () => (whole ? 5 * minuteMs : 0));
}

/** @param {API.Overloads} overloads */
function describeOverloads(overloads) {
  const list = overloads.list ?? [];
  // A sum of some transformers would be read as that of all.
  const sum = (/** @type {number} */ value) => (overloads.pending || overloads.missing_shards ? (value ? `at least ${number(value)}` : 'unknown') : number(value));
  return h('div.stack', {},
    Boolean(overloads.pending) && h('p.problem', {}, `These figures are not complete: ${count(overloads.pending ?? 0, 'transformer')} still being worked out…`),
    incomplete(overloads.missing_shards),
    h('div.tiles', {},
      tile('Likely to pass a limit', sum(overloads.likely), `of ${count(overloads.transformers, 'transformer')}, until ${moment(overloads.until)}`, overloads.likely > 0 ? 'warning' : ''),
      tile('Protection would save', sum(overloads.saved), 'of those'),
      tile('Minutes over, in all', sum(overloads.over_min), `${sum(overloads.protected_over_min)} with protection`),
      tile('Homes that would take turns', sum(overloads.held_homes), `of ${sum(overloads.homes)}`)),
    limitsPanel(overloads),
    panel(list.length < most ? 'The next 24 hours' : `The worst ${most} in the next 24 hours`, `with no protection, as of ${clock(overloads.as_of)}`,
      overloadTable(list, overloads.pending || overloads.missing_shards ? 'None so far.' : 'None is likely to pass its limit.')));
}

/** @param {URLSearchParams} query */
export async function wear(query) {
  return [heading('Wear', 'What heat has cost each transformer, by its meter.'), daysForm('/protection/wear', query), await answerTo(() => wearIn(query))];
}

/** @param {URLSearchParams} query */
async function wearIn(query) {
  const period = periodOf(query);
  const report = await api.wear(new URLSearchParams([...period, ['limit', String(most)]]));
  const unread = report.unread > 0 ? ` No meter was read on ${number(report.unread)}.` : '';
  return [
    h('p.muted', {}, `From ${moment(report.from)} until ${moment(report.until)}, ${number(report.over)} of ${count(report.transformers, 'transformer')} passed a limit.${unread}`),
    panel('By loss of life', [firstOf(report.list, report.transformers - report.unread), ...exportButtons(`/wear/export?${period}${period.size ? '&' : ''}`, 'wear')], table(report.list, {
      Transformer: t => transformerLink(t.transformer),
      Feeder: t => t.feeder,
      '#Hours read': t => number(t.read_hours),
      '#Hours over the limit': t => number(t.over_hours, 2),
      '#Hours of life used': t => number(t.loss_of_life_hours, 1),
      '#Peak': t => kw(t.peak_kw),
      At: t => moment(t.peak_at),
      '#Nameplate': t => kw(t.nameplate_kw),
      '#Nameplate for rated ageing': t => kw(t.needed_kw),
    }, 'No meter was read in that time.'),
    h('p.muted', {}, 'The last column is the least nameplate at which no quarter-hour would have aged it faster than rated. A limit above the nameplate allows such quarter-hours.')),
  ];
}

/** @param {string} value */
const scopeInput = value => h('input', { name: 'scope', placeholder: 'the whole fleet', value });

/** An order's limit as it stands, and its next step. @param {API.Protection} order */
function limitOf({ limit_kw, present_limit_kw: present, next_step: next, steps }) {
  const under = (/** @type {number | undefined} */ limit) => (limit ? `under ${kw(limit)}` : 'with no limit');
  if (!limit_kw) return '';
  if (next) return `, ${under(present)}, then ${under(next.limit_kw)} from ${moment(next.from)}`;
  return `, ${under(present)}${steps?.length ? ` since ${moment(steps.at(-1)?.from)}` : ''}`;
}

/** @param {API.Protection[]} orders */
const orderTable = orders => table(orders, {
  Order: order => h('span.wraps.anywhere', {}, `${order.id}${order.name ? ` · ${order.name}` : ''}`),
  State: order => badge(order.never_began ? 'never began' : words(order.state), order.state === 'in_force' ? 'active' : ''),
  Scope: order => h('span.wraps.anywhere', {}, scopeName(order.scope) + limitOf(order)),
  From: order => moment(order.start),
  Until: order => (order.never_began ? '–' : order.end ? moment(order.end) : 'no end'),
  'Given by': order => order.operator,
  '': order => h('span.actions', {},
    hasResult(order, now()) && link(`/protection/orders/${order.id}`, 'Result'),
    order.state === 'ended' ? order.ended_by && `ended by ${order.ended_by}`
      : [control('button.small', order.limit_kw ? 'Change limit…' : 'Set a limit…', () => changeLimit(order)), control('button.small', 'End…', () => end(order))]),
}, 'No transformer is protected.');

/** @param {API.Overload[]} list @param {string} ifNone */
const overloadTable = (list, ifNone) => table(list, {
  Transformer: t => transformerLink(t.transformer),
  Feeder: t => t.feeder,
  '#Limit': t => kw(t.limit_kw),
  '#Peak': t => kw(t.peak_kw),
  '#Chance': t => `${number(100 * t.chance)}%`,
  'Most at risk': t => (t.from && t.until ? `${moment(t.from)} to ${moment(t.until)}` : '–'),
  '#Minutes over': t => number(t.over_min),
  '#If protected': t => number(t.protected_over_min),
  Protection: t => [badge(...remedies[t.remedy]), t.protected && badge('on', 'active')],
}, ifNone);

/** @param {string} scope */
function protect(scope) {
  let shownFrozen = false;
  confirmAction({
    title: 'Protect transformers',
    fields: [
      field('Regions, feeders or transformers', scopeInput(scope)),
      field(inZone('Start, if not now'), h('input', { name: 'start', type: 'datetime-local' })),
      field('Hours, unless it is to stand', h('input', { name: 'hours', type: 'number', min: 0.25, max: 8784, step: 'any' })),
      field('Limit in kW on the whole load, if the scope is whole feeders', h('input', { name: 'limit', type: 'number', min: 1, max: 1000000, step: 'any' })),
      field('Name', h('input', { name: 'name', maxlength: 128 })),
    ],
    prepare: async (values, requestID) => {
      const start = values.start ? new Date(parseLocal(values.start)).toISOString() : undefined;
      const order = { scope: await spelt(namesIn(values.scope)), start, duration_min: Math.round(60 * Number(values.hours)), limit_kw: Number(values.limit) || undefined };
      const [overloads, { freeze }] = await Promise.all([api.overloads({ ...order, limit: 1 }), api.status()]);
      const until = Date.parse(start ?? '') + order.duration_min * minuteMs;
      const newlyFrozen = freeze.frozen && !shownFrozen;
      shownFrozen = Boolean(freeze.frozen);
      const passed = Date.parse(start ?? '') < now();
      return {
        consequences: [
          facts({
            Scope: `${scopeName(order.scope)}: ${count(overloads.transformers, 'transformer')}`,
            Begins: passed ? `Now, since ${moment(start)} has passed` : start ? moment(start) : 'Now',
            Lasts: !order.duration_min ? 'Until it is ended' : passed ? `Until ${moment(until)}` : length(order.duration_min) + (start ? `, until ${moment(until)}` : ''),
            'In the next 24 hours': `${number(overloads.likely)} would likely pass a limit, and this would save ${number(overloads.saved)}`,
            ...wholeLoad(overloads),
            'Taking turns': `${freeze.frozen ? 'None is given turns in the freeze. After it, ' : ''}${number(overloads.held_homes)} of ${count(overloads.homes, 'home')}`,
          }),
          incomplete(overloads.missing_shards),
          stricter(overloads),
          atStake(overloads.at_stake, 'this limit'),
          freeze.frozen && h('p.problem', {}, 'New plans are frozen, so this order protects nothing until they are unfrozen.'),
          h('p.muted', {}, 'Overrides, comfort floors, opt-outs and medical exclusions come first. Events can still be called.'),
        ],
        changed: newlyFrozen ? 'New plans have been frozen meanwhile' : '', // the rest are forecasts, and promise nothing
        verb: 'Protect',
        act: () => api.protect({ ...order, name: values.name, request_id: requestID }),
      };
    },
  });
}

/** @param {API.Overloads} overloads the preview of an order */
const wholeLoad = ({ limits }) => Object.fromEntries((limits ?? []).filter(l => l.kind === 'proposed').map(f => [`The whole load, under ${kw(f.limit_kw)}`,
  `${kw(f.peak_kw)} and ${count(f.over_min, 'minute')} over; with this order, ${kw(f.protected_peak_kw)} and ${number(f.protected_over_min)}`]));

/** @param {API.Overloads} overloads the preview of an order */
const stricter = overloads => overloads.stricter?.map(({ id, present_limit_kw }) => h('p.problem', {},
  `Order ${id} already holds this load under ${kw(present_limit_kw ?? 0)}, and the lowest limit applies. To raise that, change the limit of order ${id}.`));

/** @param {API.Protection} old */
function changeLimit(old) {
  confirmAction({
    title: `Change the limit of order ${old.id}`,
    fields: field('Limit in kW on the whole load', h('input', { name: 'limit', type: 'number', min: 1, max: 1000000, step: 'any', required: true, value: old.present_limit_kw || '' })),
    prepare: async (values, requestID) => {
      if (!values.limit) return notYet('Fill in the limit.', 'Confirm');
      const present = (await api.protections()).find(order => order.id === old.id);
      if (present?.state !== 'scheduled' && present?.state !== 'in_force') throw new Error(`order ${old.id} has ${present?.ended_by ? `been ended or changed by ${present.ended_by}` : 'ended'}`);
      // A start that has just passed means now.
      const start = Math.max(Date.parse(old.start), Math.floor(now() / minuteMs - 1) * minuteMs);
      const order = {
        scope: old.scope, start: new Date(start).toISOString(), limit_kw: Number(values.limit), replaces: old.id,
        duration_min: old.end ? Math.round((Date.parse(old.end) - start) / minuteMs) : 0,
      };
      const overloads = await api.overloads({ ...order, limit: 1 });
      return {
        consequences: [
          facts({ Now: scopeName(old.scope) + limitOf(present), Until: old.end ? moment(old.end) : 'it is ended', ...wholeLoad(overloads) }),
          incomplete(overloads.missing_shards),
          stricter(overloads),
          atStake(overloads.at_stake, 'this limit'),
          h('p.muted', {}, `A new order takes its place, with no gap${present.next_step ? ', and with none of its later steps' : ''}.`),
        ],
        changed: '', // its figures are forecasts, and promise nothing
        verb: `Hold it under ${kw(order.limit_kw)}`,
        act: () => api.protect({ ...order, name: old.name, request_id: requestID }),
      };
    },
  });
}

/** @param {API.Protection} order */
function end(order) {
  confirmAction({
    title: `End order ${order.id}`,
    prepare: async (_, requestID) => ({
      consequences: [facts({ Scope: scopeName(order.scope) }), h('p', {}, Date.parse(order.start) > now()
        ? `It would start at ${moment(order.start)}, and will now never begin.` : 'Its homes will be let go one at a time, over two hours, unless another order covers them.')],
      verb: 'End protection',
      act: () => api.endProtection(order.id, { requestID, version: undefined }),
    }),
  });
}
