// The dialog that moves the target of a running cut.

import * as api from '../api.js';
import { confirmAction } from '../dialog.js';
import { h, update } from '../dom.js';
import { asWritten, clock, minuteMs, words } from '../format.js';
import { now } from '../session.js';
import { facts, field } from '../widgets.js';
import { mostMW, notYet } from './peaks.js';
import { admittedBetween, askedFor, unitOf } from './promises.js';
import { eventName } from './shared.js';

/** @param {API.Event} shown */
export function retarget(shown) {
  const { id } = shown;
  const { write } = unitOf(shown);
  const power = (/** @type {string} */ name, /** @type {string} */ placeholder) => h('input', { name, type: 'number', min: 0.001, max: mostMW, step: 'any', placeholder });
  confirmAction({
    title: `Move the target of ${eventName(shown)}`,
    fields: h('div.pair', {}, field('New ask, MW', power('mw', '')), field('Refuse a raise below, MW', power('least_mw', 'no minimum'))),
    prepare: async (typed, requestID) => {
      if (!typed.mw) return notYet(`It asks for ${askedFor(shown)}, and has ${write(admittedBetween(shown, now(), now() + 1))} admitted now. Fill in the ask for the rest of the cut. One that is too high shows the most that there is.`, 'Move the target');
      const change = { request_id: requestID, retarget: { ask_kw: 1000 * Number(typed.mw), min_kw: 1000 * Number(typed.least_mw) || undefined } };
      const { event, target, narrowing, former_revision } = await api.changeEvent({ id }, { ...change, dry_run: true });
      if (!target) throw new Error('the answer has no target');
      const refused = target.decision === 'refused';
      // Rounded up, it would be more than a raise could get.
      const admittedKW = target.decision === 'scaled_down' ? Math.max(asWritten(target.admitted_kw), Math.min(change.retarget.min_kw ?? 0, target.admitted_kw)) : target.admitted_kw;
      const [from, shownIn] = [h('span'), Math.floor(now() / minuteMs)];
      const keepCurrent = () => update(from, clock(Date.parse(target.from) + (Math.floor(now() / minuteMs) - shownIn) * minuteMs));
      keepCurrent();
      return {
        held: true,
        keepCurrent,
        consequences: [
          facts({ Asked: write(target.asked_kw), 'New target': !refused && h('span', {}, `${write(admittedKW)} from `, from, ` to ${clock(event.end)}`) }),
          narrowing && h('p.problem.narrowing', {}, narrowing.note),
          target.decision !== 'admitted' && h('p.problem.decision', {}, `This would be ${words(target.decision)}. ${target.reason}`),
          target.decision === 'admitted' && target.reason && h('p.problem', {}, target.reason),
          h('p.muted', {}, 'It stays one event, with one report and settlement. Under a lower target, homes come back in booked turns.')],
        verb: refused ? 'Move the target' : `Move the target to ${write(admittedKW)}`,
        act: !refused && (async () => {
          const made = await api.changeEvent({ id, revision: former_revision }, { ...change, shown_kw: admittedKW });
          if (made.target?.decision === 'refused') throw new Error(`the target stays as it was. ${made.target.reason?.replace(/\.$/, '')}`);
        }),
      };
    },
  });
}
