// Finding a resident by account or home, and what an account has earned.

import * as api from '../api.js';
import { h } from '../dom.js';
import { count, moment, number, wholeDate } from '../format.js';
import { badge, facts, field, heading, homeLink, link, panel, search, table } from '../widgets.js';
import { moreMatches } from './shared.js';
import { lastDay, limitsOf, money } from './terms.js';

/** @param {string} account */
export const accountLink = account => link(api.path`/accounts/${account}`, account);

/** @param {URLSearchParams} query */
export async function residents(query) {
  const typed = query.get('find') ?? '';
  return [
    heading('Residents', 'Find a home, to see its peaks and its pay, release it, opt it out, mark it medical or unenrol it.'),
    search('form.panel.row', '/residents', field('Account number or home', h('input', { name: 'find', value: typed, autofocus: true })), h('button.primary', {}, 'Find')),
    typed !== '' && await matches(typed),
  ];
}

/** Leaves for the one home that was meant, if that is clear. @param {string} typed */
async function matches(typed) {
  const asked = location.hash;
  const found = await api.search(typed);
  const [accounts, homes] = [found.accounts ?? [], found.homes ?? []];
  const [account, home] = [accounts, homes].map(ids => ids.filter(id => id.toLowerCase() === typed.toLowerCase()));
  if (account.length + home.length === 1) {
    const own = home.length ? home : (await api.account(account[0])).homes ?? [];
    if (location.hash === asked) location.replace(own.length === 1 ? api.path`#/homes/${own[0]}` : api.path`#/accounts/${account[0]}`);
  }
  // An account that was corrected away is of no home, but a statement may have paid it.
  const paid = account.length === 0 && await api.account(typed).catch(error => {
    if (!(error instanceof api.Refusal && error.code === 'not_found')) throw error;
  });
  if (paid) accounts.unshift(typed);
  if (accounts.length + homes.length === 0) return h('p.problem', {}, `No account or home has "${typed}" in it.`);
  return panel(`With “${typed}” in them`, 'the closest first', facts({
    Accounts: accounts.length > 0 && h('div.actions.matches', {}, accounts.map(accountLink), moreMatches(found.more_accounts)),
    Homes: homes.length > 0 && h('div.actions.matches', {}, homes.map(homeLink), moreMatches(found.more_homes)),
  }));
}

/** @param {URLSearchParams} _ @param {string} id */
export async function account(_, id) {
  const { homes, coming_homes: coming, former_homes: former, events, payments } = await api.account(id);
  return [
    heading(`Account ${id}`, ''),
    panel('Homes', '', facts({
      Now: homes?.length ? h('div.actions', {}, homes.map(homeLink)) : 'none',
      Later: Boolean(coming?.length) && h('div.actions', {}, coming?.map(homeLink)),
      Before: Boolean(former?.length) && h('div.actions', {}, former?.map(homeLink)),
    })),
    panel('Statements', '', table(payments, {
      Statement: each => each.statement,
      Period: each => h('span.wraps', {}, `${wholeDate(each.from)} to ${lastDay(each.until)}`),
      '#Events': each => each.rows,
      '#Paid for': each => `${number(each.paid_kwh, 3)} kWh`,
      '#Amount': each => money(each.amount, each.currency),
      Notes: each => each.corrected && badge(`${money(each.corrected, each.currency)} with accounts as corrected since`, 'warning'),
    }, 'None has been issued for it.')),
    panel('Earnings', 'An event is here once it is final, 12 to 24 hours after its cut.', table(events, {
      Start: each => moment(each.start),
      Event: each => each.event,
      Home: each => (each.other_homes ? count(each.other_homes, 'other home') : link(api.path`/homes/${each.home}?event=${each.event}`, each.home)),
      '#Settled': each => `${number(each.settled_kwh, 3)} kWh`,
      '#Amount': each => money(each.amount, each.currency),
      Statement: each => each.statement ?? 'not yet',
      Notes: each => each.overrode ? badge('overrode', 'warning') : each.left_out && 'Left out, and paid as like homes were',
    }, 'It has no row in any final event of a programme.')),
  ];
}

/** @param {number} events @param {number} hours */
const used = (events, hours) => `${count(events, 'event')}, ${number(hours, 1)} hours`;

/** Whom a home pays, and how much of its limits it has used. @param {API.Home} home */
export function programmePanel({ account, coming_accounts: coming, season }) {
  return Boolean(account || coming || season) && panel(season ? `Programme ${season.programme.name}` : 'Programme', '', facts({
    Account: account ? [accountLink(account), h('span.muted', {}, ' has its earnings')] : 'none',
    ...Object.fromEntries((coming ?? []).map(next => [`From ${moment(next.from)}`, next.account ? [accountLink(next.account), h('span.muted', {}, ' will have them')] : 'no account'])),
    Served: season ? used(season.events - season.booked_events, season.hours - season.booked_hours) : false,
    Booked: season ? used(season.booked_events, season.booked_hours) : false,
    Limits: season ? limitsOf(season.programme) : false,
  }));
}
