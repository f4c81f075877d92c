// The dialogs that change an event.

import * as api from '../api.js';
import { confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { clock, length, minuteMs, moment, number } from '../format.js';
import { facts, field, select } from '../widgets.js';
import { promiseText, targetOf, unitOf } from './promises.js';
import { eventName } from './shared.js';

const lengthsOfChange = [15, 30, 60, 90, 120];

/**
 * Tries a change on the event as it is now, which may not be as the screen had it, and makes it only to that revision.
 * @param {API.Event} shown @param {API.ChangeRequest} change @param {{terms?: string}} last what its dialog showed last
 * @returns {Promise<import('../dialog.js').Proposal>}
 */
async function prepareChange({ id, revision }, change, last) {
  const result = await api.changeEvent({ id }, { ...change, dry_run: true });
  const { event, former_revision = revision } = result;
  if (result.unchanged) return { consequences: h('p', {}, `There is nothing to cancel: ${event.cancelled ? 'it has been cancelled' : 'the cut is over'}.`), verb: 'Cancel the event', act: false };
  const [extending, uncut] = [(change.by_min ?? 0) > 0, !event.promises?.length];
  const { write } = unitOf(event);
  const addedKW = result.booked_kw + result.moving_kw;
  const target = targetOf(event);
  const meanwhile = event.changes?.slice(revision - 1, former_revision - 1) ?? [];
  const verb = uncut || change.cancel ? 'Cancel the event' : `${extending ? 'Extend' : 'Shorten'} by ${length(Math.abs(Date.parse(event.end) - Date.parse(result.former_end ?? '')) / minuteMs)}`;
  // A cancel takes off all that is left, so a minute less of it is no news. A colleague's change is.
  const [before, terms] = [last.terms, (last.terms = `${former_revision} ${verb}`)];
  return {
    held: extending,
    consequences: [
      meanwhile.map(other => h('p.problem', {}, `${other.by} has changed this event meanwhile. ${changeName(event, other)}, at ${clock(other.at)}.`)),
      facts({
        'Cut ends': uncut ? 'no cut is left, so the event is cancelled' : `${moment(event.end)}, not ${clock(result.former_end)}`,
        'Given up': !extending && (result.given_up ?? []).map(promise => h('div', {}, promiseText(event, promise))),
        'Homes stay cut': Boolean(result.taken_over_by) && `emergency cut ${result.taken_over_by} begins sooner`,
        'In the added minutes': extending && `${write(addedKW)} admitted, against ${write(target?.admitted_kw ?? event.steps?.at(-1)?.admitted_kw ?? event.admitted_kw)} ${target ? 'as its target' : 'at the call'}`,
        'Homes replanned': number(result.homes),
        'Last plan ends': Boolean(result.recovered_by) && `about ${moment(result.recovered_by)}. The last home waits for its thermostat’s cycle, so allow up to two hours more`,
        'Without silent homes': Boolean(result.reachable_recovered_by) && `about ${moment(result.reachable_recovered_by)}. Each is let go sooner if it is heard again`,
        'If a home misses this': Boolean(result.if_missed_recovered_by) && `as late as ${moment(result.if_missed_recovered_by)}`,
      }),
      h('p.muted', {}, 'Homes that have been held restart in turns, not together. One that cannot be reached follows the plan that it holds, which may end many hours later.')],
    verb,
    changed: terms === before ? '' : undefined,
    act: async () => {
      const { unchanged } = await api.changeEvent({ id: event.id, revision: former_revision }, { ...change, shown_kw: extending ? addedKW : undefined });
      if (unchanged) throw new Error('the cut ended meanwhile');
    },
  };
}

/** A shortening takes off less than it asked for if less was left. @param {API.Event} event @param {API.Change} change one of its own */
export function changeName(event, change) {
  const [{ call, changes, continued_as }, { cancel, by_min = 0, end, target }] = [event, change];
  if (target?.decision === 'refused') return `A target of ${unitOf(event).write(target.asked_kw)} was refused`;
  if (target?.decision === 'scaled_down') return `Target moved to ${unitOf(event).write(target.admitted_kw)}, of the ${unitOf(event).write(target.asked_kw)} asked`;
  if (target) return `Target moved to ${unitOf(event).write(target.admitted_kw)}`;
  if (cancel) return continued_as ? `Replaced by event ${continued_as}` : 'Cancelled';
  if (by_min > 0) return `Extended by ${length(by_min)}`;
  const previous = changes?.[changes.indexOf(change) - 1];
  const before = previous ? Date.parse(previous.end) : Date.parse(call.start) + (call.duration_min ?? 0) * minuteMs;
  return `Shortened by ${length(Math.min(-by_min, Math.ceil((before - Date.parse(end)) / minuteMs)))}`;
}

/** @param {API.Event} event @param {1 | -1} sign */
export function move(event, sign) {
  const [verb, last] = [sign > 0 ? 'Extend' : 'Shorten', {}];
  confirmAction({
    title: `${verb} ${eventName(event)}`,
    fields: field('By', select('minutes', lengthsOfChange.map(minutes => [minutes, length(minutes)]), 30)),
    prepare: ({ minutes }, requestID) => prepareChange(event, { request_id: requestID, by_min: sign * Number(minutes) }, last),
  });
}

/** @param {API.Event} event */
export function cancel(event) {
  const last = {};
  confirmAction({
    title: `Cancel ${eventName(event)}`,
    grave: true,
    prepare: (_, requestID) => prepareChange(event, { request_id: requestID, cancel: true }, last),
  });
}

/** Calls what is left of an event that a restore suspended. @param {API.Event} event */
export function confirmEvent(event) {
  confirmAction({
    title: `Confirm ${eventName(event)}`,
    prepare: async (_, requestID) => ({
      consequences: [
        facts({ 'Cut ends': moment(event.unconfirmed_end), Asked: event.shed ? 'all that can be cut' : unitOf(event).write(event.asked_kw) }),
        h('p.muted', {}, 'What is left of it is called as a new event, which may be scaled down or refused. Check first that nobody cancelled it after the backup.')],
      verb: 'Confirm the event',
      act: async () => {
        const result = await api.changeEvent(event, { request_id: requestID, confirm: true });
        location.hash = `#/events/${result.event.id}`;
      },
    }),
  });
}
