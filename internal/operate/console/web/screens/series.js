// The dialog that calls a series of peaks.

import * as api from '../api.js';
import { confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { count, dateOf, minuteMs, moment, mw, parseLocal, startOfDay, words } from '../format.js';
import { now, session } from '../session.js';
import { facts, field, inZone, table } from '../widgets.js';
import { askFields, askOf, firmOf, mostMW, notYet, remarks, unusualTerms } from './peaks.js';

/** @typedef {{peak: API.Peak, offer: API.Offer}} Answered */

/** Calls one or two peaks a day, which share what there is. @param {string[]} scope @param {Record<string, string>} given what the fields begin with */
export function callSeries(scope, given) {
  /** @param {string} name @param {import('../dom.js').Attributes} attributes */
  const input = (name, attributes) => h('input', { name, ...attributes, value: given[name] ?? attributes.value });
  confirmAction({
    title: `Call a series of peaks in ${scope.join(', ') || 'the whole fleet'}`,
    fields: [
      field('Name, to which each peak adds its number', input('name', { maxlength: 125, placeholder: 'optional' })),
      h('div.pair', {},
        field('First day', input('date', { type: 'date', value: dateOf(startOfDay(dateOf(now()), 1)) })),
        field('Days running', input('days', { type: 'number', min: 1, max: 7, value: 1, required: true }))),
      h('div.pair', {},
        field(inZone('First peak'), input('first', { type: 'time', value: '06:00' })),
        field(inZone('Second peak, if any'), input('second', { type: 'time', value: '16:00' }))),
      askFields('', given),
      h('div.pair', {},
        field('Refuse a peak below, MW', input('least_mw', { type: 'number', min: 0, max: mostMW, step: 'any', placeholder: 'no minimum' })),
        field('Feeder ceiling in recovery, %', input('ceiling', { type: 'number', min: 1, max: 1000, placeholder: '100' }))),
      field('No holdout', input('no_holdout', { type: 'checkbox', checked: Boolean(given.no_holdout) }))],
    prepare: async (typed, requestID) => {
      const peaks = peaksOf(scope, typed);
      if (peaks.length === 0) return notYet('Fill in the first day, a time, and a length and an ask or else a shape.', 'Call');
      const all = (await answers(peaks, requestID)).sort((a, b) => a.peak.start.localeCompare(b.peak.start));
      const called = all.filter(isCalled);
      return {
        held: true,
        consequences: [
          table(all, { Start: each => moment(each.peak.start), '#Firm': each => (isCalled(each) ? mw(figure(each)) : '–'), Answer: each => words(each.offer.decision) }, ''),
          Object.keys(unusualTerms(peaks[0])).length > 0 && facts(unusualTerms(peaks[0])),
          all.filter(({ offer }) => remarks(offer).some(Boolean)).map(({ peak, offer }) => h('div', {}, h('b', {}, moment(peak.start)), remarks(offer)))],
        verb: called.length === 0 ? 'Call' : `Call ${called.length < all.length ? `${called.length} of ` : ''}${count(all.length, 'peak')}`,
        act: called.length > 0 && (() => book(called, requestID)),
      };
    },
  });
}

/** @param {Answered} answered */
const isCalled = ({ offer }) => offer.decision !== 'refused';
/** @param {Answered} answered */
const figure = ({ peak, offer }) => firmOf(offer, peak.ask_kw, peak.min_kw);

/** A day's peaks on some days running, at the same local times. @param {string[]} scope @param {Record<string, string>} typed @returns {API.Peak[]} */
function peaksOf(scope, typed) {
  const ask = askOf(typed);
  const minutes = ask.shape?.reduce((sum, step) => sum + step.for_min, 0) ?? (ask.ask_kw && ask.duration_min);
  if (!typed.date || !minutes) return [];
  const starts = Array.from({ length: Number(typed.days) }, (_, n) => dateOf(startOfDay(typed.date, n)))
    .flatMap(day => [typed.first, typed.second].filter(Boolean).map(time => parseLocal(`${day}T${time}`))).sort((a, b) => a - b);
  const clash = starts.find((start, i) => start < starts[i - 1] + minutes * minuteMs);
  if (clash) throw new Error(`the peak at ${moment(clash)} would begin before the one before it ends`);
  return starts.map((start, i) => ({
    ...ask, scope, start: new Date(start).toISOString(), name: typed.name && `${typed.name} ${i + 1}`,
    min_kw: 1000 * Number(typed.least_mw), rebound_ceiling_pct: Number(typed.ceiling), no_holdout: Boolean(typed.no_holdout),
  }));
}

/** A peak that is shown as refused is not sent, so the rest are tried again without it. @param {API.Peak[]} peaks @param {string} requestID @returns {Promise<Answered[]>} */
async function answers(peaks, requestID) {
  const { previews } = await api.callSeries({ request_id: requestID, peaks, dry_run: true });
  const all = (previews ?? []).map(({ offers }, i) => ({ peak: peaks[i], offer: (offers ?? [])[0] }));
  const rest = all.filter(isCalled).map(each => each.peak);
  return rest.length === 0 || rest.length === all.length ? all : [...all.filter(each => !isCalled(each)), ...await answers(rest, requestID)];
}

/** @param {Answered[]} called @param {string} requestID */
async function book(called, requestID) {
  const { events } = await api.callSeries({ request_id: requestID, peaks: called.map(each => ({ ...each.peak, shown_kw: figure(each) })) });
  const refused = (events ?? []).filter(event => event.decision === 'refused');
  const why = refused.map(event => `The peak at ${moment(event.call.start)} was refused. ${event.reason}`).join(' ');
  if (refused.length === called.length) throw new Error(`nothing was called. ${why}`);
  if (why) session.notice = `Only ${called.length - refused.length} of ${count(called.length, 'peak')} could be called. ${why}`;
  location.hash = '#/';
}
