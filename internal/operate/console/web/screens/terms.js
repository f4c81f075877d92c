// A programme's terms and its money: how they are written, and the dialogs that change them.

import * as api from '../api.js';
import { confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { count, dateOf, moment, number, startOfDay, wholeDate } from '../format.js';
import { now } from '../session.js';
import { facts, field } from '../widgets.js';
import { admittedRange } from './promises.js';
import { eventName } from './shared.js';

/** An amount is grouped as text, since a float could lose a cent. @param {string} amount @param {string} currency */
export const money = (amount, currency) => `${amount.replace(/^\d+/, whole => BigInt(whole).toLocaleString('en'))} ${currency}`;
/** @param {number} value */
export const kwh = value => `${number(value, Math.abs(value) < 100_000 ? 1 : 0)} kWh`;
/** The day on which a period ends. @param {string} until */
export const lastDay = until => wholeDate(Date.parse(until) - 1);

/** @param {API.Programme} programme */
export function limitsOf({ max_events, max_hours, max_events_per_day, max_hours_per_day }) {
  /** @param {number | undefined} most @param {string} noun @param {string} per */
  const limit = (most, noun, per) => most && `${Number(most.toFixed(2))} ${noun}${most === 1 ? '' : 's'} a ${per}`;
  return [limit(max_events, 'event', 'season'), limit(max_hours, 'hour', 'season'), limit(max_events_per_day, 'event', 'day'), limit(max_hours_per_day, 'hour', 'day')]
    .filter(Boolean).join(', ') || 'none';
}

const mostOf = { max_events: 10_000, max_hours: 10_000, max_events_per_day: 100, max_hours_per_day: 24 };
/** @typedef {keyof typeof mostOf} Limit */

/** Names the events that were promised under looser limits than some terms set. @param {API.Programme} terms @param {API.Programme} [old] */
async function eventsAtRisk(terms, old) {
  /** @param {API.Programme | undefined} programme @param {Limit} name @param {number} at */
  const most = (programme, name, at) => (programme && Date.parse(programme.from) <= at && at < Date.parse(programme.until) && programme[name]) || Infinity;
  const tighter = (/** @type {number} */ at) => /** @type {Limit[]} */ (Object.keys(mostOf)).some(name => most(terms, name, at) < most(old, name, at));
  const events = (await api.events()).filter(event => event.promises?.length && !event.shed && Date.parse(event.end) > now() && tighter(Date.parse(event.call.start)));
  return events.length > 0 && h('div.at-risk', {},
    h('p.problem', {}, 'These events were promised under looser limits. Each falls short if its homes reach the new ones:'),
    h('ul', {}, events.reverse().map(event => h('li', {}, `${eventName(event)}: ${admittedRange(event)} from ${moment(event.call.start)}`))));
}

/** Names the unpaid events that new dates would leave in no season. @param {API.Programme} terms @param {API.Programme} [old] */
async function eventsDropped(terms, old) {
  /** @param {API.Programme | undefined} programme @param {API.Event} event */
  const has = (programme, { call }) => programme && Date.parse(programme.from) <= Date.parse(call.start) && Date.parse(call.start) < Date.parse(programme.until);
  const events = (await api.events()).filter(event => event.decision !== 'refused' && Date.parse(event.end) > Date.parse(event.call.start) && has(old, event) && !has(terms, event));
  return events.length > 0 && h('div.dropped', {},
    h('p.problem', {}, 'These events would be outside the season, and their homes would be paid nothing:'),
    h('ul', {}, events.reverse().map(event => h('li', {}, `${eventName(event)}, from ${moment(event.call.start)}`))));
}

const longestSeasonMs = 367 * 24 * 3_600_000;

/** @param {API.Programme} programme as a colleague has left it */
const changedMeanwhile = programme => h('p.problem.meanwhile', {}, `Its terms have been changed meanwhile, to ${programme.rate_per_kwh} ${programme.currency} a kWh from ${wholeDate(programme.from)} `
  + `to ${lastDay(programme.until)}, with these limits: ${limitsOf(programme)}. Saving replaces those.`);

/** @param {API.Programme} [old] */
export function editProgramme(old) {
  const [first, last] = old ? [dateOf(Date.parse(old.from)), dateOf(Date.parse(old.until) - 1)] : [];
  /** @param {string} label @param {Limit} name */
  const limit = (label, name) => field(label, h('input', { name, type: 'number', min: 0, max: mostOf[name], step: name.includes('hours') ? 'any' : 1, value: old?.[name], placeholder: 'no limit' }));
  /** @param {Node[]} fields */
  const pair = (...fields) => h('div.pair', {}, fields);
  confirmAction({
    title: old ? `Programme ${old.name}` : 'New programme',
    fields: [
      !old && field('Name', h('input', { name: 'name', maxlength: 64 })),
      pair(field('First day', h('input', { name: 'first', type: 'date', value: first })), field('Last day', h('input', { name: 'last', type: 'date', value: last }))),
      pair(field('A kWh earns', h('input', { name: 'rate', inputmode: 'decimal', pattern: ' *\\d{1,6}(\\.\\d{1,6})? *', title: 'write a number with a point, such as 0.55', placeholder: '0.55', value: old?.rate_per_kwh })),
        field('Currency', h('input', { name: 'currency', maxlength: 3, pattern: '[A-Za-z]{3}', title: 'write three letters, such as USD', placeholder: 'USD', value: old?.currency }))),
      pair(limit('Most events for a home', 'max_events'), limit('Most hours', 'max_hours')),
      pair(limit('Most events in a day', 'max_events_per_day'), limit('Most hours in a day', 'max_hours_per_day'))],
    prepare: async (values, requestID) => {
      const name = old?.name ?? values.name.trim();
      if (!name || !values.first || !values.last || !values.rate || !values.currency) return { consequences: h('p.muted', {}, 'It needs a name, its days, a rate and a currency.'), verb: 'Save', act: false };
      if (values.last < values.first) throw new Error('the last day is before the first');
      if (Object.keys(mostOf).some(limit => values[limit] !== '' && Number(values[limit]) === 0)) throw new Error('a limit must be above 0; leave it blank for none');
      const programmes = await api.programmes();
      const present = programmes.find(each => each.name === name);
      if (!old && present) throw new Error('a programme already has that name');
      if (old && !present) throw new Error('it has been removed meanwhile');
      /** @type {API.Programme} */
      const terms = {
        from: old && values.first === first ? old.from : new Date(startOfDay(values.first)).toISOString(),
        until: old && values.last === last ? old.until : new Date(startOfDay(values.last, 1)).toISOString(),
        rate_per_kwh: values.rate.trim(), currency: values.currency.toUpperCase(), new: !old,
        max_events: Number(values.max_events), max_hours: Number(values.max_hours), max_events_per_day: Number(values.max_events_per_day), max_hours_per_day: Number(values.max_hours_per_day),
      };
      const overlapped = programmes.find(each => each !== present && Date.parse(each.from) < Date.parse(terms.until) && Date.parse(terms.from) < Date.parse(each.until));
      if (overlapped) throw new Error(`seasons cannot overlap, and ${overlapped.name} runs from ${wholeDate(overlapped.from)} to ${lastDay(overlapped.until)}`);
      if (Date.parse(terms.until) - Date.parse(terms.from) > longestSeasonMs) throw new Error('a season lasts at most a year');
      return {
        consequences: [present && present.version !== old?.version && changedMeanwhile(present), h('p', {}, `Every event from ${wholeDate(terms.from)} to ${lastDay(terms.until)} that is in no issued statement pays ${terms.rate_per_kwh} ${terms.currency} a kWh. `,
          `A home’s limits: ${limitsOf(terms)}. Homes keep the plans that they have.`), await eventsAtRisk(terms, present), await eventsDropped(terms, present)],
        verb: 'Save',
        act: () => api.setProgramme(name, terms, { requestID, version: present?.version }).then(() => { location.hash = api.path`/season?programme=${name}`; }),
      };
    },
  });
}

/** @param {API.Programme} programme */
export function removeProgramme({ name = '', version }) {
  confirmAction({
    title: `Remove programme ${name}`,
    grave: true,
    prepare: async (_, requestID) => ({
      consequences: h('p', {}, 'Its limits will no longer hold, and its events will earn nothing.'), verb: 'Remove', act: () => api.removeProgramme(name, { requestID, version }),
    }),
  });
}

/** @param {API.Skipped} period */
export const unpaid = ({ from, until, events }) => `Unpaid: ${count(events?.length ?? 0, 'event')} from ${moment(from)} until ${moment(until)}, which no later statement takes in.`;

/** @param {API.Programme} programme @param {string} firstShown @param {string} lastShown Either day may be empty. */
export function issueShown({ name = '', from: seasonBegins, until: seasonEnds }, firstShown, lastShown) {
  const latest = Math.min(startOfDay(dateOf(now())), Date.parse(seasonEnds), lastShown ? startOfDay(lastShown, 1) : Infinity);
  const from = firstShown ? new Date(Math.max(startOfDay(firstShown), Date.parse(seasonBegins))).toISOString() : undefined;
  issueStatement(name, { from, until: seasonEnds }, latest);
}

/**
 * @param {string} name of the programme
 * @param {{from?: string, until: string}} within With no start, it follows the statement before it.
 * @param {number} proposedEnd
 */
export function issueStatement(name, within, proposedEnd = Date.parse(within.until)) {
  confirmAction({
    title: `Issue a statement for ${name}`,
    fields: field('Last day that it pays for', h('input', { name: 'last', type: 'date', value: dateOf(proposedEnd - 1) })),
    prepare: async ({ last }, requestID) => {
      if (!last) throw new Error('give the last day');
      const until = new Date(Math.min(startOfDay(last, 1), Date.parse(within.until))).toISOString();
      const foreseen = await api.foreseeStatement({ programme: name, from: within.from, until });
      return {
        consequences: [facts({
          Period: `from ${moment(foreseen.from)} until ${moment(foreseen.until)}`,
          Events: number(foreseen.events?.length ?? 0),
          'Paid for': `${kwh(foreseen.paid_kwh)} in ${count(foreseen.rows, 'row')}, with ${count(foreseen.overrides, 'override')}`,
          Amount: money(foreseen.amount, foreseen.currency),
        }), ...(foreseen.skipped ?? []).map(period => h('p.problem', {}, unpaid(period))), h('p', {}, 'Once issued, it can never be changed or withdrawn.')],
        verb: `Issue for ${money(foreseen.amount, foreseen.currency)}`,
        act: () => api.issueStatement({ programme: name, from: foreseen.from, until, shown_amount: foreseen.amount }, requestID),
      };
    },
  });
}
