package access

import (
	"strings"
	"testing"
)

// lists returns every word of n letters.
func lists(n int, letters string) []string {
	if n == 0 {
		return []string{""}
	}
	var all []string
	for _, rest := range lists(n-1, letters) {
		for _, letter := range letters {
			all = append(all, string(letter)+rest)
		}
	}
	return all
}

// An endpoint leads to cluster a or b, or refuses (-), and is heard (h) or silent (s).
func TestNoSilenceChangesWhichClusterIsChosen(t *testing.T) {
	for n := 1; n <= 5; n++ {
		endpoints := strings.Split("12345"[:n], "")
		for _, list := range lists(n, "ab-") {
			chosen := map[string]string{}
			for _, heard := range lists(n, "hs") {
				b := NewBinding(endpoints, "")
				for i, endpoint := range endpoints {
					if heard[i] == 's' || list[i] == '-' {
						b.Note(endpoint, "", heard[i] == 's')
					} else {
						b.Note(endpoint, list[i:i+1], false)
					}
					b.StopWaiting()
				}
				chosen[b.Cluster()] = heard
				if cluster := b.Cluster(); cluster != "" && 2*strings.Count(list, cluster) <= n && strings.Trim(list, cluster+"-") != "" {
					t.Fatalf("%s, heard as %s: %s is chosen though it has a rival, and no majority", list, heard, cluster)
				}
			}
			if chosen["a"] != "" && chosen["b"] != "" || chosen["a"] == "" && strings.Contains(list, "a") && !strings.Contains(list, "b") {
				t.Fatalf("%s: the choices are %v", list, chosen)
			}
		}
	}
}
