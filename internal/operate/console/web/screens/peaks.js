// Asks and their answers, and the dialog that amends an event.

import * as api from '../api.js';
import { confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { asWritten, clock, dateOf, length, moment, mw, parseLocal, words } from '../format.js';
import { facts, field, inZone, link } from '../widgets.js';
import { admittedRange } from './promises.js';
import { eventName } from './shared.js';

export const mostMW = 1_000_000;
const [mostMinutes, mostSteps] = [720, 48];
export const shapeHint = 'Steps of minutes=MW, such as 60=400, 120=800. It replaces the length and the ask.';

/** @param {string} typed @returns {API.AskStep[] | undefined} nothing if it is blank */
export function parseShape(typed) {
  const steps = typed.split(',').filter(part => part.trim()).map(part => {
    const [minutes, ask, ...rest] = part.split('=').map(Number);
    if (!Number.isInteger(minutes) || minutes < 1 || !(ask > 0 && ask <= mostMW) || rest.length) throw new Error(`“${part.trim()}” is not a step; write whole minutes and MW, as 60=400`);
    return { for_min: minutes, ask_kw: 1000 * ask };
  });
  if (steps.length > mostSteps || steps.reduce((sum, step) => sum + step.for_min, 0) > mostMinutes) throw new Error(`a shape has at most ${mostSteps} steps, and lasts at most ${length(mostMinutes)}`);
  return steps.length ? steps : undefined;
}

/** @param {API.AnsweredStep[] | null | undefined} steps */
export const stepLines = steps => (steps ?? []).map(step => h('div.step', {}, `${mw(step.admitted_kw)} of ${mw(step.asked_kw)} from ${clock(step.from)} to ${clock(step.until)}`));

/** An offer's figure as it is shown and confirmed. Rounded up, it would be more than a call could get. @param {API.Offer} offer */
export const firmOf = ({ firm_kw, steps }, askKW = 0, minKW = 0) => (steps || (askKW && firm_kw >= askKW - 0.001) ? firm_kw : Math.max(asWritten(firm_kw), Math.min(minKW, firm_kw)));

/** How a call would be answered, unless in full, and the events that it comes on top of. @param {API.Offer} offer */
export function remarks({ decision, reason, beside }) {
  return [
    decision !== 'admitted' && h('p.problem.decision', {}, `This would be ${words(decision)}. ${reason}`),
    ...(beside ?? []).map(other => h('p.beside', {}, 'It comes on top of ', link(`/events/${other.id}`, eventName(other)),
      `, which draws on the same homes: ${moment(other.call.start)} to ${clock(other.end)}.`)),
  ];
}

/** What a call changes from the usual, as facts. @param {{rebound_ceiling_pct?: number, no_holdout?: boolean}} call */
export const unusualTerms = ({ rebound_ceiling_pct: pct, no_holdout }) => ({
  ...(pct && pct !== 100 && { 'Feeder ceiling': `${pct}% of its no-event peak, in recovery${pct > 100 ? ', which allows a new peak' : ''}` }),
  ...(no_holdout && { Holdout: 'none, so its report is only modelled' }),
});

/** @param {string} blank what an empty field means @param {Record<string, string>} given */
export const askFields = (blank, given = {}) => [
  h('div.pair', {},
    field('Length, minutes', h('input', { name: 'minutes', type: 'number', min: 1, max: mostMinutes, placeholder: blank, value: given.minutes })),
    field('Ask, MW', h('input', { name: 'mw', type: 'number', min: 0.001, max: mostMW, step: 'any', placeholder: blank, value: given.mw }))),
  field('Or a shape', [h('input', { name: 'shape', value: given.shape }), h('span.muted', {}, shapeHint)]),
];

/** @param {Record<string, string>} typed */
export function askOf(typed) {
  const shape = parseShape(typed.shape);
  return shape ? { shape } : { duration_min: typed.minutes ? Number(typed.minutes) : undefined, ask_kw: typed.mw ? 1000 * Number(typed.mw) : undefined };
}

/** @param {string} text @param {string} verb */
export const notYet = (text, verb) => ({ consequences: h('p.muted', {}, text), verb, act: /** @type {false} */ (false) });

/** Changes the start or the ask of an event that has yet to begin. @param {API.Event} shown */
export function amend(shown) {
  const { id } = shown;
  const start = `${dateOf(Date.parse(shown.call.start))}T${clock(shown.call.start)}`;
  confirmAction({
    title: `Amend ${eventName(shown)}`,
    fields: [
      field(inZone('Start'), h('input', { name: 'start', type: 'datetime-local', value: start })), askFields('as it is'),
      field('Refuse the change below, MW', h('input', { name: 'least_mw', type: 'number', min: 0.001, max: mostMW, step: 'any', placeholder: shown.call.min_kw || shown.call.min_kw_per_home ? 'as it is' : 'no minimum' }))],
    prepare: async (typed, requestID) => {
      const amendment = { ...askOf(typed), start: typed.start && typed.start !== start ? new Date(parseLocal(typed.start)).toISOString() : undefined, min_kw: 1000 * Number(typed.least_mw) || undefined };
      if (Object.values(amendment).every(value => value === undefined)) return notYet('Fill in what is to change.', 'Amend');
      const { event, preview, former_revision } = await api.changeEvent({ id }, { request_id: requestID, amend: amendment, dry_run: true });
      const [offer] = preview?.offers ?? [];
      const [firmKW, refused] = [offer.decision === 'admitted' ? offer.firm_kw : firmOf(offer, 0, offer.min_kw), offer.decision === 'refused'];
      return {
        held: true,
        consequences: [
          facts({
            Now: `${admittedRange(event)} from ${moment(event.call.start)} to ${clock(event.end)}`,
            'In its place': !refused && `${mw(firmKW)} for ${length(offer.duration_min)} from ${moment(preview?.start)}`,
            'Refused below': Boolean(offer.min_kw) && mw(offer.min_kw ?? 0),
            Steps: Boolean(offer.steps) && stepLines(offer.steps),
            ...unusualTerms(event.call),
          }),
          offer.decision !== 'admitted' && h('p.problem.decision', {}, `This would be ${words(offer.decision)}. ${offer.reason}`),
          h('p.muted', {}, 'It goes on under a new number. If the change is refused, the event stands as it was.')],
        verb: refused ? 'Amend' : `Amend to ${mw(firmKW)}`,
        act: !refused && (async () => {
          const made = await api.changeEvent({ id, revision: former_revision }, { request_id: requestID, amend: amendment, shown_kw: firmKW });
          if (made.event.decision === 'refused') throw new Error(`nothing was changed. ${made.event.reason?.replace(/\.$/, '')}`);
          location.hash = `#/events/${made.event.id}`;
        }),
      };
    },
  });
}
