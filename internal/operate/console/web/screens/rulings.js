// Settlement rows that wait for an operator's ruling, and the rulings that have been given.

import * as api from '../api.js';
import { confirmAction } from '../dialog.js';
import { h } from '../dom.js';
import { count, number, words } from '../format.js';
import { hasRole } from '../session.js';
import { control, field, select } from '../widgets.js';

/** @type {Record<string, string>} */
const sizings = {
  estimate: 'as estimated from plans and the devices’ energy totals',
  house_meters: 'as house meters show',
  operator: 'as the operator says',
};

/** @param {API.Ruling} ruling */
const describe = ({ answer, paid_kwh, held_kwh, rows, sized_by }) =>
  `The answer “${words(answer)}” pays ${number(paid_kwh, 1)} of the ${number(held_kwh, 1)} kWh held in ${count(rows, 'row')}${sized_by ? `, ${sizings[sized_by]}` : ''}.`;

/** @param {number} event @param {API.HeldRows} held */
function rule(event, held) {
  confirmAction({
    title: `Rule on the held rows of event ${event}`,
    grave: true,
    fields: [
      h('p', {}, held.question),
      field('Answer', select('answer', [['', 'Choose…'], [held.pays, words(held.pays)], [held.drops, words(held.drops)]], '')),
      held.by_home
        ? field('Only these homes, if not all', h('input', { name: 'homes', placeholder: 'ids, separated by commas' }))
        : field('If made: the kWh that they gave, if you know', h('input', { name: 'kwh', type: 'number', min: 0, step: 'any' })),
    ],
    async prepare({ answer, homes = '', kwh = '' }) {
      if (!answer) return { consequences: h('p', {}, 'Choose an answer.'), verb: 'Rule', act: false };
      if (kwh !== '' && Number(kwh) === 0 && answer === held.pays) throw new Error(`if they gave nothing, the answer is “${words(held.drops)}”`);
      const request = /** @type {API.RulingRequest} */ ({ answer, kwh: Number(kwh), homes: homes.split(',').map(id => id.trim()).filter(Boolean) });
      const foreseen = await api.rule(event, request, true);
      return {
        consequences: [h('p', {}, describe(foreseen)), h('p', {}, 'A ruling can never be changed.')],
        verb: `Rule “${words(answer)}”`,
        act: () => api.rule(event, { ...request, shown_kwh: foreseen.paid_kwh }, false),
      };
    },
  });
}

/** @param {API.SettlementTotal} total */
export const heldRows = ({ event, held, rulings }) => [
  (held ?? []).map(rows => h('p.held-rows', {},
    `${number(rows.held_kwh, 1)} kWh more, in ${count(rows.rows, 'row')}, are held out of statements. ${rows.question} `,
    control('button', 'Rule…', () => rule(event, rows), hasRole('billing', 'admin') ? '' : 'billing'))),
  (rulings ?? []).map(ruling => h('p.muted.ruling', {}, `Ruled by ${ruling.by}. ${describe(ruling)}`)),
];
