package admin_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/verdict-project/verdict/internal/admin"
)

func TestTheBridgesOfARunWithManyRenewalsGoInBatches(t *testing.T) {
	for _, test := range []struct{ bridges, valueBytes, requests int }{{2500, 10, 4}, {100, 60_000, 3}} {
		requests, offered := 0, map[string]bool{}
		importer := admin.Importer{Progress: func(int, int, admin.Imported) {}, Send: func(_ context.Context, batch []byte) (admin.Imported, error) {
			var decisions []admin.Decision
			err := json.Unmarshal(batch, &decisions)
			if requests++; len(decisions) > admin.MaxBatchDecisions || len(batch) > admin.MaxBatchBytes {
				t.Errorf("a batch has %d decisions in %d bytes", len(decisions), len(batch))
			}
			for _, d := range decisions {
				offered[d.Slot] = true
			}
			return admin.Imported{}, err
		}}
		line := fmt.Sprintf(`{"slot":"job/once/%d","key":"k","value":"once/2 %s"}`+"\n", 16*test.bridges, strings.Repeat("v", test.valueBytes))
		if _, err := importer.Import(t.Context(), strings.NewReader(line), 0); err != nil || len(offered) != test.bridges+1 || requests != test.requests {
			t.Errorf("%+v: it has offered %d slots in %d requests, and returned %v", test, len(offered), requests, err)
		}
	}
}
