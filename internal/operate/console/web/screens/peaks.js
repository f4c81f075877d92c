// Shaped asks, and the dialogs that amend an event and call a series of peaks.

import * as api from '../api.js';
import { confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { clock, count, dateOf, length, moment, mw, parseLocal, startOfDay, words } from '../format.js';
import { now } from '../session.js';
import { facts, field, inZone, table } from '../widgets.js';
import { admittedRange } from './promises.js';
import { eventName } from './shared.js';

const mostPeaks = 14;
export const shapeHint = 'Steps of minutes=MW, such as 60=400, 120=800. It replaces the length and the ask.';

/** @param {string} typed @returns {API.AskStep[] | undefined} nothing if it is blank */
export function parseShape(typed) {
  const steps = typed.split(',').filter(part => part.trim()).map(part => {
    const [minutes, ask, ...rest] = part.split('=').map(Number);
    if (!Number.isInteger(minutes) || minutes < 1 || !(ask > 0) || rest.length) throw new Error(`“${part.trim()}” is not a step; write whole minutes and MW, as 60=400`);
    return { for_min: minutes, ask_kw: 1000 * ask };
  });
  return steps.length ? steps : undefined;
}

/** @param {API.AnsweredStep[] | null | undefined} steps */
export const stepLines = steps => (steps ?? []).map(step => h('div.step', {}, `${mw(step.admitted_kw)} of ${mw(step.asked_kw)} from ${clock(step.from)} to ${clock(step.until)}`));

/** @param {string} blank what an empty field means @param {number} [minutes] */
const askFields = (blank, minutes) => [
  h('div.pair', {},
    field('Length, minutes', h('input', { name: 'minutes', type: 'number', min: 1, max: 720, placeholder: blank, value: minutes })),
    field('Ask, MW', h('input', { name: 'mw', type: 'number', min: 0.001, step: 'any', placeholder: blank }))),
  field('Or a shape', [h('input', { name: 'shape' }), h('span.muted', {}, shapeHint)]),
];

/** @param {Record<string, string>} typed */
function askOf(typed) {
  const shape = parseShape(typed.shape);
  return shape ? { shape } : { duration_min: typed.minutes ? Number(typed.minutes) : undefined, ask_kw: typed.mw ? 1000 * Number(typed.mw) : undefined };
}

/** @param {string} text @param {string} verb */
const notYet = (text, verb) => ({ consequences: h('p.muted', {}, text), verb, act: /** @type {false} */ (false) });

/** Changes the start or the ask of an event that has yet to begin. @param {API.Event} shown */
export function amend(shown) {
  const { id } = shown;
  confirmAction({
    title: `Amend ${eventName(shown)}`,
    fields: [field(inZone('Start'), h('input', { name: 'start', type: 'datetime-local' })), askFields('as it is')],
    prepare: async (typed, requestID) => {
      const amendment = { ...askOf(typed), start: typed.start ? new Date(parseLocal(typed.start)).toISOString() : undefined };
      if (Object.values(amendment).every(value => value === undefined)) return notYet('Fill in what is to change.', 'Amend');
      const { event, preview, former_revision } = await api.changeEvent({ id }, { request_id: requestID, amend: amendment, dry_run: true });
      const [offer] = preview?.offers ?? [];
      return {
        consequences: [
          facts({
            Now: `${admittedRange(event)} from ${moment(event.call.start)} to ${clock(event.end)}`,
            'In its place': `${mw(offer.firm_kw)} for ${length(offer.duration_min)} from ${moment(preview?.start)}`,
            Steps: Boolean(offer.steps) && stepLines(offer.steps),
          }),
          offer.decision !== 'admitted' && h('p.problem.decision', {}, `This would be ${words(offer.decision)}. ${offer.reason}`),
          h('p.muted', {}, 'It goes on under a new number. If the change is refused, the event stands as it was.')],
        verb: `Amend to ${mw(offer.firm_kw)}`,
        act: offer.decision !== 'refused' && (async () => {
          const made = await api.changeEvent({ id, revision: former_revision }, { request_id: requestID, amend: amendment, shown_kw: offer.firm_kw });
          if (made.event.decision === 'refused') throw new Error(`nothing was changed. ${made.event.reason?.replace(/\.$/, '')}`);
          location.hash = `#/events/${made.event.id}`;
        }),
      };
    },
  });
}

/** The starts of a day's peaks on some days running, at the same local times. @param {Record<string, string>} typed */
function startsOf({ date, first, second, days }) {
  return Array.from({ length: Math.min(Number(days), mostPeaks) }, (_, n) => new Date(Date.parse(date) + n * 86_400_000).toISOString().slice(0, 10))
    .flatMap(day => [first, second].filter(Boolean).map(time => new Date(parseLocal(`${day}T${time}`)).toISOString()));
}

/** Calls one or two peaks a day, which share what there is. @param {string[]} scope @param {number} [minutes] the length to offer */
export function callSeries(scope, minutes) {
  confirmAction({
    title: `Call a series of peaks in ${scope.join(', ') || 'the whole fleet'}`,
    fields: [
      h('div.pair', {},
        field('First day', h('input', { name: 'date', type: 'date', value: dateOf(startOfDay(dateOf(now()), 1)) })),
        field('Days running', h('input', { name: 'days', type: 'number', min: 1, max: 7, value: 1 }))),
      field(inZone('First peak'), h('input', { name: 'first', type: 'time', value: '06:00' })),
      field(inZone('Second peak, if any'), h('input', { name: 'second', type: 'time', value: '16:00' })),
      askFields('', minutes)],
    prepare: async (typed, requestID) => {
      const ask = askOf(typed);
      if (!typed.date || !(ask.shape || (ask.duration_min && ask.ask_kw))) return notYet('Fill in the first day, and a length and an ask or else a shape.', 'Call');
      const series = { request_id: requestID, peaks: startsOf(typed).map(start => ({ ...ask, scope, start })) };
      const previews = ((await api.callSeries({ ...series, dry_run: true })).previews ?? []).map(({ start, offers }) => ({ start, offer: (offers ?? [])[0] }));
      return {
        consequences: [
          table(previews, { Start: each => moment(each.start), '#Firm': each => mw(each.offer.firm_kw), Answer: each => words(each.offer.decision) }, ''),
          h('p.muted', {}, 'These are estimates, since each peak is decided on top of those before it.')],
        verb: `Call ${count(previews.length, 'peak')}`,
        act: previews.some(each => each.offer.decision !== 'refused') && (async () => {
          await api.callSeries(series);
          location.hash = '#/';
        }),
      };
    },
  });
}
