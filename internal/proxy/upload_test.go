package proxy_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
)

// Each body ends two seconds after its headers, and the majority then takes longer than a late request is given.
func TestASlowUploadLeavesItsCallTheWholeDeadline(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t, local.Config{Nodes: 3, Groups: 1})
	sidecar, _ := startProxy(t, cluster)
	type way struct {
		server       string
		http2, batch bool
	}
	address := map[string]string{"node": cluster.Nodes[0].Addr, "proxy": sidecar.Addr}
	refused := map[way]string{}
	for server := range address {
		for _, http2 := range []bool{false, true} {
			refused[way{server, http2, false}], refused[way{server, http2, true}] = "", ""
		}
	}
	upload := func(w way, slot string, end <-chan struct{}) (answer string, won bool) {
		method, path, text, want := "PUT", "/v1/slots/"+slot, "value", "201 value"
		if w.batch {
			method, path, want = "POST", "/v2/batch", `"won":true`
			text = fmt.Sprintf(`{"calls": [{"propose": {"slot": %q, "value": "value"}}]}`, slot)
		}
		body, sender := io.Pipe()
		go func() {
			<-end
			io.WriteString(sender, text)
			_ = sender.Close()
		}()
		transport := &http.Transport{Protocols: new(http.Protocols)}
		transport.Protocols.SetUnencryptedHTTP2(w.http2)
		transport.Protocols.SetHTTP1(!w.http2)
		defer transport.CloseIdleConnections()
		request, _ := http.NewRequest(method, "http://"+address[w.server]+path, body)
		request.ContentLength = int64(len(text))
		request.Header.Set("Content-Type", "application/json")
		response, err := transport.RoundTrip(request)
		if err != nil {
			return err.Error(), false
		}
		defer response.Body.Close()
		got, _ := io.ReadAll(response.Body)
		answer = fmt.Sprint(response.StatusCode, " ", string(got))
		return answer, strings.Contains(answer, want)
	}

	for try := 0; len(refused) > 0; try++ { // a busy machine may make the pause too long
		if try == 20 {
			t.Fatalf("never answered: %+v", refused)
		}
		var uploads sync.WaitGroup
		var mu sync.Mutex
		end, left := make(chan struct{}), map[way]string{}
		for w := range refused {
			uploads.Go(func() {
				if answer, won := upload(w, fmt.Sprintf("%d-%s-%t-%t", try, w.server, w.http2, w.batch), end); !won {
					mu.Lock()
					defer mu.Unlock()
					left[w] = answer
				}
			})
		}
		time.Sleep(2 * time.Second)
		localtest.Apply(t, cluster, "pause", 1, 2)
		close(end)
		time.Sleep(650 * time.Millisecond)
		localtest.Apply(t, cluster, "resume", 1, 2)
		uploads.Wait()
		refused = left
	}
}
