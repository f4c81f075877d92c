// Tonight's overloads, and the orders that keep transformers under their limits.

import * as api from '../api.js';
import { confirmAction } from '../dialog.js';
import { byID, h } from '../dom.js';
import { clock, count, kw, length, moment, number, parseLocal, startOfDay, words } from '../format.js';
import { refresh } from '../session.js';
import { badge, control, exportButtons, facts, field, heading, inZone, later, link, panel, search, table, tile, transformerLink } from '../widgets.js';
import { limitsPanel } from './ratings.js';
import { incomplete, namesIn, scopeName } from './shared.js';

const most = 100;
const againMs = 500;
let lists = 0;

/** @type {Record<API.Overload['remedy'], [string, import('../widgets.js').Tone]>} */
const remedies = { saved: ['Saves it', 'good'], eased: ['Eases it', 'warning'], beyond: ['Cannot save it', 'critical'] };

/** @param {URLSearchParams} query */
export async function protection(query) {
  const typed = query.get('scope') ?? '';
  const orders = await api.protections();
  return [
    heading('Protection', 'Homes take turns where and when a transformer would pass its limit, with no event.',
      link('/protection/ratings', 'Ratings'),
      link('/protection/pickup', 'When power returns'), link('/protection/wear', 'The season’s wear'), control('button.primary', 'Protect…', () => protect(typed))),
    panel('Orders', '', orderTable(orders)),
    search('form.panel.row', '/protection', field('Regions, feeders or transformers', scopeInput(typed)), h('button', {}, 'Show')),
    await later('Working out the next 24 hours…', tonight(typed)),
  ];
}

/** @param {string} typed a scope @returns {Promise<HTMLElement>} */
async function tonight(typed) {
  const overloads = await api.overloads({ scope: namesIn(typed), limit: most, at_once: true });
  const [list, id] = [overloads.list ?? [], `tonight-${++lists}`];
  // If the screen has been left or drawn afresh by then, nothing has this id.
  if (overloads.pending) setTimeout(() => byID(id) && tonight(typed).then(next => byID(id)?.replaceWith(next), refresh), againMs);
  return h('div.stack', { id },
    Boolean(overloads.pending) && h('p.problem', {}, `These figures are not complete: ${count(overloads.pending ?? 0, 'transformer')} still being worked out…`),
    incomplete(overloads.missing_shards),
    h('div.tiles', {},
      tile('Likely to pass a limit', number(overloads.likely), `of ${count(overloads.transformers, 'transformer')}, until ${moment(overloads.until)}`, overloads.likely > 0 ? 'warning' : ''),
      tile('Protection would save', number(overloads.saved), 'of those'),
      tile('Minutes over, in all', number(overloads.over_min), `${number(overloads.protected_over_min)} with protection`),
      tile('Homes that would take turns', number(overloads.held_homes), `of ${number(overloads.homes)}`)),
    limitsPanel(overloads),
    panel(list.length < most ? 'The next 24 hours' : `The worst ${most} in the next 24 hours`, `with no protection, as of ${clock(overloads.as_of)}`,
      overloadTable(list, overloads.pending ? 'None so far.' : 'None is likely to pass its limit.')));
}

/** @param {URLSearchParams} query */
export async function wear(query) {
  const [from, until] = ['from', 'until'].map(name => query.get(name) ?? '');
  const period = new URLSearchParams();
  if (from) period.set('from', new Date(startOfDay(from)).toISOString());
  if (until) period.set('until', new Date(startOfDay(until, 1)).toISOString());
  const report = await api.wear(new URLSearchParams([...period, ['limit', String(most)]]));
  const unread = report.unread > 0 ? ` No meter was read on ${number(report.unread)}.` : '';
  return [
    heading('Wear', `From ${moment(report.from)} until ${moment(report.until)}, ${number(report.over)} of ${count(report.transformers, 'transformer')} passed a limit.${unread}`),
    search('form.panel.row', '/protection/wear',
      field('From', h('input', { name: 'from', type: 'date', value: from })),
      field('Through', h('input', { name: 'until', type: 'date', value: until })),
      h('button', {}, 'Show')),
    panel('By loss of life', exportButtons(`/wear/export?${period}${period.size ? '&' : ''}`, 'wear'), table(report.list, {
      Transformer: t => transformerLink(t.transformer),
      Feeder: t => t.feeder,
      '#Hours read': t => number(t.read_hours),
      '#Hours over the limit': t => number(t.over_hours, 2),
      '#Hours of life used': t => number(t.loss_of_life_hours, 1),
      '#Peak': t => kw(t.peak_kw),
      At: t => moment(t.peak_at),
      '#Nameplate': t => kw(t.nameplate_kw),
      '#Would need': t => kw(t.needed_kw),
    }, 'No meter was read in that time.')),
  ];
}

/** @param {string} value */
const scopeInput = value => h('input', { name: 'scope', placeholder: 'the whole fleet', value });

/** @param {API.Protection[]} orders */
const orderTable = orders => table(orders, {
  Order: order => `${order.id}${order.name ? ` · ${order.name}` : ''}`,
  State: order => badge(words(order.state), order.state === 'in_force' ? 'active' : ''),
  Scope: order => scopeName(order.scope) + (order.limit_kw ? `, under ${kw(order.limit_kw)}` : ''),
  From: order => moment(order.start),
  Until: order => (order.end ? moment(order.end) : 'no end'),
  'Given by': order => order.operator,
  '': order => (order.state === 'ended' ? order.ended_by && `ended by ${order.ended_by}` : control('button.small', 'End…', () => end(order))),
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
  confirmAction({
    title: 'Protect transformers',
    fields: [
      field('Regions, feeders or transformers', scopeInput(scope)),
      field(inZone('Start, if not now'), h('input', { name: 'start', type: 'datetime-local' })),
      field('Hours, unless it is to stand', h('input', { name: 'hours', type: 'number', min: 0.25, max: 8784, step: 0.25 })),
      field('Limit in kW on the whole load, if the scope is whole feeders', h('input', { name: 'limit', type: 'number', min: 1, max: 1000000, step: 'any' })),
      field('Name', h('input', { name: 'name', maxlength: 128 })),
    ],
    prepare: async (values, requestID) => {
      const start = values.start ? new Date(parseLocal(values.start)).toISOString() : undefined;
      const order = { scope: namesIn(values.scope), start, duration_min: Math.round(60 * Number(values.hours)), limit_kw: Number(values.limit) || undefined };
      const overloads = await api.overloads({ ...order, limit: 1 });
      return {
        consequences: [
          facts({
            Scope: `${scopeName(order.scope)}: ${count(overloads.transformers, 'transformer')}`,
            Lasts: order.duration_min ? length(order.duration_min) : 'Until it is ended',
            'In the next 24 hours': `${number(overloads.likely)} would likely pass a limit, and this would save ${number(overloads.saved)}`,
            ...Object.fromEntries((overloads.limits ?? []).filter(l => l.kind === 'proposed').map(f => [`The whole load, under ${kw(f.limit_kw)}`,
              `${kw(f.peak_kw)} and ${count(f.over_min, 'minute')} over; with this order, ${kw(f.protected_peak_kw)} and ${number(f.protected_over_min)}`])),
            'Taking turns': `${number(overloads.held_homes)} of ${count(overloads.homes, 'home')}`,
          }),
          h('p.muted', {}, 'Overrides, comfort floors, opt-outs and medical exclusions come first. Events can still be called.'),
        ],
        changed: '', // these are forecasts, and promise nothing
        verb: 'Protect',
        act: () => api.protect({ ...order, name: values.name, request_id: requestID }),
      };
    },
  });
}

/** @param {API.Protection} order */
function end(order) {
  confirmAction({
    title: `End order ${order.id}`,
    prepare: async (_, requestID) => ({
      consequences: [facts({ Scope: scopeName(order.scope) }), h('p', {}, 'Its homes will be let go one at a time, over two hours, unless another order covers them.')],
      verb: 'End protection',
      act: () => api.endProtection(order.id, { requestID, version: undefined }),
    }),
  });
}
