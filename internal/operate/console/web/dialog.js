// The dialog in which an operator confirms a change. What it shows is what will happen.

import { unanswered } from './api.js';
import { h, update } from './dom.js';
import { clockToSecond } from './format.js';
import { now, refresh, session, zone } from './session.js';
import { empty, explain, fieldsOf, outOfRange, unfinished } from './widgets.js';

/** @typedef {import('./dom.js').Content} Content */
/**
 * @typedef {object} Proposal
 * @property {Content} consequences
 * @property {string} verb
 * @property {(() => Promise<unknown>) | false} act false if the change would be refused
 * @property {boolean} [held] act carries the figures that are shown, and the servers book those or change nothing. So it never grows old
 * @property {number} [lapsesAt] when, on the cluster's clock, it must be worked out again
 * @property {() => void} [keepCurrent] redraws the times in it that move on with the clock
 * @property {string} [changed] how it differs from the one before, or '' if in nothing that needs asking again. Without it, the two must read the same
 */

/** Consequences older than this are worked out again before they are acted on. */
const freshMs = 20_000;
/** The lapsesAt of a change that the servers cannot hold to what was shown. */
export const atOnce = -Infinity;
const typingMs = 300;
const retryMs = 2000;

/** Closes every dialog but one whose outcome has yet to be shown. */
export function closeDialogs() {
  document.querySelectorAll('dialog').forEach(dialog => dialog.ariaBusy !== 'true' && dialog.close());
}

/** Tells dialogs that a new status has come. */
export function reviewDialogs() {
  document.querySelectorAll('dialog').forEach(dialog => dialog.dispatchEvent(new Event('review')));
}

/**
 * Shows an action's consequences, and carries it out only if the operator confirms them.
 *
 * They are worked out again whenever a named field is edited, and after a refusal, so prepare should read what it
 * relies on afresh and have act expect that version. Trying again after no answer repeats the request id, so the
 * action happens once at most.
 * @param {object} dialog
 * @param {string} dialog.title
 * @param {Content} [dialog.fields]
 * @param {boolean} [dialog.grave]
 * @param {(values: Record<string, string>, requestID: string, confirming: boolean) => Promise<Proposal>} dialog.prepare confirming means that the last was confirmed, but had grown old
 */
export function confirmAction({ title, fields, grave, prepare }) {
  const [outcome, asOf, problem] = [h('div.consequences'), h('p.muted.as-of'), h('p.problem', { role: 'alert' })];
  const go = h(grave ? 'button.confirm.grave' : 'button.confirm.primary', { type: 'button', disabled: true }, 'Confirm');
  const back = h('button', { type: 'button', autofocus: true, onclick: () => { dialog.close(); dialog.remove(); } }, 'Go back');
  const form = /** @type {HTMLFormElement} */ (h('form', { oninput: edited, onchange: edited, onsubmit: event => event.preventDefault() }, fields));
  // A browser lets Escape close any dialog, so one that is sending opens again.
  const onclose = () => (dialog.ariaBusy === 'true' ? dialog.showModal() : dialog.remove());
  const dialog = /** @type {HTMLDialogElement} */ (h('dialog', { onclose }, h('h2', {}, title), form, outcome, asOf, problem, h('div.actions', {}, back, go)));
  const values = () => Object.fromEntries(fieldsOf(form));
  const asTyped = () => unfinished(form) || JSON.stringify(values());
  /** The request that is being worked out or is shown, and the fields that it is for. */
  let [latest, typed] = ['', ''];
  /** @type {Proposal['keepCurrent']} */
  let keepCurrent;

  function withdraw() {
    [latest, typed] = [crypto.randomUUID(), asTyped()];
    keepCurrent = undefined;
    go.toggleAttribute('disabled', true);
    update(go, 'Confirm');
    update(outcome, empty('Working out the consequences…'));
    update(asOf);
    update(problem);
    return latest;
  }

  function edited() {
    if (asTyped() === typed) return;
    const mine = withdraw();
    setTimeout(() => mine === latest && consider(), typingMs);
  }

  /** @param {string} [refusal] why the last attempt changed nothing @returns {Promise<Proposal | undefined>} */
  async function consider(refusal = '', confirming = false) {
    const [requestID, freeze] = [withdraw(), session.status?.freeze.version];
    update(problem, refusal);
    try {
      const given = values();
      if (outOfRange(form)) throw new Error(outOfRange(form));
      const proposal = await prepare(given, requestID, confirming);
      if (requestID !== latest) return;
      const [{ act }, shownAt] = [proposal, performance.now()];
      const fresh = () => performance.now() - shownAt < freshMs && now() < (proposal.lapsesAt ?? Infinity) && session.status?.freeze.version === freeze;
      update(outcome, proposal.consequences);
      ({ keepCurrent } = proposal);
      update(asOf, `As of ${clockToSecond(now())}`);
      update(go, proposal.verb);
      go.onclick = () => act && (asTyped() !== typed ? consider() : proposal.held || fresh() ? carryOut(act) : reconsider());
      go.toggleAttribute('disabled', !act);
      return proposal;
    } catch (error) {
      if (requestID !== latest) return;
      update(outcome);
      update(problem, refusal, refusal !== explain(error) && ` ${explain(error)}`);
      if (unanswered(error)) setTimeout(() => requestID === latest && dialog.open && consider(refusal), retryMs);
    }
  }

  /** Acts on old consequences only if they still hold. */
  async function reconsider() {
    const reading = () => `${outcome.textContent} ${go.textContent}`;
    const shown = reading();
    const proposal = await consider('', true);
    if (!proposal || !dialog.open) return;
    const changed = proposal.changed ?? (proposal.act && reading() === shown ? '' : 'This has changed since it was shown');
    if (proposal.act && !changed) carryOut(proposal.act);
    else update(problem, `${changed}, so nothing was done. Read it again.`);
  }

  /** @param {boolean} busy */
  function sending(busy) {
    dialog.ariaBusy = String((form.inert = busy));
    for (const button of [go, back]) button.toggleAttribute('disabled', busy);
    update(problem, busy && h('span.muted', {}, 'Sending. It can no longer be taken back.'));
  }

  /** @param {() => Promise<unknown>} act */
  async function carryOut(act) {
    sending(true);
    try {
      await act();
      sending(false);
      dialog.close();
    } catch (error) {
      sending(false);
      if (unanswered(error)) {
        form.inert = true;
        go.onclick = () => carryOut(act);
        update(problem, explain(error), ' It may have taken effect. Confirming again is safe.');
      } else consider(explain(error));
    }
    refresh();
  }

  let seen = { zone: zone(), freeze: session.status?.freeze.version, at: performance.now() };

  /** Times must be shown as they are read. And nobody can click a change that is barred, to learn that it no longer is. */
  function review() {
    if (!form.inert) keepCurrent?.();
    const present = { zone: zone(), freeze: session.status?.freeze.version, at: performance.now() };
    const barred = go.hasAttribute('disabled') && asOf.hasChildNodes();
    // A refusal that was the freeze's doing does not outlast it.
    const thawed = present.freeze !== seen.freeze && !session.status?.freeze.frozen && /frozen/.test(problem.textContent ?? '');
    if (form.inert || !(present.zone !== seen.zone || thawed || (barred && (present.freeze !== seen.freeze || present.at - seen.at > freshMs)))) return;
    seen = present;
    consider(barred && !thawed ? problem.textContent ?? '' : '');
  }

  dialog.addEventListener('review', review);
  document.body.append(dialog);
  dialog.showModal();
  consider();
}
