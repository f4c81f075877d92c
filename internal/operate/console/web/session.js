// What every screen knows: who is signed in, and the cluster's clock and zone.

export const session = {
  /** @type {API.Operator | undefined} */
  operator: undefined,
  /** @type {API.Status | undefined} */
  status: undefined,
  /** When status arrived, by performance.now(). */
  statusAt: 0,
  /** Whether the last request for it failed. */
  statusFailed: false,
  /** Something that the operator must know, until they dismiss it. */
  notice: '',
  /** @type {API.Member[]} */
  servers: [],
};

/** The cluster's time in milliseconds. The browser's own clock is never trusted. */
export function now() {
  if (!session.status) return NaN;
  return Date.parse(session.status.now) + (performance.now() - session.statusAt) * (session.status.speed || 1);
}

export function zone() {
  return session.status?.time_zone || 'UTC';
}

/** The zone's offset at a moment by the server's rules, where it has given that. The browser's own may be old. @param {number} at */
export function serversOffset(at) {
  return session.status?.zone_offsets?.find(span => Date.parse(span.from) <= at && at < Date.parse(span.until));
}

/** @param {string[]} roles */
export const hasRole = (...roles) => roles.includes(session.operator?.role ?? '');

export const mayOperate = () => hasRole('operator', 'admin');

/** Asks for the screen to be drawn again now. */
export function refresh() {
  dispatchEvent(new Event('refresh'));
}
