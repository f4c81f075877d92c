package console_test

import "testing"

// alter has the page change each answer to a GET whose address matches a pattern, with statements about `answer`.
func (b browser) alter(pattern, statements string) {
	b.t.Helper()
	b.script(`const real = fetch;
		window.fetch = (url, options) => real(url, options).then(async response => {
			if (!response.ok || !new RegExp('` + pattern + `').test(url)) return response;
			const answer = await response.json();
			` + statements + `;
			return Response.json(answer);
		})`)
}

// An owner is missing for only a few seconds after its server is lost, so the answers of those seconds are staged.
func TestWhatIsUnknownIsNotShownAsZero(t *testing.T) {
	t.Parallel()
	_, b := atTheConsole(t)

	b.step("a status without the owners' figures", func(_ *testing.T, b browser) {
		b.alter("^/v1/status$", "delete answer.as_of; answer.reporting = answer.load_kw = answer.at_risk_kw = 0")
		for _, tile := range []string{"Fleet load", "Devices reporting", "At risk"} {
			b.await(".tile", tile+"unknown")
		}
	})
}
