// What is admitted for an event, which an extension can make differ from one part of the cut to the next.

import { alwaysMW, clock, kw } from '../format.js';

/** All of an event's figures are in one unit: MW, unless it is a shed or that would leave a promise only one figure. @param {API.Event} event */
export function unitOf({ shed, asked_kw, promises }) {
  const small = [asked_kw, ...(promises ?? []).map(promise => promise.admitted_kw)].some(value => value > 0 && value < 10);
  return shed || small ? { name: 'kW', kw: 1, write: kw } : { name: 'MW', kw: 1000, write: alwaysMW };
}

/** The target that stands, if the call's ask has been moved. @param {API.Event} event */
export const targetOf = event => event.changes?.map(change => change.target).filter(target => target && target.decision !== 'refused').at(-1);

/** The ask that stands. One for all that there is has no figure unless it was given something. @param {API.Event} event */
export function askedFor(event) {
  const { asked_kw } = targetOf(event) ?? event;
  return event.shed || (event.call.all_available && asked_kw === 0) ? 'all' : unitOf(event).write(asked_kw);
}

/** The kW admitted, where that is known, as a chart's steps. @param {API.Event} event */
export const promises = event => (event.promises ?? []).filter(promise => !promise.pending)
  .map(({ from, until, admitted_kw }) => ({ from: Date.parse(from), until: Date.parse(until), value: admitted_kw }));

/** @param {API.Event} event @param {API.Promise} promise */
export const promiseText = (event, { from, until, admitted_kw, pending }) => `${pending ? 'still being planned' : unitOf(event).write(admitted_kw)} from ${clock(from)} to ${clock(until)}`;

/** The mean kW admitted for the part of the cut between two moments. @param {API.Event} event @param {number} from @param {number} until */
export function admittedBetween(event, from, until) {
  const parts = promises(event).map(step => ({ kw: step.value, ms: Math.max(0, Math.min(until, step.until) - Math.max(from, step.from)) }));
  return parts.reduce((sum, { kw, ms }) => sum + kw * ms, 0) / Math.max(1, parts.reduce((sum, { ms }) => sum + ms, 0));
}

/** One figure, a range, or a dash if there is no cut. @param {API.Event} event */
export function admittedRange(event) {
  const all = promises(event).map(step => step.value);
  return all.length ? [...new Set([Math.min(...all), Math.max(...all)].map(unitOf(event).write))].join(' to ') : '–';
}
