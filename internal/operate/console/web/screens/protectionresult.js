// What an order saved, and which transformers still passed their limits.

import * as api from '../api.js';
import { h } from '../dom.js';
import { count, kw, moment, number } from '../format.js';
import { answerTo, badge, empty, exportButtons, heading, link, panel, table, tile, transformerLink } from '../widgets.js';
import { daysForm, periodOf, scopeName } from './shared.js';

const most = 100;

/** @type {Record<API.ProtectedTransformer['outcome'], [string, import('../widgets.js').Tone]>} */
const outcomes = {
  saved: ['Saved', 'good'], eased: ['Eased', 'warning'], brief: ['Over briefly', 'warning'],
  underrated: ['A higher limit would do', 'warning'], too_small: ['Needs a larger unit', 'critical'],
};

/** @param {URLSearchParams} query @param {string} id */
export async function protectionResult(query, id) {
  return [
    heading(`What order ${id} did`, 'By each transformer’s meter. With no days given, it covers the order’s last 24 hours.', link('/protection', 'Protection')),
    daysForm(api.path`/protection/orders/${id}`, query),
    await answerTo(async () => {
      const period = periodOf(query);
      const result = await api.protectionResult(id, new URLSearchParams([...period, ['limit', String(most)]]));
      return [...summary(result), result.unread < result.transformers && transformerPanel(result, `${api.path`/protections/${id}/result/export`}?${period}${period.size ? '&' : ''}`)];
    }),
  ];
}

/** The orders that ran longest in the last day, so that one which has just taken another's place does not hide it. @param {API.Protection[]} orders @param {number} now */
export function ranLately(orders, now) {
  const mostSummed = 4;
  const ranFor = (/** @type {API.Protection} */ { start, end }) => Math.min(now, Date.parse(end ?? '9999')) - Math.max(Date.parse(start), now - 24 * 3_600_000);
  return orders.filter(order => hasResult(order, now) && ranFor(order) > 0).sort((a, b) => ranFor(b) - ranFor(a)).slice(0, mostSummed).sort((a, b) => a.id - b.id);
}

/** @param {API.Protection} order @param {number} now */
export const hasResult = (order, now) => !order.never_began && Date.parse(order.start) < Math.min(now, Date.parse(order.end ?? '9999'));

/** An order's result in one line. @param {API.Protection} order */
export async function resultInBrief({ id }) {
  const result = await api.protectionResult(String(id), new URLSearchParams({ limit: '1' }));
  return result.unread < result.transformers && h(result.too_small ? 'p.problem.last-result' : 'p.last-result', {},
    `From ${moment(result.from)} until ${moment(result.until)}, order ${id} saved ${count(result.saved, 'transformer')}. `,
    `In that time ${number(result.over)} still passed a limit, and of those ${number(result.too_small)} ${result.too_small === 1 ? 'needs' : 'need'} a larger unit. `, link(`/protection/orders/${id}`, 'See which'));
}

/** @param {API.ProtectionResult} result */
function summary(result) {
  const { order, transformers, unread } = result;
  return [
    h('p.muted', {}, `${order.name ? `${order.name}: ` : ''}${scopeName(order.scope)}, from ${moment(result.from)} until ${moment(result.until)}. Given by ${order.operator}.`),
    unread === transformers ? empty('No meter has been read for a quarter-hour of that time.') : h('div.tiles', {},
      tile('Saved', number(result.saved), `of ${count(transformers - unread, 'transformer')}${unread ? `; ${number(unread)} more had no meter read` : ''}`, result.saved ? 'good' : ''),
      tile('Still passed a limit', number(result.over), '', result.over ? 'warning' : ''),
      tile('Need a larger unit', number(result.too_small), 'of those', result.too_small ? 'critical' : ''),
      tile('Minutes over, in all', number(result.over_min), `about ${number(result.free_over_min)} if homes had run freely`)),
  ];
}

/** @param {API.ProtectionResult} result @param {string} exported */
function transformerPanel({ order, list, saved, over }, exported) {
  return panel((list?.length ?? 0) < saved + over ? `The worst ${most} of ${number(saved + over)}` : 'Transformers', exportButtons(exported, `protection-${order.id}`),
    table(list, {
      Transformer: t => transformerLink(t.transformer),
      Feeder: t => t.feeder,
      Outcome: t => badge(...outcomes[t.outcome]),
      '#Limit': t => kw(t.limit_kw),
      '#Peak': t => kw(t.peak_kw),
      '#Minutes over': t => number(t.over_min),
      '#Minutes if free': t => number(t.free_over_min),
      '#Nameplate': t => kw(t.nameplate_kw),
      '#Nameplate needed': t => kw(t.needed_kw),
    }, 'None passed its limit, and none was likely to.'),
    h('p.muted', {}, '“If free” is what was to be expected with no plans, by the homes’ models. Trust it more in the total than for one transformer.'));
}
