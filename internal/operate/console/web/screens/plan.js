// Plan and call: what is available, what it does to the load, and what limits it.

import * as api from '../api.js';
import { columnChart, legend, timeChart } from '../chart.js';
import { confirmAction } from '../dialog.js';
import { byID, h, update } from '../dom.js';
import { between, clock, clockToSecond, count, day, inOneUnit, kw, length, minuteMs, moment, mw, number, parseLocal, perHome, words } from '../format.js';
import { now } from '../session.js';
import { ago, control, empty, explain, facts, field, heading, inZone, outOfRange, panel, queryOf, table, tile, transformerLink, unfinished } from '../widgets.js';
import { firmOf, mostMW, parseShape, remarks, shapeHint, stepLines, unusualTerms } from './peaks.js';
import { callSeries } from './series.js';
import { firstOf, incomplete, namesIn, scopeName, spelt } from './shared.js';

const noticeMin = 10;
/** A blank start is booked as its dialog showed it, unless that now leaves less notice than this. */
const leastNoticeMin = 2;
/** For a little longer than this, the servers keep the plans of a preview for its call. */
const quoteMs = 45_000;
const usualLengths = [60, 120, 180, 240];
/** With so many homes a preview takes long enough for an estimate to be shown first, and for the other lengths to be only estimates. */
const manyHomes = 50_000;
let estimates = false;

/** The form's fields. @param {URLSearchParams} query */
function readForm(query) {
  const typed = query.get('start');
  return {
    name: query.get('name') ?? '',
    minutes: Number(query.get('minutes') ?? 120),
    shape: () => parseShape(query.get('shape') ?? ''),
    namesTyped: Boolean(query.get('transformers')),
    askKW: 1000 * Number(query.get('mw')),
    asksForNothing: Boolean(query.get('mw')) && !(Number(query.get('mw')) > 0),
    /** What a preview and a call have in common. A blank start moves on with the clock. */
    terms: () => ({
      scope: scopeOf(query),
      start: new Date(typed ? parseLocal(typed) : (Math.ceil(now() / minuteMs) + noticeMin) * minuteMs).toISOString(),
      min_kw: 1000 * Number(query.get('least_mw')),
      rebound_ceiling_pct: Number(query.get('ceiling')),
      no_holdout: query.has('no_holdout'),
    }),
  };
}

/** @typedef {ReturnType<typeof readForm>} Form */

/** @param {Form} form @param {number} minutes @param {number} askKW zero for all that is available @param {AbortSignal} [unwanted] */
async function previewOf(form, minutes, askKW, unwanted, estimate = false, terms = form.terms()) {
  const shape = form.shape();
  if (form.namesTyped) terms.scope = await spelt(terms.scope);
  const preview = await api.preview({ ...terms, ...(shape ? { shape } : { durations_min: [minutes], ask_kw: askKW, ...(estimate && { estimate }) }) }, unwanted);
  const [offer] = preview.offers ?? [];
  return { ...preview, terms, offer, firmKW: firmOf(offer, askKW, terms.min_kw) };
}

/** @typedef {Awaited<ReturnType<typeof previewOf>>} Preview */

const formNow = () => /** @type {HTMLFormElement} */ (byID('plan'));

/** Ends at each preview and edit, so that none is worked out for, or shown beside, a form that it is not for. */
let wanted = new AbortController();
addEventListener('hashchange', () => wanted.abort());
addEventListener('mended', () => document.querySelector('#outlook > .problem:not(:empty)') && showOutlook());

/** The form is drawn at once and then left alone. Only the outlook beside it waits for the planner. @param {URLSearchParams} query */
export async function plan(query) {
  const fleet = await api.fleet();
  estimates = fleet.homes >= manyHomes;
  setTimeout(() => location.hash.startsWith('#/plan') && formNow() && showOutlook());
  return [
    heading('Plan and call', 'The real planner works this out, and books nothing until you call.',
      control('button.series', 'Call a series of peaks…', seriesFromForm)),
    h('div.with-side', {}, formOf(query, fleet), h('div.stack', { id: 'outlook' })),
  ];
}

function seriesFromForm() {
  if (unfinished(formNow())) return void formNow().reportValidity();
  const query = queryOf(formNow());
  const [date, first] = query.get('start')?.split('T') ?? [];
  callSeries(scopeOf(query), { ...Object.fromEntries(query), ...(date && { date, first, second: '' }) });
}

/** Takes the outlook away, and keeps the form in the address, where a reload finds it. @param {import('../dom.js').Content} text */
function withdrawOutlook(text) {
  const partial = unfinished(formNow());
  if (!partial) history.replaceState(null, '', `#/plan?${queryOf(formNow())}`);
  update(byID('outlook'), h('div.panel', { id: 'call' }, partial ? h('p.problem', {}, partial) : empty(text)));
  wanted.abort();
  wanted = new AbortController();
  return wanted.signal;
}

async function showOutlook() {
  const [unwanted, place] = [withdrawOutlook(['Working out the preview, which was asked for ', ago(new Date(now()).toISOString()), '…']), byID('outlook')];
  const content = await outlook(readForm(queryOf(formNow())), unwanted).catch(error => h('p.problem', {}, explain(error)));
  if (!unwanted.aborted) update(place, content);
}

/** @param {number} minutes */
async function chooseLength(minutes) {
  /** @type {HTMLInputElement} */ (formNow().elements.namedItem('minutes')).value = String(minutes);
  await showOutlook();
  // The column that had the focus went with the old preview.
  if (document.activeElement === document.body) /** @type {SVGElement | null} */ (document.querySelector('#outlook a:has(.chosen)'))?.focus();
}

/** @param {URLSearchParams} query @param {API.Fleet} fleet */
function formOf(query, fleet) {
  /** @param {string} name @param {import('../dom.js').Attributes} attributes */
  const input = (name, attributes) => h('input', { name, value: query.get(name) ?? undefined, ...attributes });
  const feeders = fleet.feeders ?? [];
  const regions = Map.groupBy(feeders, feeder => feeder.region ?? '');
  // A scope that the fleet lacks keeps its box, so that it is refused and not taken for the whole fleet.
  const unknown = query.getAll('scope').filter(name => !regions.has(name) && !feeders.some(feeder => feeder.name === name));
  /** @param {string} name @param {string} kind */
  const choice = (name, kind, look = '') => h(`label.${look}`, {},
    h('input', { type: 'checkbox', name: 'scope', value: name, checked: query.getAll('scope').includes(name) }), name, h('span.muted', {}, kind));
  const onsubmit = (/** @type {Event} */ event) => {
    event.preventDefault();
    // The button is at the foot of a long form, and a refusal is at the head of the answer.
    showOutlook().then(() => document.querySelector('#outlook > :is(.decision, .problem:not(:empty))')?.scrollIntoView({ block: 'center' }));
  };
  return h('form.panel.stack', { id: 'plan', onsubmit, oninput: () => withdrawOutlook('Update the preview to call.') },
    field('Name', input('name', { maxlength: 128, placeholder: 'optional' })),
    field(inZone('Start'), [input('start', { type: 'datetime-local' }), h('span.muted', {}, `Blank is ${noticeMin} minutes after the call.`)]),
    field('Length, minutes', input('minutes', { type: 'number', min: 1, max: 720, value: readForm(query).minutes, required: true })),
    field('Ask, MW', input('mw', { type: 'number', min: 0.001, max: mostMW, step: 'any', placeholder: 'all that is available' })),
    field('Or a shape', [input('shape', {}), h('span.muted', {}, shapeHint)]),
    field('Refuse below, MW', input('least_mw', { type: 'number', min: 0, max: mostMW, step: 'any', placeholder: 'no minimum' })),
    field('Feeder ceiling in recovery, %', input('ceiling', { type: 'number', min: 1, max: 1000, placeholder: '100' })),
    field('No holdout', [input('no_holdout', { type: 'checkbox', checked: query.has('no_holdout') }), h('span.muted', {}, 'Up to 2% more, with a report that is only modelled.')]),
    field('Single transformers', input('transformers', { placeholder: 'ids, with commas between' })),
    h('fieldset', {}, h('legend.label', {}, 'Scope: with none ticked or typed, the whole fleet'), h('div.choices', {},
      [...regions].map(([region, its]) => [
        region !== '' && choice(region, `region of ${count(its.length, 'feeder')}`, 'region'),
        ...its.map(feeder => feeder.name !== region && choice(feeder.name, 'feeder', region && 'within'))]),
      unknown.map(name => choice(name, 'not in the fleet')))),
    h('button', { id: 'preview' }, 'Update the preview'));
}

/** @param {Form} form @param {AbortSignal} unwanted */
async function outlook(form, unwanted) {
  if (form.asksForNothing) return [h('p.decision', {}, 'Ask for more than 0 MW, or leave the ask blank for all that is available.')];
  if (outOfRange(formNow())) return [h('p.problem', {}, outOfRange(formNow()))];
  if (estimates && !form.shape()) await showEstimate(form, unwanted);
  const preview = await previewOf(form, form.minutes, form.askKW, unwanted);
  const { offer } = preview;
  const refused = offer.decision === 'refused';
  const known = form.askKW ? [] : [preview];
  if (!offer.steps) setTimeout(() => addLengths(form, known, unwanted));
  return [
    incomplete(preview.missing_shards),
    h('p.muted', { id: 'preview-age' }, 'This preview was worked out ', ago(preview.as_of), '.'),
    ...remarks(offer),
    h('div.tiles', {},
      tile(`Firm for ${length(offer.duration_min)}${offer.steps ? ', mean' : ''}`, refused ? 'none' : mw(preview.firmKW), `${refused ? 'it would be refused' : perHome(offer.firm_kw_per_home)}, as of ${clockToSecond(preview.as_of)}`, offer.decision === 'admitted' ? 'active' : 'warning'),
      tile('Expected', mw(offer.expected_kw), `${perHome(offer.expected_kw_per_home)} in the worst 15 minutes${offer.confidence_pct ? `; the firm figure has ${offer.confidence_pct}% confidence` : ''}`),
      tile('Homes given a plan', plannedHomes(offer), `of ${number(preview.homes)} in scope`),
      tile('Cut from', clock(preview.start), `${day(preview.start)}${offer.recovered_by ? `; last plan ends ${moment(offer.recovered_by)}` : ''}`),
      h('div.tile.centred', { id: 'call' }, control('button.primary.large', 'Call this event…', () => call(form, preview.firmKW)))),
    h('div.columns.even', {},
      offer.steps ? panel('Steps', 'firm, of what is asked', stepLines(offer.steps)) : panel('Available against length', 'firm in every 15 minutes', h('div', { id: 'lengths' }, lengthChart(form, known))),
      loadPanel(offer, Date.parse(preview.start))),
    limitPanel(offer),
  ];
}

/** It has no button, since only a preview's figure can be confirmed. @param {Form} form @param {AbortSignal} unwanted */
async function showEstimate(form, unwanted) {
  const { offer, firmKW, missing_shards } = await previewOf(form, form.minutes, form.askKW, unwanted, true);
  if (unwanted.aborted) return;
  byID('outlook').prepend(h('div.stack', {}, incomplete(missing_shards), h('div.tiles', {},
    tile(`Estimate for ${length(offer.duration_min)}`, `about ${mw(firmKW)}`, `${perHome(offer.firm_kw_per_home)}; the firm figure follows`))));
}

/** @param {Form} form @param {Preview[]} known */
const unknownLengths = (form, known) => [...new Set([form.minutes, ...usualLengths])].filter(minutes => !known.some(each => each.offer.duration_min === minutes));

/** Works out the other lengths one at a time, and draws each as it comes. @param {Form} form @param {Preview[]} known @param {AbortSignal} unwanted */
async function addLengths(form, known, unwanted) {
  for (const minutes of unknownLengths(form, known)) {
    const problem = await previewOf(form, minutes, 0, unwanted, estimates).then(preview => void known.push(preview), explain);
    const place = document.getElementById('lengths');
    if (unwanted.aborted || !place) return;
    const focused = place.querySelector(':focus')?.getAttribute('data-column');
    update(place, lengthChart(form, known, problem));
    if (focused) /** @type {SVGElement | null} */ (place.querySelector(`[data-column="${focused}"]`))?.focus();
    if (problem) return;
  }
}

/** @param {Form} form @param {Preview[]} known @param {string} [problem] why the rest will not come */
function lengthChart(form, known, problem) {
  const [write, rest] = [inOneUnit(known.map(each => each.firmKW)), unknownLengths(form, known)];
  return [
    known.length > 0 && columnChart(known.toSorted((a, b) => a.offer.duration_min - b.offer.duration_min).map(({ firmKW, estimated, offer: { duration_min } }) => ({
      label: length(duration_min), text: `${estimated ? '≈ ' : ''}${write(firmKW)}`, value: firmKW, choose: () => chooseLength(duration_min), chosen: duration_min === form.minutes,
    }))),
    known.some(each => each.estimated) && h('p.muted', {}, '≈ marks an estimate. Choose a length for its preview.'),
    problem ? h('p.problem', {}, problem) : rest.length > 0 && h('p.muted', {}, `Still to come: ${rest.map(length).join(', ')}.`),
  ];
}

/** @param {API.Offer} offer @param {number} start */
function loadPanel(offer, start) {
  const points = offer.load ?? [];
  /** @param {(point: API.LoadPoint) => number} kwOf */
  const steps = kwOf => points.map(point => ({ from: Date.parse(point.at), until: Date.parse(point.at) + 15 * minuteMs, value: kwOf(point) / 1000 }));
  const series = [
    { name: 'No event', look: 'baseline', steps: steps(point => point.baseline_kw) },
    { name: offer.beside?.length ? 'Predicted, with every event' : 'Predicted', look: 'actual', steps: steps(point => point.predicted_kw) },
  ];
  const all = series[0].steps;
  return panel('Load through recovery', legend(series), all.length === 0 ? empty('Nothing would be planned.') : timeChart({
    unit: 'MW', series, share: 0.38, span: { from: all[0].from, until: all[all.length - 1].until }, shaded: { from: start, until: start + offer.duration_min * minuteMs },
  }));
}

/** @param {API.Offer} offer */
function limitPanel(offer) {
  const reasons = Object.entries(offer.limited ?? {}).sort(([, a], [, b]) => b - a)
    .map(([reason, n]) => h('li', {}, `On ${count(n, 'transformer')}, ${offer.limited_because?.[reason] ?? words(reason)}.`));
  const all = Object.values(offer.limited ?? {}).reduce((sum, n) => sum + n, 0);
  return panel('Limiting transformers', firstOf(offer.limits, all), h('ul.reasons', {}, reasons), h('div.scroll.short', {}, table(offer.limits, {
    Transformer: limit => transformerLink(limit.transformer),
    Feeder: limit => limit.feeder,
    '#Offers': limit => kw(limit.offered_kw),
    Reason: limit => h('span.prose', {}, limit.detail),
  }, 'Every transformer can give its share.', true)));
}

/** Says why a confirmation of one preview does not cover a later one, or returns ''. @param {Preview} confirmed @param {Preview} later */
function whatChanged(confirmed, later) {
  const others = (/** @type {Preview} */ { offer }) => String(offer.beside?.map(other => other.id) ?? '');
  if (later.offer.decision === 'refused') return 'It would now be refused';
  if (later.firmKW < confirmed.firmKW || later.firmKW > 1.1 * confirmed.firmKW) return `It would now give ${mw(later.firmKW)}, and not the ${mw(confirmed.firmKW)} that was shown`;
  return others(later) === others(confirmed) ? '' : 'The events beside it are not those that were shown';
}

/** A blank ask is for all that is available when the dialog is worked out. @param {Form} form @param {number} previewedKW the figure on the page */
function call(form, previewedKW) {
  /** @type {Preview | undefined} */
  let shown;
  /** The start that the dialog gives. A blank one moves on once its quote has lapsed. */
  let shownStart = '';
  confirmAction({
    title: 'Call this event',
    prepare: async (_, requestID, confirming) => {
      const current = form.terms();
      const kept = confirming && (current.start === shownStart || Date.parse(shownStart) - now() >= leastNoticeMin * minuteMs);
      const preview = await previewOf(form, form.minutes, form.askKW, undefined, false, kept ? { ...current, start: shownStart } : current);
      const changed = shown && (whatChanged(shown, preview) || (kept ? '' : `It would now begin at ${clock(preview.start)}, and not at ${clock(shownStart)}`));
      if (confirming && shown && !changed) preview.firmKW = shown.firmKW;
      shown = preview;
      const { offer: chosen, firmKW, homes, start, terms, missing_shards } = preview;
      const refused = chosen.decision === 'refused';
      const ask = chosen.steps ? { shape: form.shape() } : form.askKW ? { ask_kw: form.askKW } : { all_available: true };
      /** @type {API.Call} */
      const request = { ...terms, ...ask, request_id: requestID, name: form.name, duration_min: chosen.duration_min, shown_kw: firmKW };
      const [lapsesAt, cut, lastEnd] = [Date.parse(preview.as_of) + quoteMs, h('span'), h('span')];
      const keepCurrent = () => {
        shownStart = now() < lapsesAt ? terms.start : form.terms().start;
        const later = Date.parse(shownStart) - Date.parse(terms.start);
        update(cut, between(Date.parse(start) + later, Date.parse(start) + later + chosen.duration_min * minuteMs));
        update(lastEnd, moment(chosen.recovered_by && Date.parse(chosen.recovered_by) + later));
      };
      keepCurrent();
      return {
        changed,
        lapsesAt,
        keepCurrent,
        consequences: [
          facts({
            Name: form.name !== '' && form.name,
            Scope: `${scopeName(terms.scope)}, ${count(homes, 'home')}`,
            Cut: cut,
            Asked: chosen.steps ? stepLines(chosen.steps) : form.askKW ? mw(form.askKW) : 'all that is available',
            'Refused below': terms.min_kw > 0 && mw(terms.min_kw),
            Promised: !refused && mw(firmKW),
            'Homes given a plan': !refused && plannedHomes(chosen),
            'Last plan ends': !refused && lastEnd,
            ...unusualTerms(terms),
          }),
          Boolean(missing_shards) && incomplete(missing_shards),
          !refused && firmKW !== previewedKW && h('p.moved', {}, `The preview said ${mw(previewedKW)}. This is from the latest readings and events.`),
          ...remarks(chosen)],
        verb: refused ? 'Call' : `Call ${mw(firmKW)} from ${plannedHomes(chosen) === 'later' ? 'some' : plannedHomes(chosen)} of ${count(homes, 'home')}`,
        act: !refused && (async () => {
          const event = await api.callEvent(request);
          if (event.decision === 'refused') throw new Error(`nothing was called. ${event.reason?.replace(/\.$/, '')}`);
          location.hash = `#/events/${event.id}`;
        }),
      };
    },
  });
}

/** Plans wait until an earlier event has made way. @param {API.Offer} offer */
const plannedHomes = offer => (offer.planned_homes === 0 && offer.firm_kw > 0 ? 'later' : number(offer.planned_homes));

/** @param {URLSearchParams} query */
function scopeOf(query) {
  return [...query.getAll('scope'), ...namesIn(query.get('transformers') ?? '')];
}
