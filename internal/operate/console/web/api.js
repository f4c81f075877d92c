// The operator API. The token lives only as long as the tab.

const answerTimeoutMs = 30_000;

export class Refusal extends Error {
  /** @param {string} code @param {string} message */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/** @param {unknown} error */
export const unanswered = error => error instanceof Refusal && error.code === 'unavailable';

export const token = {
  get: () => sessionStorage.getItem('token'),
  set: (/** @type {string} */ value) => sessionStorage.setItem('token', value),
  forget: () => sessionStorage.removeItem('token'),
};

/** Asks a route that needs no token. @param {string} target @param {RequestInit} [options] */
async function anonymously(target, options) {
  const response = await fetch(target, options);
  const answer = await response.json();
  if (!response.ok) throw new Refusal(answer.code, answer.message);
  return answer;
}

/** Exchanges the ticket of a sign-in link for its token. @param {string} ticket */
export const redeem = async ticket => token.set((await anonymously('/sign-in', { method: 'POST', headers: { Ticket: ticket } })).token);
export const signOnOffer = () => anonymously('/sign-on');
/** Exchanges what the provider has sent back for a token. @param {object} code */
export const signOn = async code => token.set((await anonymously('/sign-on', { method: 'POST', body: JSON.stringify(code) })).token);

/** Escapes what is put into a path or a query. @param {TemplateStringsArray} parts @param {(string | number)[]} values */
export function path(parts, ...values) {
  return String.raw(parts, ...values.map(encodeURIComponent));
}

/** When each change that is still unanswered was first sent. Sent again, it must not undo what others did since. @type {Map<string, number>} */
const firstSent = new Map();

/**
 * An answer counts only once all of it has been read. One that breaks off may be that of a change which was made.
 * @template T
 * @param {string} method @param {string} target @param {(response: Response) => Promise<T>} read @param {unknown} [body] @param {AbortSignal} [signal]
 */
async function request(method, target, read, body, signal) {
  // A header takes only ASCII. With the rest replaced, a mistyped token reaches the server, which says that it is wrong.
  const headers = { Authorization: `Bearer ${token.get()?.replace(/[^ -~]/g, '?')}`, 'Content-Type': 'application/json', Prefer: 'return=representation' };
  const key = JSON.stringify([method, target, body]);
  const since = firstSent.get(key);
  if (since !== undefined) Object.assign(headers, { 'Request-Age-Ms': String(Math.ceil(performance.now() - since)) });
  else if (method !== 'GET' && key.includes('request_id')) firstSent.set(key, performance.now());
  const noAnswer = () => { throw new Refusal('unavailable', 'this server does not answer'); };
  const response = await fetch(`/v1${target}`, { method, headers, body: JSON.stringify(body), signal }).catch(noAnswer);
  const answer = await (response.ok ? read(response) : response.json()).catch(noAnswer);
  if (response.status < 500) firstSent.delete(key);
  if (!response.ok) throw new Refusal(answer.code, answer.message);
  return /** @type {T} */ (answer);
}

/** @param {Response} response */
const readJSON = async response => (response.status === 204 ? undefined : response.json());

/** @param {string} method @param {string} target @param {unknown} [body] */
function call(method, target, body) {
  return request(method, target, readJSON, body, AbortSignal.timeout(answerTimeoutMs));
}

/**
 * Planning has no time limit, for as long as the server answers other things.
 * @param {string} target @param {unknown} body @param {AbortSignal} [unwanted]
 */
function planned(target, body, unwanted) {
  const silent = new AbortController();
  const probe = setInterval(() => me().catch(() => silent.abort()), answerTimeoutMs / 3);
  const signal = AbortSignal.any(unwanted ? [silent.signal, unwanted] : [silent.signal]);
  return request('POST', target, readJSON, body, signal).finally(() => clearInterval(probe));
}

/** @typedef {{requestID: string, version: number | undefined}} Conditions  A change's id, and the version of what was shown. */

/** @param {string} method @param {string} target @param {Conditions} conditions @param {unknown} [body] */
function change(method, target, { requestID, version }, body) {
  const query = path`request_id=${requestID}` + (version ? path`&expected_version=${version}` : '');
  return call(method, `${target}${target.includes('?') ? '&' : '?'}${query}`, body);
}

/** @type {() => Promise<API.Operator>} */
export const me = () => call('GET', '/me');
/** @type {() => Promise<API.Status>} */
export const status = () => call('GET', '/status');
/** @type {() => Promise<API.Fleet>} */
export const fleet = () => call('GET', '/fleet');
/** @type {() => Promise<API.Cluster>} */
export const cluster = () => call('GET', '/cluster');
/** @type {(freeze: API.Freeze, conditions: Conditions) => Promise<void>} */
export const setFreeze = (freeze, conditions) => change('PUT', '/freeze', conditions, freeze);
/** @type {() => Promise<API.PastOverrides>} */
export const pastOverrides = () => call('GET', '/past-overrides');
/** @type {(past: API.PastOverrides, conditions: Conditions) => Promise<void>} */
export const setPastOverrides = (past, conditions) => change('PUT', '/past-overrides', conditions, past);
/** @type {(feeder: string) => Promise<API.Alarm[]>} */
export const alarms = feeder => call('GET', path`/alarms?feeder=${feeder}`);
/** @type {() => Promise<API.AlarmSummary>} */
export const alarmSummary = () => call('GET', '/alarms/summary');
/** @type {(ids: string[]) => Promise<void>} */
export const acknowledge = ids => call('POST', '/alarms/acknowledge', ids);

/** @type {(preview: API.PreviewRequest, unwanted?: AbortSignal) => Promise<API.Preview>} */
export const preview = (preview, unwanted) => planned('/previews', preview, unwanted);
/** @type {(event: API.Call) => Promise<API.Event>} */
export const callEvent = event => planned('/events', event);
/** @type {(event: {id: number, revision?: number}, asked: API.ChangeRequest) => Promise<API.ChangeResult>} */
export const changeEvent = (event, asked) => change('POST', path`/events/${event.id}/changes`, { requestID: asked.request_id, version: event.revision }, asked);
/** @type {(series: API.Series) => Promise<API.SeriesResult>} */
export const callSeries = series => planned('/series', series);
/** @type {() => Promise<API.Event[]>} */
export const events = () => call('GET', '/events');
/** @type {(id: string) => Promise<API.EventStatus>} */
export const eventStatus = id => call('GET', path`/events/${id}`);
/** @type {(id: string) => Promise<API.Reduction>} */
export const reduction = id => call('GET', path`/events/${id}/reduction`);
/** @type {(id: number) => Promise<API.SettlementTotal>} */
export const settlementTotal = id => call('GET', path`/events/${id}/settlement/total`);
/** @type {(id: number, ruling: API.RulingRequest, dryRun: boolean) => Promise<API.Ruling>} */
export const rule = (id, ruling, dryRun) => planned(path`/events/${id}/rulings?dry_run=${String(dryRun)}`, ruling);
/** @type {(id: number) => Promise<API.MeterCheck>} */
export const meterCheck = id => call('GET', path`/events/${id}/meter-check`);

/** @type {(query: {feeder?: string, event?: string, limit: number}) => Promise<API.Transformer[]>} */
export const transformers = ({ feeder = '', event = '', limit }) => call('GET', path`/transformers?feeder=${feeder}&event=${event}&limit=${limit}`);
/** @type {(query: {kind: string, scope: string, limit: number}) => Promise<API.Quality>} */
export const quality = query => call('GET', `/quality?${new URLSearchParams(Object.entries(query).filter(([, value]) => value).map(([name, value]) => [name, String(value)]))}`);
/** @type {(id: string, from?: string, until?: string) => Promise<API.Ledger>} */
export const ledger = (id, from = '', until = '') => call('GET', path`/transformers/${id}/ledger?from=${from}&until=${until}`);
/** @type {(t: API.Transformer, derate: API.Derate, confirm: boolean) => Promise<void>} */
export const derate = (t, derate, confirm) => change('POST', path`/transformers/${t.id}/derate?confirm=${String(confirm)}`, { requestID: derate.request_id, version: t.version }, derate);
/** @type {(id: string, conditions: Conditions) => Promise<void>} */
export const useImportedLimit = (id, conditions) => change('DELETE', path`/transformers/${id}/derate`, conditions);
/** @type {(id: string, shed: API.Shed) => Promise<API.Event>} */
export const shed = (id, shed) => call('POST', path`/transformers/${id}/shed`, shed);

/** @type {(request: API.OverloadRequest) => Promise<API.Overloads>} */
export const overloads = request => planned('/overloads', request);
/** @type {(request: API.PickupRequest) => Promise<API.PickupForecast>} */
export const pickup = request => planned('/pickups', request);
/** @type {(query: URLSearchParams) => Promise<API.WearReport>} */
export const wear = query => call('GET', `/wear?${query}`);
/** @type {() => Promise<API.Ratings>} */
export const ratings = () => call('GET', '/ratings');
/** @type {(ratings: API.Ratings) => Promise<API.RatingsResult>} */
export const tryRatings = ratings => call('POST', '/ratings?dry_run=true', ratings);
/** @type {(ratings: API.Ratings, conditions: Conditions) => Promise<API.RatingsResult>} */
export const rate = (ratings, conditions) => change('POST', '/ratings?confirm=true', conditions, ratings);
/** @type {() => Promise<API.Protection[]>} */
export const protections = () => call('GET', '/protections');
/** @type {(id: string, query: URLSearchParams) => Promise<API.ProtectionResult>} */
export const protectionResult = (id, query) => call('GET', `${path`/protections/${id}/result`}?${query}`);
/** @type {(order: API.Protect) => Promise<API.Protection>} */
export const protect = order => call('POST', '/protections', order);
/** @type {(id: number, conditions: Conditions) => Promise<API.Protection>} */
export const endProtection = (id, conditions) => change('POST', path`/protections/${id}/end`, conditions);

/** @type {(text: string) => Promise<API.Matches>} */
export const search = text => call('GET', path`/search?text=${text}`);
/** @type {(id: string) => Promise<API.Home>} */
export const home = id => call('GET', path`/homes/${id}`);
/** @type {(home: string, event: string, days: number | string) => Promise<API.Story>} */
export const story = (home, event, days) => call('GET', path`/homes/${home}/story?event=${event}&days=${days}`);
/** @type {(home: string, release: API.Release) => Promise<API.ReleaseResult>} */
export const release = (home, release) => call('POST', path`/homes/${home}/release`, release);
/** @type {(home: string, optOut: API.OptOut, conditions: Conditions) => Promise<void>} */
export const optOut = (home, optOut, conditions) => change('PUT', path`/homes/${home}/opt-out`, conditions, optOut);
/** @type {(home: string, at: string, conditions: Conditions) => Promise<void>} */
export const endOptOut = (home, at, conditions) => change('DELETE', path`/homes/${home}/opt-out?at=${at}`, conditions);
/** @type {(home: string, medical: boolean, conditions: Conditions) => Promise<void>} */
export const setMedical = (home, medical, conditions) => change(medical ? 'PUT' : 'DELETE', path`/homes/${home}/medical`, conditions);
/** @type {(home: string, move: API.Move, conditions: Conditions) => Promise<void>} */
export const move = (home, move, conditions) => change('PUT', path`/homes/${home}/transformer`, conditions, move);
/** @type {(home: string, conditions: Conditions) => Promise<void>} */
export const useImportedTransformer = (home, conditions) => change('DELETE', path`/homes/${home}/transformer`, conditions);
/** @type {(home: string, conditions: Conditions) => Promise<void>} */
export const unenrol = (home, conditions) => change('DELETE', path`/homes/${home}`, conditions);
/** @type {(home: string, conditions: Conditions) => Promise<void>} */
export const enrol = (home, conditions) => change('POST', path`/homes/${home}/enrol`, conditions);

/** @type {() => Promise<API.Programme[]>} */
export const programmes = () => call('GET', '/programmes');
/** @type {(name: string, terms: API.Programme, conditions: Conditions) => Promise<void>} */
export const setProgramme = (name, terms, conditions) => change('PUT', path`/programmes/${name}`, conditions, terms);
/** @type {(name: string, conditions: Conditions) => Promise<void>} */
export const removeProgramme = (name, conditions) => change('DELETE', path`/programmes/${name}`, conditions);
/** @type {(name: string, period: string) => Promise<API.SeasonReport>} */
export const seasonReport = (name, period) => call('GET', `${path`/programmes/${name}/report`}?${period}`);
/** @type {(name: string) => Promise<API.SeasonUse>} */
export const seasonUse = name => call('GET', path`/programmes/${name}/use`);
/** @type {(issue: API.Issue) => Promise<API.Statement>} */
export const foreseeStatement = issue => call('POST', '/statements?dry_run=true', issue);
/** @type {(issue: API.Issue, requestID: string) => Promise<API.Statement>} */
export const issueStatement = (issue, requestID) => planned(path`/statements?request_id=${requestID}`, issue);
/** @type {(scope: string, minutes: number) => Promise<API.Week>} */
export const week = (scope, minutes) => call('GET', path`/outlook/week?duration_min=${minutes}` + (scope && path`&scope=${scope}`));
/** @type {(parameters: string[][]) => Promise<API.Capacity>} */
export const capacity = parameters => call('GET', `/outlook/capacity?${new URLSearchParams(parameters)}`);
/** @type {() => Promise<void>} */
export const signOut = () => request('DELETE', '/me/session', readJSON, undefined, AbortSignal.timeout(2000));
/** @type {() => Promise<API.SignOn>} */
export const signOnSettings = () => call('GET', '/settings/sign-on');
/** @type {() => Promise<API.NoticeWebhook>} */
export const noticeWebhook = () => call('GET', '/settings/notices');
/** @type {() => Promise<API.BackupPolicy>} */
export const backupPolicy = () => call('GET', '/settings/backups');
/** @type {(name: string, settings: object, conditions: Conditions) => Promise<void>} */
export const setSetting = (name, settings, conditions) => change('PUT', path`/settings/${name}`, conditions, settings);
/** @type {() => Promise<API.Keys>} */
export const keys = () => call('GET', '/cluster/keys');
/** @type {(step: API.KeyStep, requestID: string) => Promise<void>} */
export const rotateKey = (step, requestID) => change('POST', '/cluster/keys', { requestID, version: undefined }, step);
/** @type {() => Promise<API.Operator[]>} */
export const operators = () => call('GET', '/operators');
/** @type {(name: string, conditions: Conditions) => Promise<void>} */
export const removeOperator = (name, conditions) => change('DELETE', path`/operators/${name}`, conditions);
/** @type {(account: string) => Promise<API.Account>} */
export const account = account => call('GET', path`/accounts/${account}`);

/** It has no time limit, since a large event's record takes long to sort. @type {(selection: URLSearchParams, after: string) => Promise<API.RecordPage>} */
export const recordPage = (selection, after) => request('GET', `/record/page?${selection}${path`&after=${after}`}`, readJSON);

/** Saves an export, once all of it has arrived. @param {string} target @param {string} name */
export async function download(target, name) {
  save(await request('GET', target, response => response.blob()), name);
}

/** @param {Blob} content @param {string} name */
export function save(content, name) {
  const link = document.createElement('a');
  link.href = URL.createObjectURL(content);
  link.download = name;
  link.click();
  URL.revokeObjectURL(link.href);
}
