package server_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/cluster/access"
	"github.com/verdict-project/verdict/internal/node"
	"github.com/verdict-project/verdict/internal/transport/stream"
)

func (m *member) postClaim(target, body string, headers ...string) answer {
	m.t.Helper()
	return m.ask(head("POST", "/v1/claims"+target, append(headers, fmt.Sprint("Content-Length: ", len(body)))...) + body)
}

// claim has the owner as its key.
func (m *member) claim(owner string, names ...string) answer {
	m.t.Helper()
	body, _ := json.Marshal(map[string]any{"owner": owner, "names": names})
	return m.postClaim("", string(body), "Idempotency-Key: "+owner)
}

func wonBy(owner string) string { return fmt.Sprintf(`{"won":true,"owner":%q}`+"\n", owner) }

func lostTo(name, owner string) string {
	return fmt.Sprintf(`{"won":false,"name":%q,"owner":%q}`+"\n", name, owner)
}

func TestAClaimGetsTheSameAnswerAtEveryNodeAndALosersNamesStayFree(t *testing.T) {
	t.Parallel()
	a, b, c := startCluster(t)
	for _, m := range []*member{a, b, c} {
		m.claim("A", "y", "z").is(201, wonBy("A"))
		m.claim("B", "w", "x", "y").is(200, lostTo("y", "A"))
		m.claim("C", "w").is(201, wonBy("C"))
		m.get("/v1/claims/x").isProblem(404, "undecided")
		m.get("/v1/claims/y").is(200, `{"name":"y","owner":"A"}`+"\n")
	}
	a.claim("A", "z", "y", "z").is(201, wonBy("A"))
	a.claim("A", "x", "y", "z").is(200, lostTo("y", "A"))
	a.postClaim("", `{"owner":"A","names":["y","z"]}`).is(200, lostTo("y", "A"))
	a.read("y").isProblem(404, "undecided")
	a.get("/v1/chains/y").isProblem(404, "undecided")
	a.ask(put("/v1/slots/x%1Fc", "forged")).isProblem(400, "bad-name")
}

// The import stands for a claimant that has died after its intent. Its id is the lowest, so it is waited for.
func TestADeadClaimantBlocksNobody(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	a.askInHTTP1("POST", "/v1/import", `[{"slot": "x\u001fc00000000", "value": "z\u001fc`+strings.Repeat("0", 40)+`", "key": "chain"}]`).has(`"conflicts":[]`)
	b.get("/v1/claims/x").isProblem(404, "undecided")
	eventually(t, "a rival has won", func() bool { return b.claim("B", "x", "y").says(wonBy("B")) })
}

func TestALoserHasStillLostAfterAnImportThatLacksItsRival(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	old, _, _ := startCluster(t)
	old.claim("A", "x").is(201, wonBy("A"))
	old.claim("B", "x", "z").is(200, lostTo("x", "A"))
	_, line, _ := strings.Cut(old.exportOf("z"), `{"slot"`)
	line, _, _ = strings.Cut(line, "}")
	a.askInHTTP1("POST", "/v1/import", `[{"slot"`+line+`}]`).has(`"conflicts":[]`)
	a.claim("B", "x", "z").is(200, lostTo("x", "an unknown owner"))
	a.claim("C", "x").is(201, wonBy("C"))
	a.claim("B", "x", "z").is(200, lostTo("x", "C"))
}

func TestAClaimIsRefusedUnlessItsMeaningIsClear(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	for _, body := range []string{``, `null`, `{"names":["x"]}`, `{"owner":"o"}`, `{"owner":"o","names":"x"}`, `{"owner":"o","names":["x",""]}`, `{"owner":"o","names":["x",null]}`,
		`{"owner":"o","names":["x","y\u001fc"]}`, `{"owner":"o","names":["x","\ud800"]}`, `{"owner":"o","names":["x"],"key":"k"}`, `{"owner":"o","names":["x"],"names":["y"]}`,
		`{"owner":"o\n","names":["x"]}`, `{"owner":"o","names":["x"` + strings.Repeat(`,"y"`, 1000) + `]}`} {
		a.postClaim("", body).isProblem(400, "bad-request")
	}
	const sound = `{"owner":"o","names":["x"]}`
	a.postClaim("?key=k", sound).isProblem(400, "bad-request")
	a.postClaim("", sound, "If-None-Match: *").isProblem(400, "bad-request")
	a.postClaim("", sound, "X-Idempotency-Key: k").isProblem(400, "bad-key")
	a.postClaim("", sound, "Idempotency-Key: "+strings.Repeat("k", 129)).isProblem(400, "bad-key")
	a.postClaim("/x", sound).isProblem(405, "wrong-method")
	a.get("/v1/claims").isProblem(405, "wrong-method")
	a.get("/v1/claims/").isProblem(400, "bad-name")
	a.get("/v1/claims/x").isProblem(404, "undecided")
}

func TestAClaimKeepsToRightsIdentitiesAndRates(t *testing.T) {
	t.Parallel()
	l := layOutLocked(t)
	as := func(name string, rights access.Rights) *member {
		return l.members[0].as(l.token(name, rights, tomorrow))
	}
	owner, rival := as("owner", access.Rights{Propose: []string{"m/"}}), as("rival", access.Rights{Propose: []string{""}})
	reader, slow := as("reader", access.Rights{Read: []string{"m/"}}), as("slow", access.Rights{Propose: []string{""}, Rate: 1})
	l.start()
	owner.claim("A", "m/1", "other").isProblem(403, "forbidden")
	owner.claim("A", "other", "m/1").isProblem(403, "forbidden")
	reader.claim("A", "m/1").isProblem(403, "forbidden")
	reader.get("/v1/claims/other").isProblem(403, "forbidden")
	reader.get("/v1/claims/m/1").isProblem(404, "undecided")
	owner.claim("A", "m/1", "m/2").is(201, wonBy("A"))
	rival.claim("A", "m/1", "m/2").is(200, lostTo("m/1", "A"))
	reader.get("/v1/claims/m/1").has(`"owner":"A"`)

	slow.claim("S", strings.Split(strings.Repeat("s", 200), "")...).is(201, wonBy("S"))
	slow.claim("T", "t").isProblem(429, "overloaded")
}

func TestASealKeepsHoldersAndARetirementTakesOnlyItsOwnNames(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	a.claim("A", "a", "day/1").is(201, wonBy("A"))
	a.finishOrder("seal", "day/")
	b.claim("A", "a", "day/1").is(201, wonBy("A"))
	b.claim("B", "b", "day/1").is(200, lostTo("day/1", "A"))
	b.claim("B", "b", "day/2").isProblem(410, "sealed")
	b.claim("B", "day/2", "z").isProblem(410, "sealed")
	b.get("/v1/claims/day/2").isProblem(410, "sealed")
	a.finishOrder("retire", "day/")
	eventually(t, "it is retired", func() bool { return b.claim("A", "a", "day/1").says("problem:retired") })
	b.claim("C", "a").is(200, lostTo("a", "A"))
	b.claim("C", "b", "z").is(201, wonBy("C"))
}

func TestAClaimsSlotsShowNoOtherNameAndGoWithTheirPrefix(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	a.claim("A", "day/invoice/1", "day/payroll/1").is(201, wonBy("A"))
	if lines := a.exportOf("day/invoice/"); strings.Contains(lines, "payroll") {
		t.Errorf("the slots of one name show the other: %s", lines)
	}
	for _, order := range []string{"seal", "retire"} {
		a.order("/v1/books/"+order+"?prefix=day/%F4%8F%BF%BF", "").has("names that stay")
	}
	a.finishOrder("seal", "day/")
	b.claim("A", "day/invoice/1", "day/payroll/1").is(201, wonBy("A"))
	b.claim("B", "day/invoice/2", "day/payroll/2").isProblem(410, "sealed")
	a.finishOrder("retire", "day/")
	eventually(t, "nothing is left", func() bool { return !strings.Contains(a.exportOf(""), `"slot"`) })
}

// fateUnderZ is the slot of a claim's fate as release 0.4.0 named it, and winOf its value if that claim has won.
var fateUnderZ = "z\x1fc" + strings.Repeat("0", 40)

func winOf(owner string) string {
	return fmt.Sprintf("\x03won\x20%032d%c%s\x00\x00", 0, len(owner), owner)
}

// The import stands for a claim that has put its intents and won, and whose holders a seal overtakes.
func TestAWinThatASealOvertookIsExportedAndOutlivesItsLastName(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	win := winOf("secret")
	a.importSlots("day/1\x1fc00000000", fateUnderZ+"secret", fateUnderZ, win)
	a.finishOrder("seal", "day/")
	holderLine, _ := json.Marshal(map[string]string{"slot": "day/1\x1fc", "value": win})
	isWhole := func() {
		t.Helper()
		if lines := a.exportOf("day/"); strings.Count(lines, strings.Trim(string(holderLine), "{}")) != 1 {
			t.Errorf("the export does not have the holder once: %s", lines)
		}
	}
	b.get("/v1/claims/day/1").has(`"owner":"secret"`)
	isWhole()
	a.finishOrder("retire", "z")
	eventually(t, "it is retired", func() bool { return b.get("/v1/claims/z").says("problem:retired") })
	b.get("/v1/claims/day/1").has(`"owner":"secret"`)
	b.claim("B", "day/1").is(200, lostTo("day/1", "secret"))
	isWhole()
	a.finishOrder("retire", "day/")
	eventually(t, "the owner is erased", func() bool { return !strings.Contains(a.exportOf(""), "secret") })
}

func TestASealOfEverythingKeepsAHolderThatWasToldAndCutsShortOneThatWasNot(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	other := "z\x1fc" + strings.Repeat("1", 32) + "00000000"
	a.importSlots("day/1\x1fc00000000", fateUnderZ+"A", fateUnderZ, winOf("A"), "day/2\x1fc00000000", other+"B", other, winOf("B"))
	a.finishOrder("seal", "day/1")
	a.finishOrder("seal", "verdict-")
	a.get("/v1/claims/day/1").has(`"owner":"A"`)
	eventually(t, "all is sealed", func() bool { return a.order("/v1/books/seal?all=true", "").says(`"receipt"`) })
	b.get("/v1/claims/day/2").isProblem(410, "retired")
	b.get("/v1/claims/day/2").has("cut short by a seal")
	b.claim("C", "day/2").isProblem(410, "sealed")
	if lines := a.exportOf("day/"); !strings.Contains(lines, `day/1\u001fc"`) || strings.Contains(lines, `day/2\u001fc"`) {
		t.Errorf("the export must have the first holder alone: %s", lines)
	}
	const last = "%F4%8F%BF%BF"
	for _, span := range []string{"prefix=" + last, "prefix=" + last + "verdict-claims", "prefix=&before=" + last + "z",
		"name=" + last + "verdict-claims%1Fc" + strings.Repeat("0", 40), "name=day/1%1Fc00000000"} {
		a.order("/v1/books/retire?"+span, "").has("names that stay")
	}
	a.finishOrder("retire", "v")
	a.finishOrder("retire", "z")
	eventually(t, "it is retired", func() bool { return b.get("/v1/claims/z").says("problem:retired") })
	b.get("/v1/claims/day/1").has(`"owner":"A"`)
	b.claim("C", "day/1").is(200, lostTo("day/1", "A"))
	b.get("/v1/claims/day/2").isProblem(410, "retired")
}

func TestAnExportOfBothNamesHasTheHolderThatASealOvertook(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	a.importSlots("z/1\x1fc00000000", "z/2"+fateUnderZ[1:]+"A", "z/2"+fateUnderZ[1:], winOf("A"))
	a.finishOrder("seal", "z/")
	if lines := a.exportOf("z/"); !strings.Contains(lines, `z/1\u001fc"`) {
		t.Errorf("the export has neither the proof nor the holder: %s", lines)
	}
}

// sharedFate is the slot of a fate whose id repeats a digit, and sharedWin is as winOf for a claim of two names that shares its fates.
func sharedFate(digit string) string {
	return "\U0010FFFFverdict-claims" + strings.Repeat(digit, 4) + "\x1fc" + strings.Repeat(digit, 32) + "00000000"
}

func sharedWin(owner string) string { return strings.TrimSuffix(winOf(owner), "\x00") + "\x02" }

// The import stands for claims in flight: one has won, one is open, and one is damaged.
func TestASealsCountAndListingHaveTheHolderThatItOvertook(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	a.importSlots("day/1\x1fc00000000", sharedFate("0")+"A", sharedFate("0"), sharedWin(""), "day/2\x1fc00000000", sharedFate("1")+"B", "day/3\x1fc00000000", "damaged")
	a.finishOrder("seal", "day/")
	if late := a.importAnswer(sharedFate("1"), sharedWin("")); late.says(`"conflicts":[]`) {
		t.Error("the seal has left an attempt open")
	}
	var want, listed stream.Tally
	want.Add("day/1\x1fc", sharedWin("A"))
	want.Add("day/1\x1fc00000000", sharedFate("0")+"A")
	want.Add("day/2\x1fc00000000", sharedFate("1")+"B")
	want.Add("day/3\x1fc00000000", "damaged")
	for cursor, more := "", true; more; more = cursor != "" {
		var page stream.ListPage
		if err := json.Unmarshal([]byte(b.get("/v1/decisions?prefix=day/&limit=1&cursor="+cursor).body), &page); err != nil {
			t.Fatal(err)
		}
		for _, d := range page.Decisions {
			listed.Add(d.Slot, string(d.Value))
		}
		cursor = page.Next
	}
	if listed != want {
		t.Errorf("the listing has %v, want %v", listed, want)
	}
	counted, _ := json.Marshal(want)
	a.order("/v1/books/seal?prefix=day/", "").has(string(counted))
}

// poll returns the pages of a feed from a cursor on, up to the first that says some text, and the cursor of that one without its ticket.
func (m *member) poll(prefix, cursor, text string) (pages, last string) {
	m.t.Helper()
	eventually(m.t, "the feed says "+text, func() bool {
		got := m.get("/v1/watch?wait=1s&prefix=" + prefix + map[bool]string{true: "&cursor=" + cursor}[cursor != ""])
		var page struct{ Cursor string }
		must(m.t, json.Unmarshal([]byte(got.body), &page))
		pages, cursor = pages+got.body, cmp.Or(page.Cursor, cursor)
		return got.says(text)
	})
	last, _, _ = strings.Cut(cursor, ".")
	return pages, last
}

func TestTheFeedHasAHolderThatASealOvertook(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	a.importSlots("day/1\x1fc00000000", sharedFate("0")+"A", sharedFate("0"), sharedWin(""), "day/2\x1fc00000000", sharedFate("1")+"B")
	a.finishOrder("seal", "day/")
	if pages, _ := b.poll("day/", "", `"complete"`); !strings.Contains(pages, `day/1\u001fc"`) || strings.Contains(pages, `day/2\u001fc"`) {
		t.Errorf("the feed has %s", pages)
	}
}

// Either the claim has won in time, or the watcher has found it overdue.
func TestACursorDoesNotPassAnIntentThatMayYetWin(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	_, cursor := b.poll("day/", "", `"complete"`)
	key := node.ClaimKey(a.get("/v1/claims/x").Header.Get("Verdict-Cluster"))
	intent, _ := json.Marshal([]map[string]string{{"slot": "day/1\x1fc00000000", "value": sharedFate("0") + "A", "key": key}})
	a.askInHTTP1("POST", "/v1/import", string(intent)).has(`"conflicts":[]`)
	_, cursor = b.poll("day/", cursor, `day/1\u001fc00000000"`)
	won := a.importAnswer(sharedFate("0"), sharedWin("")).says(`"conflicts":[]`)
	a.finishOrder("seal", "day/")
	if pages, _ := a.poll("day/", cursor, `"complete"`); strings.Contains(pages, `day/1\u001fc"`) != won {
		t.Errorf("the claim has won: %t, and the feed has %s", won, pages)
	}
}

func TestAWatcherDecidesNothingForAClaimThatIsBeingImported(t *testing.T) {
	t.Parallel()
	a, b, _ := startCluster(t)
	a.importSlots("day/1\x1fc00000000", sharedFate("0")+"A")
	b.poll("day/", "", `"complete"`)
	a.importSlots(sharedFate("0"), sharedWin(""))
	b.poll("day/", "", `"complete"`)
	if stored := a.get("/v1/decisions?prefix=day/"); stored.says(`day/1\u001fc"`) {
		t.Errorf("the watcher has stored a holder, which the source's seal may not have counted: %s", stored.body)
	}
}

func TestAHolderThatASealOvertookIsNoConflictForAnImport(t *testing.T) {
	t.Parallel()
	a, _, _ := startCluster(t)
	a.importSlots("day/1\x1fc00000000", sharedFate("0")+"A", sharedFate("0"), sharedWin(""))
	a.finishOrder("seal", "day/")
	a.importSlots("day/1\x1fc", sharedWin("A"))
	a.importAnswer("day/1\x1fc", sharedWin("B")).has(`"conflicts":["day/1\u001fc"]`)
	a.importAnswer("day/2\x1fc", sharedWin("A")).has(`"conflicts":["day/2\u001fc"]`)
}

func (m *member) importSlots(slotsAndValues ...string) {
	m.t.Helper()
	m.importAnswer(slotsAndValues...).has(`"conflicts":[]`)
}

func (m *member) importAnswer(slotsAndValues ...string) answer {
	m.t.Helper()
	var lines []map[string]string
	for pair := range slices.Chunk(slotsAndValues, 2) {
		lines = append(lines, map[string]string{"slot": pair[0], "value": pair[1], "key": "chain"})
	}
	body, _ := json.Marshal(lines)
	return m.askInHTTP1("POST", "/v1/import", string(body))
}

func (m *member) finishOrder(what, prefix string) {
	m.t.Helper()
	eventually(m.t, "the order has ended", func() bool { return m.order("/v1/books/"+what+"?prefix="+prefix, "").says(`"receipt"`) })
}

// exportOf returns the first page of every group.
func (m *member) exportOf(prefix string) (pages string) {
	m.t.Helper()
	for group := 0; ; group++ {
		page := m.get(fmt.Sprintf("/v1/export?group=%d&prefix=%s", group, prefix))
		if page.says("give a group") {
			return pages
		}
		page.has(`"decisions"`)
		pages += page.body
	}
}
