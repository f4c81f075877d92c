// What feeders will draw when their power returns.

import * as api from '../api.js';
import { legend, timeChart } from '../chart.js';
import { h } from '../dom.js';
import { count, kw, minuteMs, moment, number, parseLocal } from '../format.js';
import { ago, answerTo, empty, field, following, heading, inZone, panel, search, table, tile, transformerLink } from '../widgets.js';
import { firstOf, incomplete, namesIn, spelt } from './shared.js';

/** Of the ratings that would not be passed, the nearest so many are shown. */
const ratingsShown = 5;

/** @param {URLSearchParams} query */
export async function pickup(query) {
  const [scope, at, out] = ['scope', 'at', 'out'].map(name => query.get(name) ?? '');
  const names = namesIn(scope);
  const draw = async () => describe(await api.pickup({ scope: await spelt(names), at: at ? new Date(parseLocal(at)).toISOString() : undefined, out_min: Number(out) || undefined }));
  return [
    heading('When power returns', 'What feeders will draw if they are closed at a given time.'),
    search('form.panel.row', '/protection/pickup',
      field('Feeders, regions or transformers', h('input', { name: 'scope', required: true, value: scope })),
      field(inZone('Closed at, if not now'), h('input', { name: 'at', type: 'datetime-local', value: at })),
      field('Minutes without power, to suppose an outage', h('input', { name: 'out', type: 'number', min: 1, max: 43200, value: out })),
      h('button', {}, 'Show')),
    names.length > 0 && await answerTo(() => following(draw, () => minuteMs)),
  ];
}

/** @param {API.PickupForecast} forecast */
function describe(forecast) {
  const standing = [incomplete(forecast.missing_shards), h('p.muted.age', {}, 'This was worked out ', ago(forecast.as_of), '.')];
  if (!forecast.out_since) return [...standing, empty(`Of ${count(forecast.transformers, 'transformer')}, none seems to be without power.`)];
  /** @param {(step: API.PickupStep) => number} kwOf */
  const steps = kwOf => (forecast.load ?? []).map(step => ({ from: Date.parse(step.from), until: Date.parse(step.from) + 15 * minuteMs, value: kwOf(step) }));
  const series = [
    { name: 'Expected', look: 'actual', steps: steps(step => step.load_kw) },
    { name: 'With no turns', look: 'limit', steps: steps(step => step.uncontrolled_kw) },
    { name: 'With no outage', look: 'baseline', steps: steps(step => step.usual_kw) },
  ];
  const all = series[0].steps;
  return [
    ...standing,
    ...(forecast.ratings ?? []).filter((rated, i) => i < ratingsShown || rated.peak_kw > rated.limit_kw).map(({ name, limit_kw, peak_kw, peak_at }) => (peak_kw > limit_kw
      ? h('p.problem', {}, `The peak would pass the rating of ${name}, which is ${kw(limit_kw)}. It reaches ${kw(peak_kw)} from ${moment(peak_at)}.`)
      : h('p.muted', {}, `The rating of ${name} is ${kw(limit_kw)}. It reaches ${kw(peak_kw)}.`))),
    h('div.tiles', {},
      tile('Peak', kw(forecast.peak_kw), `from ${moment(forecast.peak_at)}; ${kw(forecast.uncontrolled_peak_kw)} with no turns`),
      tile('Without power', number(forecast.out), `of ${count(forecast.transformers, 'transformer')}, since ${moment(forecast.out_since)}`),
      tile('Will take turns', number(forecast.taking_turns), `of ${count(forecast.devices, 'device')}`),
      tile('Would pass a limit', number(forecast.over_limit), 'if no plan took over', forecast.over_limit > 0 ? 'warning' : '')),
    panel('Load by quarter-hour', legend(series), timeChart({ unit: 'kW', series, share: 1, span: { from: all[0].from, until: all[all.length - 1].until } })),
    panel('The most loaded', firstOf(forecast.list, forecast.out), table(forecast.list, {
      Transformer: t => transformerLink(t.transformer),
      Feeder: t => t.feeder,
      '#Limit': t => kw(t.limit_kw),
      '#Peak': t => kw(t.peak_kw),
      From: t => moment(t.peak_at),
      '#With no turns': t => kw(t.uncontrolled_peak_kw),
    }, '')),
  ];
}
