// The dialogs that change an event.

import * as api from '../api.js';
import { confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { clock, length, moment, mw, number } from '../format.js';
import { facts, field, select } from '../widgets.js';
import { promiseText } from './promises.js';
import { eventName } from './shared.js';

const lengthsOfChange = [15, 30, 60, 90, 120];

/**
 * Tries a change on the event as it is now, which may not be as the screen had it, and makes it only to that revision.
 * @param {API.Event} shown @param {API.ChangeRequest} change @param {string} verb
 * @returns {Promise<import('../dialog.js').Proposal>}
 */
async function prepareChange({ id, revision }, change, verb) {
  const result = await api.changeEvent({ id }, { ...change, dry_run: true });
  const { event, former_revision = revision } = result;
  if (result.unchanged) return { consequences: h('p', {}, `There is nothing to cancel: ${event.cancelled ? 'it has been cancelled' : 'the cut is over'}.`), verb, act: false };
  const [extending, uncut] = [(change.by_min ?? 0) > 0, !event.promises?.length];
  const addedKW = result.booked_kw + result.moving_kw;
  const meanwhile = event.changes?.slice(revision - 1, former_revision - 1) ?? [];
  return {
    consequences: [
      meanwhile.map(made => h('p.problem', {}, `${made.by} has changed this event meanwhile. ${changeName(made)}, at ${clock(made.at)}.`)),
      facts({
        'Cut ends': uncut ? 'no cut is left, so the event is cancelled' : `${moment(event.end)}, not ${clock(result.former_end)}`,
        'Given up': !extending && (result.given_up ?? []).map(promise => h('div', {}, promiseText(promise))),
        'In the added minutes': extending && `${mw(addedKW)} admitted, against ${mw(event.admitted_kw)} at the call`,
        'Homes replanned': number(result.homes),
        'Last plan ends': Boolean(result.recovered_by) && `about ${moment(result.recovered_by)}`,
      }),
      h('p.muted', {}, 'Homes that have been held restart in turns, not together. One that cannot be reached follows the plan that it holds.')],
    verb: uncut ? 'Cancel the event' : verb,
    act: async () => {
      const { unchanged } = await api.changeEvent({ id, revision: former_revision }, { ...change, shown_kw: extending ? addedKW : undefined });
      if (unchanged) throw new Error('the cut ended meanwhile');
    },
  };
}

/** @param {API.Change} change */
export const changeName = ({ cancel, by_min = 0 }) => (cancel ? 'Cancelled' : `${by_min > 0 ? 'Extended' : 'Shortened'} by ${length(Math.abs(by_min))}`);

/** @param {API.Event} event @param {1 | -1} sign */
export function move(event, sign) {
  const verb = sign > 0 ? 'Extend' : 'Shorten';
  confirmAction({
    title: `${verb} ${eventName(event)}`,
    fields: field('By', select('minutes', lengthsOfChange.map(minutes => [minutes, length(minutes)]), 30)),
    prepare: ({ minutes }, requestID) => prepareChange(event, { request_id: requestID, by_min: sign * Number(minutes) }, `${verb} by ${length(Number(minutes))}`),
  });
}

/** @param {API.Event} event */
export function cancel(event) {
  confirmAction({
    title: `Cancel ${eventName(event)}`,
    grave: true,
    prepare: (_, requestID) => prepareChange(event, { request_id: requestID, cancel: true }, 'Cancel the event'),
  });
}

/** Calls what is left of an event that a restore suspended. @param {API.Event} event */
export function confirmEvent(event) {
  confirmAction({
    title: `Confirm ${eventName(event)}`,
    prepare: async (_, requestID) => ({
      consequences: [
        facts({ 'Cut ends': moment(event.unconfirmed_end), Asked: event.shed ? 'all that can be shed' : mw(event.asked_kw) }),
        h('p.muted', {}, 'What is left of it is called as a new event, which may be scaled down or refused. Check first that nobody cancelled it after the backup.')],
      verb: 'Confirm the event',
      act: async () => {
        const result = await api.changeEvent(event, { request_id: requestID, confirm: true });
        location.hash = `#/events/${result.event.id}`;
      },
    }),
  });
}
