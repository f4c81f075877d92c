// Plan and call: what is available, what it does to the load, and what limits it.

import * as api from '../api.js';
import { columnChart, legend, timeChart } from '../chart.js';
import { confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { clock, kw, length, minuteMs, moment, mw, number, parseLocal, perHome, words } from '../format.js';
import { now, zone } from '../session.js';
import { control, empty, explain, facts, field, heading, panel, search, table, tile, transformerLink } from '../widgets.js';
import { incomplete, scopeName } from './shared.js';

const noticeMin = 10;
const usualLengths = [60, 120, 180, 240];

/** The form's fields. @param {URLSearchParams} query @param {API.Fleet} fleet */
function readForm(query, fleet) {
  const scope = query.getAll('scope');
  const inScope = (fleet.feeders ?? []).filter(f => !scope.length || scope.includes(f.name) || scope.includes(f.region ?? ''));
  const homes = inScope.reduce((sum, feeder) => sum + feeder.homes, 0);
  const eachHome = (/** @type {string} */ name) => (1000 * Number(query.get(name))) / Math.max(homes, 1);
  const typed = query.get('start');
  return {
    scope,
    name: query.get('name') ?? '',
    minutes: Number(query.get('minutes') ?? 120),
    ask: eachHome('mw'),
    least: eachHome('least_mw'),
    ceiling: Number(query.get('ceiling')),
    start: () => new Date(typed ? parseLocal(typed) : (Math.ceil(now() / minuteMs) + noticeMin) * minuteMs).toISOString(),
  };
}

/** @typedef {ReturnType<typeof readForm>} Form */

/** @param {Form} form @param {number[]} lengths @param {number} ask */
async function previewOf(form, lengths, ask) {
  const preview = await api.preview({ scope: form.scope, start: form.start(), durations_min: lengths, ask_kw_per_home: ask, rebound_ceiling_pct: form.ceiling });
  const offers = preview.offers ?? [];
  return { ...preview, offers, chosen: offers[lengths.indexOf(form.minutes)] };
}

/** @param {URLSearchParams} query */
export async function plan(query) {
  const fleet = await api.fleet();
  const form = readForm(query, fleet);
  return [
    heading('Plan and call', 'The real planner works this out, and reserves nothing until you call.'),
    h('div.with-side', {}, formOf(query, form, fleet),
      h('div.stack', {}, await outlook(query, form).catch(error => h('p.problem', {}, explain(error))))),
  ];
}

/** @param {URLSearchParams} query @param {Form} form @param {API.Fleet} fleet */
function formOf(query, form, fleet) {
  /** @param {string} name @param {import('../dom.js').Attributes} attributes */
  const input = (name, attributes) => h('input', { name, value: query.get(name) ?? undefined, ...attributes });
  const feeders = fleet.feeders ?? [];
  const names = new Set([...feeders.flatMap(feeder => feeder.region || []), ...feeders.map(feeder => feeder.name)]);
  const element = search('form.panel.stack', '/plan',
    field('Name', input('name', { maxlength: 128, placeholder: 'optional' })),
    field(`Start, in ${zone()}`, [input('start', { type: 'datetime-local' }), h('span.muted', {}, `Blank is ${noticeMin} minutes after the call.`)]),
    field('Length, minutes', input('minutes', { type: 'number', min: 1, max: 720, value: form.minutes, required: true })),
    field('Ask, MW', input('mw', { type: 'number', min: 0, step: 'any', placeholder: 'all that is available' })),
    field('Refuse below, MW', input('least_mw', { type: 'number', min: 0, step: 'any', placeholder: 'no minimum' })),
    field('Feeder ceiling in recovery, %', input('ceiling', { type: 'number', min: 1, max: 1000, placeholder: '100' })),
    h('fieldset', {}, h('legend.label', {}, 'Scope: none ticked is the whole fleet'), h('div.choices', {}, [...names].map(name =>
      h('label', {}, h('input', { type: 'checkbox', name: 'scope', value: name, checked: form.scope.includes(name) }), name)))),
    h('button', { id: 'preview' }, 'Update the preview'));
  // What is called must be what the form says, so an edit takes the button away until the preview is updated.
  element.oninput = () => document.getElementById('call')?.replaceChildren(h('span.muted', {}, 'Update the preview to call.'));
  return element;
}

/** @param {URLSearchParams} query @param {Form} form */
async function outlook(query, form) {
  const lengths = [...new Set([...usualLengths, form.minutes])].sort((a, b) => a - b);
  const [available, asked] = await Promise.all([previewOf(form, lengths, 0), form.ask ? previewOf(form, [form.minutes], form.ask) : null]);
  const offer = (asked ?? available).chosen;
  const ask = form.ask || offer.firm_kw_per_home;
  const withLength = (/** @type {number} */ minutes) =>
    `#/plan?${new URLSearchParams([...[...query].filter(([name]) => name !== 'minutes'), ['minutes', String(minutes)]])}`;
  return [
    incomplete(available.missing_shards),
    h('div.tiles', {},
      tile(`Firm for ${length(form.minutes)}`, mw(offer.firm_kw), perHome(offer.firm_kw_per_home), offer.firm_kw_per_home < 0.99 * ask ? 'warning' : 'active'),
      tile('Homes given a plan', plannedHomes(offer), `of ${number(available.homes)} in scope`),
      tile('Cut from', clock(available.start), `last plan ends ${moment(offer.recovered_by)}`),
      h('div.tile.centred', { id: 'call' }, ask > 0 ? control('button.primary.large', 'Call this event…', () => call(form, ask)) : 'Nothing is available.')),
    h('div.columns.even', {},
      panel('Available against length', 'firm in every 15 minutes', columnChart(available.offers.map(each => ({
        label: length(each.duration_min), text: mw(each.firm_kw), value: each.firm_kw, href: withLength(each.duration_min), chosen: each === available.chosen,
      })))),
      loadPanel(offer, Date.parse(available.start))),
    limitPanel(offer),
  ];
}

/** @param {API.Offer} offer @param {number} start */
function loadPanel(offer, start) {
  const points = offer.load ?? [];
  /** @param {(point: API.LoadPoint) => number} kwOf */
  const steps = kwOf => points.map(point => ({ from: Date.parse(point.at), until: Date.parse(point.at) + 15 * minuteMs, value: kwOf(point) / 1000 }));
  const series = [
    { name: 'No event', look: 'baseline', steps: steps(point => point.baseline_kw) },
    { name: 'Predicted', look: 'actual', steps: steps(point => point.predicted_kw) },
  ];
  const all = series[0].steps;
  return panel('Load through recovery', legend(series), all.length === 0 ? empty('Nothing would be planned.') : timeChart({
    unit: 'MW', series, share: 0.38, span: { from: all[0].from, until: all[all.length - 1].until }, shaded: { from: start, until: start + offer.duration_min * minuteMs },
  }));
}

/** @param {API.Offer} offer */
function limitPanel(offer) {
  const reasons = Object.entries(offer.limited ?? {}).sort(([, a], [, b]) => b - a).map(([reason, count]) => `${words(reason)}: ${number(count)}`);
  return panel('Limiting transformers', reasons.join(' · '), h('div.scroll.short', {}, table(offer.limits, {
    Transformer: limit => transformerLink(limit.transformer),
    Feeder: limit => limit.feeder,
    '#Offers': limit => kw(limit.offered_kw),
    Reason: limit => h('span.prose', {}, limit.detail),
  }, 'Every transformer can give its share.')));
}

/** @param {Form} form @param {number} ask kW a home */
function call(form, ask) {
  confirmAction({
    title: 'Call this event',
    prepare: async (_, requestID) => {
      const { chosen, homes, start } = await previewOf(form, [form.minutes], ask);
      /** @type {API.Call} */
      const request = {
        request_id: requestID, name: form.name, scope: form.scope, start, duration_min: form.minutes,
        ask_kw_per_home: ask, min_kw_per_home: form.least, rebound_ceiling_pct: form.ceiling,
      };
      return {
        consequences: facts({
          Scope: `${scopeName(form.scope)}, ${number(homes)} homes`,
          Cut: `${moment(start)} to ${clock(Date.parse(start) + form.minutes * minuteMs)}`,
          Asked: `${mw(ask * homes)} (${perHome(ask)})`,
          Expected: `${mw(chosen.firm_kw)} ${chosen.planned_homes ? `from ${number(chosen.planned_homes)} homes` : ''}`,
          'Refused below': form.least > 0 && mw(form.least * homes),
          'Last plan ends': moment(chosen.recovered_by),
        }),
        verb: `Call ${mw(ask * homes)} from ${number(homes)} homes`,
        act: async () => { location.hash = `#/events/${(await api.callEvent(request)).id}`; },
      };
    },
  });
}

/** Plans wait until an earlier event has made way. @param {API.Offer} offer */
const plannedHomes = offer => (offer.planned_homes === 0 && offer.firm_kw > 0 ? 'later' : number(offer.planned_homes));
