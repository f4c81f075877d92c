// The ratings of feeders and substations, and what is expected under them.

import * as api from '../api.js';
import { confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { between, kw, moment, mw, number } from '../format.js';
import { badge, control, field, heading, link, panel, table } from '../widgets.js';
import { firstOf, typedName } from './shared.js';

/** @param {{limit_kw?: number}} row */
const rated = row => (row.limit_kw ? kw(row.limit_kw) : '–');

export async function ratings() {
  const { substations, feeders } = await api.ratings();
  /** @param {string} name */
  const tonight = name => link(`/protection?${new URLSearchParams({ scope: typedName(name) })}`, name);
  return [
    heading('Ratings', 'Events’ recovery keeps to these. Homes take turns for them only under a protection order.'),
    panel('Substations', '', table(substations, {
      Substation: row => tonight(row.name), '#Rating': rated, '': row => control('button.small', 'Rate…', () => rate('substation', row)),
    }, 'No feeder has been given a substation.')),
    panel('Feeders', '', table(feeders, {
      Feeder: row => tonight(row.name), Substation: row => row.substation ?? '–', '#Rating': rated, '': row => control('button.small', 'Change…', () => rate('feeder', row)),
    }, 'No transformer is enrolled.')),
  ];
}

/** @param {'feeder' | 'substation'} kind @param {API.FeederRating} row */
function rate(kind, { name, substation, limit_kw }) {
  confirmAction({
    title: `Rate ${kind} ${name}`,
    fields: [
      field('Rating in kW, or blank for none', h('input', { name: 'limit', type: 'number', min: 1, max: 1000000, step: 'any', value: limit_kw ?? '' })),
      ...(kind === 'feeder' ? [field('Substation', h('input', { name: 'substation', maxlength: 128, value: substation ?? '' }))] : []),
    ],
    prepare: async (values, requestID) => {
      // What was left alone is not sent, since a colleague may have changed it after the page was drawn.
      const row = { name, limit_kw: Number(values.limit) === (limit_kw ?? 0) ? undefined : Number(values.limit) };
      const moved = kind === 'feeder' && values.substation.trim() !== (substation ?? '');
      const change = kind === 'feeder' ? { feeders: [{ ...row, substation: moved ? values.substation.trim() : undefined }] } : { substations: [row] };
      const { changes, needs_confirming, at_stake, version } = await api.tryRatings(change);
      const words = changes?.length ? `It will have ${changes[0].change}.` : 'Nothing will change.';
      return {
        consequences: [
          h('p', {}, words),
          (needs_confirming ?? []).map(doubt => h('p.problem', {}, `Note that ${doubt.message}.`)),
          atStake(at_stake, 'a lower rating')],
        verb: 'Set rating',
        act: () => api.rate(change, { requestID, version }),
      };
    },
  });
}

/** @param {API.CutAtStake[] | null | undefined} cuts @param {string} under */
export const atStake = (cuts, under) => (cuts ?? []).map(cut => h('p.problem.at-stake', {}, link(`/events/${cut.event}`, cut.name || `Event ${cut.event}`),
  ` has ${mw(cut.admitted_kw)} admitted from ${between(cut.start, cut.end)}, and may fall short under ${under}.`));

/** @param {API.Overloads} overloads */
export function limitsPanel({ limits }) {
  const worst = limits?.slice(0, 100) ?? [];
  return worst.length > 0 && panel('Feeders, substations and orders’ limits', [firstOf(worst, limits?.length ?? 0), 'in the next 24 hours'], h('div.scroll.short', {}, table(worst, {
    'Whole load of': l => `${l.kind} ${l.name}`,
    '#Limit': l => kw(l.limit_kw),
    '#Peak': l => kw(l.peak_kw),
    At: l => (l.peak_at ? moment(l.peak_at) : '–'),
    '#Minutes over': l => number(l.over_min),
    '#Peak if protected': l => kw(l.protected_peak_kw),
    Protection: l => (l.protected_over_min ? badge(`Leaves ${number(l.protected_over_min)} minutes`, 'critical') : l.over_min ? badge('Saves it', 'good') : '–'),
  })));
}
