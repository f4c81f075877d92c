// An event's report beside what house meters show.

import * as api from '../api.js';
import { h } from '../dom.js';
import { clock, number, power } from '../format.js';
import { badge, empty, facts, panel, table } from '../widgets.js';
import { atLeisure } from './settlement.js';

const checkOf = atLeisure(api.meterCheck);

/** @type {Record<API.MeterCheck['verdict'], [string, import('../widgets.js').Tone]>} */
const verdicts = {
  waiting: ['not read yet', ''], no_baseline: ['no baseline', ''], unclear: ['unclear', ''],
  agree: ['agree', 'good'], less: ['show less', 'critical'], more: ['show more', 'warning'],
};

/** @param {API.FeederCheck | API.MeterCheck} part */
const metered = part => (part.homes_read ? `${power(part.metered_kw)} ± ${power(part.error_kw)}` : '–');

/** @param {API.Event} event one whose cut has been measured */
export async function meterCheckPanel({ id }) {
  const { value: check, problem } = await checkOf(id);
  return panel('House meters', check ? badge(...verdicts[check.verdict]) : '',
    h('p.problem', {}, problem),
    check ? h('p.muted.meter-check', {}, check.message) : empty('Not checked yet.'),
    check && check.homes_read > 0 && h('div.columns.even', {},
      h('div', {},
        facts({ Reported: power(check.reported_kw), 'By the meters': metered(check) }),
        table(check.hours, {
          'Hour from': hour => clock(hour.at), '#Baseline': hour => power(hour.baseline_kw), '#Load': hour => power(hour.load_kw),
          '#By the meters': hour => power(hour.metered_kw), '#Reported': hour => power(hour.reported_kw),
        })),
      h('div.scroll.short', {}, table(check.feeders, {
        Feeder: part => part.feeder, '#Homes read': part => number(part.homes_read), '#By the meters': metered,
        '#Reported': part => (part.homes_read ? power(part.reported_kw) : '–'), Meters: part => badge(...verdicts[part.verdict]),
      }))));
}
