// What an event's settlement adds up to.

import * as api from '../api.js';
import { h } from '../dom.js';
import { count, minuteMs, number } from '../format.js';
import { ago, empty, explain, exportButtons, facts, panel, table } from '../widgets.js';
import { heldRows } from './rulings.js';
import { inNoRow } from './shared.js';

/** Adding up every home of a large event is costly. So the screen does not wait for it, and asks again only after this many times as long as it took. */
const restFactor = 30;
/** It does wait this long, so that a quick total is there from the start. */
const patienceMs = 150;

/**
 * Returns what gives the last answer about an event, and asks again when that is due.
 * @template T
 * @param {(event: number) => Promise<T>} ask
 */
export function atLeisure(ask) {
  /** @type {{event: number, dueAt: number, value?: T, problem?: string}} */
  let latest = { event: 0, dueAt: 0 };
  return async (/** @type {number} */ event) => {
    if (latest.event !== event) latest = { event, dueAt: 0 };
    const [mine, began] = [latest, performance.now()];
    if (began >= mine.dueAt) {
      mine.dueAt = Infinity;
      const asked = ask(event)
        .then(value => Object.assign(mine, { value, problem: '' }), error => { mine.problem = explain(error); })
        .then(() => { mine.dueAt = began + Math.min(restFactor * (performance.now() - began), minuteMs); });
      await Promise.race([asked, new Promise(resolve => setTimeout(resolve, patienceMs))]);
    }
    return mine;
  };
}

const totalOf = atLeisure(api.settlementTotal);

/** @param {number} value */
const kwh = value => `${number(value, 1)} kWh`;

/** @param {API.Event} event one whose cut has been measured */
export async function settlementPanel({ id }) {
  const { value: total, problem } = await totalOf(id);
  return panel('Settlement', [total && h('span', {}, 'added up ', ago(total.as_of)), ...exportButtons(api.path`/events/${id}/settlement?`, `settlement-event-${id}`)],
    h('p.problem', {}, problem),
    total && heldRows(total),
    !total ? empty('Adding up…') : h('div.columns.even.settlement', {},
      facts({
        Settled: `${kwh(total.settled_kwh)} in ${count(total.homes, 'row')}, ${total.provisional ? `${number(total.provisional)} of them provisional` : 'all final'}`,
        ...total.holdouts ? { 'Left out': `${kwh(total.holdout_kwh ?? 0)} of that, for ${count(total.holdouts, 'home')} that showed the baseline and earn what like homes did` } : {},
        ...total.scaled_by ? { 'Scaled by': `${number(total.scaled_by, 3)}, to the report’s total` } : {},
        'In no row': Math.abs(total.unsettled_kwh) < 0.05 ? kwh(0) : `${kwh(total.unsettled_kwh)}. ${inNoRow(total.unsettled_kwh, kwh)}`,
        'Delivered in all': kwh(total.cut_kwh),
      }),
      h('div.scroll.short', {}, table(total.feeders, { Feeder: part => part.feeder, '#Rows': part => number(part.homes), '#Settled': part => kwh(part.settled_kwh) }))));
}
