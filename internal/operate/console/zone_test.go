package console_test

import "testing"

func TestTimesGoByTheServersOffsetsAndNotTheBrowsers(t *testing.T) {
	t.Parallel()
	_, b := atTheConsole(t)
	b.evaluate(`{ const whole = window.fetch, spans = [{ from: '2026-01-01T00:00:00Z', until: '2029-01-01T00:00:00Z', offset_s: -4 * 3600, name: 'AST' }];
		window.fetch = async (url, options) => {
			const answer = await whole(url, options);
			return /status/.test(url) ? Response.json({ ...await answer.json(), zone_offsets: spans }) : answer;
		}; true }`)
	b.await("header", "AST")
	b.evaluate(`import(new URL('format.js', document.querySelector('script[type=module]').src)).then(({ moment, parseLocal }) => {
		const at = parseLocal('2027-01-19T17:30');
		document.body.append(Object.assign(document.createElement('p'), { id: 'read', textContent: new Date(at).toISOString() + ' is ' + moment(at) }));
	}), true`)
	b.await("#read", "2027-01-19T21:30:00.000Z is Jan 19, 17:30 AST")
}
