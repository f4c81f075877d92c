// What is admitted for an event, which an extension can make differ from one part of the cut to the next.

import { clock, mw } from '../format.js';

/** The MW admitted, as a chart's steps. @param {API.Event} event */
export const promises = event => (event.promises ?? []).map(({ from, until, admitted_kw }) => ({ from: Date.parse(from), until: Date.parse(until), value: admitted_kw / 1000 }));

/** @param {API.Promise} promise */
export const promiseText = ({ from, until, admitted_kw }) => `${mw(admitted_kw)} from ${clock(from)} to ${clock(until)}`;

/** The mean kW admitted for the part of the cut between two moments. @param {API.Event} event @param {number} from @param {number} until */
export function admittedBetween(event, from, until) {
  const parts = promises(event).map(step => ({ kw: 1000 * step.value, ms: Math.max(0, Math.min(until, step.until) - Math.max(from, step.from)) }));
  return parts.reduce((sum, { kw, ms }) => sum + kw * ms, 0) / Math.max(1, parts.reduce((sum, { ms }) => sum + ms, 0));
}

/** One figure, a range, or a dash if there is no cut. @param {API.Event} event */
export function admittedRange(event) {
  const all = (event.promises ?? []).map(promise => promise.admitted_kw);
  return all.length ? [...new Set([mw(Math.min(...all)), mw(Math.max(...all))])].join(' to ') : '–';
}
