package seal

import (
	"fmt"
	"slices"
	"strings"
)

// The time in a name. What fits here is deleted for good, and stored markers keep their meaning only while these rules
// do. So they are strict, and must never change: another notation needs another Kind.

const (
	day = 24 * 60 * 60 * 1000
	// Dates run from 1970 to 2199.
	firstYear, endYear = 1970, 2200
	endOfTime          = 84006 * day
	// firstID is 1 January 2016, before which there was no ULID or UUIDv7. A serial number of 26 digits with leading
	// zeros would otherwise pass for a ULID of 1970.
	firstID = 16801 * day

	hex, lowerHex       = "0123456789ABCDEF", "0123456789abcdef"
	base32, lowerBase32 = "0123456789ABCDEFGHJKMNPQRSTVWXYZ", "0123456789abcdefghjkmnpqrstvwxyz"
)

// TimeOf returns the time with which text begins, in Unix milliseconds, and how many bytes it takes. The length is 0
// unless text begins with one of these:
//
//   - a date such as 2027-01-08 or 2027/01/08, with no digit after it, which stands for that day's last millisecond in UTC;
//   - a UUID of version 7 with its hyphens, or a ULID, all in upper or all in lower case, with no letter or digit after it.
func TimeOf(text string) (at uint64, length int) {
	if at, ok := readDate(text); ok {
		return at, 10
	}
	if at, ok := readUUID(text); ok && firstID <= at && at < endOfTime {
		return at, 36
	}
	if at, ok := readULID(text); ok && firstID <= at && at < endOfTime {
		return at, 26
	}
	return 0, 0
}

// TimeOf is the function of that name, for the span's notation. For Compact that is a date such as 20270108, which
// no letter or digit follows, unless that is a T.
//
// In a strict span, the only letters and digits that may follow a date are a time of day, as in 2027-01-08T12:00 or
// 20270108T120000Z. They count towards the length, since the name is known to be dated only where they end.
func (s Span) TimeOf(text string) (at uint64, length int) {
	if s.isCompact() {
		at, length = readCompact(text)
	} else {
		at, length = TimeOf(text)
	}
	if !s.IsStrict() || length == 0 {
		return at, length
	}
	end := length
	for !endsAt(text, end) {
		end++
	}
	if end > length && !isTimeOfDay(text[length:end]) {
		return 0, 0
	}
	return at, end
}

// isTimeOfDay accepts a T, the digits of an hour and perhaps of its minute, second and millisecond, and perhaps a Z.
// A T and a digit would not be enough: some ULIDs of 2033 begin with 01T0.
func isTimeOfDay(word string) bool {
	digits, marked := strings.CutPrefix(strings.TrimSuffix(word, "Z"), "T")
	_, decimal := number(hex[:10], digits)
	return marked && decimal && slices.Contains([]int{2, 4, 6, 9}, len(digits)) && digits[:2] < "24"
}

func readCompact(s string) (at uint64, length int) {
	if endsAt(s, 8) || len(s) > 8 && s[8] == 'T' {
		if at, ok := endOfDay(s[:8]); ok {
			return at, 8
		}
	}
	return 0, 0
}

func readDate(s string) (at uint64, ok bool) {
	if len(s) < 10 || s[4] != s[7] || s[4] != '-' && s[4] != '/' || len(s) > 10 && isDigit(s[10]) {
		return 0, false
	}
	return endOfDay(s[:4], s[5:7], s[8:10])
}

// endOfDay reads the parts as the eight digits of a date.
func endOfDay(parts ...string) (at uint64, ok bool) {
	n, ok := number(hex[:10], parts...)
	year, month, date := n/10000, n/100%100, n%100
	if !ok || year < firstYear || year >= endYear || month < 1 || month > 12 || date < 1 {
		return 0, false
	}
	days := daysBefore(year, month) + date
	return days*day - 1, days <= daysBefore(year, month+1)
}

func readUUID(s string) (at uint64, ok bool) {
	if !endsAt(s, 36) || s[8] != '-' || s[13:15] != "-7" || s[18] != '-' || s[23] != '-' || strings.IndexByte("89abAB", s[19]) < 0 {
		return 0, false
	}
	for _, digits := range [...]string{lowerHex, hex} {
		at, ok = number(digits, s[:8], s[9:13])
		if _, rest := number(digits, s[14:18], s[19:23], s[24:36]); ok && rest {
			return at, true
		}
	}
	return 0, false
}

func readULID(s string) (at uint64, ok bool) {
	if !endsAt(s, 26) || s[0] != '0' {
		return 0, false
	}
	for _, digits := range [...]string{base32, lowerBase32} {
		at, ok = number(digits, s[:10])
		if _, rest := number(digits, s[10:26]); ok && rest {
			return at, true
		}
	}
	return 0, false
}

// number reads the parts as one number in the given digits.
func number(digits string, parts ...string) (n uint64, ok bool) {
	for _, part := range parts {
		for i := range len(part) {
			digit := strings.IndexByte(digits, part[i])
			if digit < 0 {
				return 0, false
			}
			n = n*uint64(len(digits)) + uint64(digit)
		}
	}
	return n, true
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// endsAt reports whether s has n bytes that no letter or digit follows.
func endsAt(s string, n int) bool {
	return len(s) == n || len(s) > n && !isDigit(s[n]) && (s[n]|0x20 < 'a' || s[n]|0x20 > 'z')
}

// daysBefore counts the days from 1970 to the first of a month, which may be the 13th.
func daysBefore(year, month uint64) uint64 {
	if month < 3 { // in years that begin with March, the leap day comes last
		year, month = year-1, month+12
	}
	return year*365 + year/4 - year/100 + year/400 + (153*(month-3)+2)/5 - 719468
}

// dateOf returns a time's date in UTC, such as 2027-01-08.
func dateOf(at uint64) string {
	days := at / day
	year, month := firstYear+days/366, uint64(1)
	for daysBefore(year+1, 1) <= days {
		year++
	}
	for daysBefore(year, month+1) <= days {
		month++
	}
	return fmt.Sprintf("%d-%02d-%02d", year, month, days-daysBefore(year, month)+1)
}

// spellings returns how a time begins a name, in each of the span's notations, the dates first. In each, later times
// sort later.
func (s Span) spellings(at uint64) []string {
	if s.isCompact() {
		return []string{strings.ReplaceAll(dateOf(at), "-", "")}
	}
	id := max(at, firstID)
	var ulid [10]byte
	for i := range ulid {
		ulid[i] = base32[id>>(45-5*i)%32]
	}
	date, uuid := dateOf(at), fmt.Sprintf("%08x-%04x", id>>16, id%(1<<16))
	return []string{date, strings.ReplaceAll(date, "-", "/"), uuid, strings.ToUpper(uuid), string(ulid[:]), strings.ToLower(string(ulid[:]))}
}

// MayFollow reports whether text may follow the prefix in a name of a dated span. If in doubt it says yes.
func (s Span) MayFollow(text string) bool {
	if at, length := s.TimeOf(text); length > 0 || s.Watermark == 0 {
		return at < s.Watermark
	}
	if _, length := s.Loose().TimeOf(text); length > 0 && text[length] != 'T' {
		return false // a strict span, and a date that runs on into a word
	}
	first, last := s.spellings(0), s.spellings(s.Watermark-1)
	for i := range first {
		n := min(len(text), len(first[i]))
		if first[i][:n] <= text[:n] && text[:n] <= last[i][:n] && separators(text[:n]) == separators(first[i][:n]) {
			return true
		}
	}
	return false
}

// separators turns 2027-01 into 0000-00.
func separators(text string) string {
	return strings.Map(func(c rune) rune {
		if c == '-' || c == '/' {
			return c
		}
		return '0'
	}, text)
}

// Ranges returns where to look for the span's names: ranges in order, which do not overlap. Contains must still be asked
// of each name found. For a dated span, names with a time before since may be left out. So when a watermark advances by
// an hour, about an hour's names have to be read.
func (s Span) Ranges(since uint64) (ranges []Range) {
	if whole, exact := s.Range(); exact {
		return []Range{whole}
	}
	if since >= s.Watermark {
		return nil
	}
	var all []Range
	first, last := s.spellings(since), s.spellings(s.Watermark-1)
	for i := range first {
		if isDate := i < 2; !isDate || since/day < s.Watermark/day {
			all = append(all, Range{s.Prefix + first[i], after(s.Prefix + last[i])})
		}
	}
	slices.SortFunc(all, func(a, b Range) int { return strings.Compare(a.From, b.From) })
	for _, r := range all {
		if n := len(ranges) - 1; n >= 0 && r.From <= ranges[n].To {
			ranges[n].To = max(ranges[n].To, r.To)
		} else {
			ranges = append(ranges, r)
		}
	}
	return ranges
}
