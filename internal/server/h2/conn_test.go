package h2

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"weak"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

var (
	bothWays = []string{"/echo", "/ordinary"}
	noWindow = http2.Setting{ID: http2.SettingInitialWindowSize}
)

func TestRequestsThatArriveTogetherAreOneBatchAndTheirAnswersOneWrite(t *testing.T) {
	talk(t, new(site), func(c *client) {
		c.settle()
		before := c.packets
		for id := uint32(1); id < 60; id += 2 {
			c.put(id, "/echo")
			c.data(id, true, fmt.Sprint("value ", id))
		}
		for id := uint32(1); id < 60; id += 2 {
			c.expect(id, fmt.Sprint("200 value ", id, "<END>"))
		}
		if !slices.Equal(c.batches, []int{30}) || c.packets != before+1 {
			c.t.Errorf("the batches were %v, and their answers took %d writes", c.batches, c.packets-before)
		}
		want := []hpack.HeaderField{{Name: "content-type", Value: "text/plain"}, {Name: "date", Value: today().text}, {Name: "content-length", Value: "8", Sensitive: true}}
		if !slices.Equal(c.headers[59], want) {
			c.t.Errorf("the last answer has the headers %v", c.headers[59])
		}
	})
}

func TestWritesAreSpacedOnlyOnABusyConnection(t *testing.T) {
	config := testConfig
	config.Gap = func() time.Duration { return 2 * time.Millisecond }
	story(t, new(site), config, func(c *client) {
		go c.listen()
		c.after(time.Second)
		for id := uint32(1); id <= 3; id += 2 {
			c.get(id, "/echo")
			c.expect(id, "200 <END>")
		}
		before := c.packets
		for id := uint32(5); id < 405; id += 2 {
			c.get(id, "/echo")
			c.after(100 * time.Microsecond)
		}
		if c.after(time.Second); c.packets-before > 12 || c.streams[403] != "200 <END>" {
			c.t.Errorf("20 ms of answers took %d packets", c.packets-before)
		}
	})
}

func TestABodyIsWholeHoweverItIsFramed(t *testing.T) {
	for _, path := range bothWays {
		talk(t, new(site), func(c *client) {
			c.must(c.WriteWindowUpdate(0, 1<<20))
			c.put(1, path, "content-length", "5")
			c.put(3, path)
			c.put(5, path, "expect", "100-continue")
			c.data(1, false, "al")
			c.must(c.WriteDataPadded(3, false, []byte("bob"), make([]byte, 200)))
			c.data(1, false, "ice")
			c.expect(1, "")
			c.data(1, true, "")
			c.fields(3, true, "checksum", "1")
			c.expect(1, "200 alice<END>")
			c.expect(3, "200 bob<END>")
			c.expect(5, "100 ")
			c.data(5, true, filler(bodyLimit))
			c.expect(5, "100 200 "+filler(bodyLimit)+"<END>")
		}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20})
	}
}

func TestACutBodyIsNeverTakenForAWholeOne(t *testing.T) {
	wrongLength := "400 " + ErrLength.Error() + "<END>"
	for name, cut := range map[string]struct {
		lengths []string
		then    func(*client)
		want    string
	}{
		"it ends early":           {[]string{"5"}, func(c *client) { c.data(1, true, "c") }, wrongLength},
		"trailers end it early":   {[]string{"5"}, func(c *client) { c.fields(1, true, "a", "b") }, wrongLength},
		"it is too long":          {[]string{"4"}, func(c *client) { c.data(1, true, "ce") }, "<PROTOCOL_ERROR>"},
		"it has two lengths":      {[]string{"3", "5"}, func(c *client) { c.data(1, true, "") }, wrongLength},
		"its length is no number": {[]string{"+3"}, func(c *client) { c.data(1, true, "") }, wrongLength},
		"it is reset":             {[]string{"3"}, func(c *client) { c.must(c.WriteRSTStream(1, http2.ErrCodeNo)) }, ""},
		"the client hangs up":     {[]string{"3"}, func(c *client) { c.socket.Close() }, ""},
		"trailers do not end it":  {nil, func(c *client) { c.fields(1, false, "a", "b") }, "<PROTOCOL_ERROR>"},
		"trailers are a request":  {nil, func(c *client) { c.get(1, "/echo") }, "<PROTOCOL_ERROR>"},
		"it goes on after a reset": {nil, func(c *client) {
			c.must(c.WriteRSTStream(1, http2.ErrCodeCancel))
			c.data(1, true, "ce")
		}, "<STREAM_CLOSED>"},
		"its last frame is cut": {nil, func(c *client) {
			c.data(1, true, "ce")
			c.unsent.Truncate(c.unsent.Len() - 1)
			c.settle()
			c.socket.Close()
		}, ""},
		"its end is late": {nil, func(c *client) {
			c.after(testConfig.RequestTimeout)
			c.expect(1, "")
			c.after(Tick)
			c.data(1, true, "ce")
		}, "400 " + os.ErrDeadlineExceeded.Error() + "<END>"},
	} {
		for _, path := range bothWays {
			t.Run(name+" at "+path, func(t *testing.T) {
				talk(t, new(site), func(c *client) {
					var fields []string
					for _, length := range cut.lengths {
						fields = append(fields, "content-length", length)
					}
					c.put(1, path, fields...)
					c.data(1, false, "ali")
					c.settle()
					cut.then(c)
					if c.expect(1, cut.want); c.bodies != nil {
						c.t.Errorf("the handler was given %q", c.bodies)
					}
				})
			})
		}
	}
	for _, path := range bothWays {
		talk(t, new(site), func(c *client) {
			c.fields(1, true, request("PUT", path, "content-length", "5")...)
			c.expect(1, wrongLength)
		})
	}
}

func TestABodyIsStoredOnlyWithinItsLimitAndItsMemory(t *testing.T) {
	talk(t, &site{room: 4 * bodyLimit}, func(c *client) {
		c.put(1, "/echo", "content-length", "1000000")
		c.expect(1, "400 "+ErrTooLarge.Error()+"<END>")
		c.after(2 * Tick)
		c.expect(1, "400 "+ErrTooLarge.Error()+"<END><NO_ERROR>")
		c.fields(1, true, "trailers", "that have crossed the reset")
		c.put(3, "/echo")
		c.data(3, true, filler(bodyLimit+1))
		c.expect(3, "400 "+ErrTooLarge.Error()+"<END>")
		for id := uint32(5); id <= 7; id += 2 {
			c.put(id, "/echo")
			c.data(id, false, filler(bodyLimit))
		}
		c.data(7, true, "")
		c.expect(7, "400 "+ErrNoRoom.Error()+"<END>")
		if c.expect(0, ""); c.bodies != nil {
			c.t.Error("a body was passed on")
		}
	})
}

func TestARefusedBodyIsDiscardedForAWhileBeforeItIsReset(t *testing.T) {
	refuse := func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusBadRequest)
		io.WriteString(w, "refused")
	}
	for _, path := range []string{"/refuse", "/ordinary"} {
		for _, fields := range [][]string{nil, {"content-length", "100000000"}, {"expect", "100-continue"}} {
			talk(t, &site{ordinary: refuse}, func(c *client) {
				c.put(1, path, fields...)
				c.expect(1, "400 refused<END>")
				for range discardBytes / streamWindow * 2 {
					c.data(1, false, filler(streamWindow/2))
					c.expect(1, "400 refused<END>")
				}
				if c.used.Load() > 1 {
					c.t.Errorf("%d bytes are reserved", c.used.Load())
				}
				c.data(1, false, "x")
				c.expect(1, "400 refused<END><NO_ERROR>")
			})
		}
	}
}

func TestABodyThatNobodyReadsHoldsUpNoOther(t *testing.T) {
	read := func(w http.ResponseWriter, r *http.Request) {
		n, err := io.Copy(io.Discard, r.Body)
		fmt.Fprint(w, n, err)
	}
	talk(t, &site{ordinary: read}, func(c *client) {
		c.put(1, "/hold")
		c.data(1, false, filler(streamWindow))
		c.put(3, "/ordinary")
		for range 8 { // more than the window, which the handler opens again as it reads
			c.data(3, false, filler(streamWindow/2))
			c.settle()
		}
		c.data(3, true, "")
		c.expect(3, fmt.Sprint("200 ", 4*streamWindow, " <nil><END>"))
		c.data(1, false, "x")
		c.expect(1, "<FLOW_CONTROL_ERROR>")
	})
}

func TestAMalformedRequestCostsOnlyItsOwnStream(t *testing.T) {
	talk(t, new(site), func(c *client) {
		id := uint32(1)
		for _, fields := range [][]string{
			request("GET", "/echo", "Upper", "case"),
			request("GET", "/echo", "a b", "c"),
			request("GET", "/echo", "a", "line\r\nbreak: 1"),
			request("GET", "/echo", "transfer-encoding", "chunked"),
			request("GET", "/echo", "connection", "close"),
			request("GET", "/echo", "te", "gzip"),
			request("GET", "/echo", ":path", "/other"),
			request("GET", "/echo", ":status", "200"),
			append([]string{"a", "b"}, request("GET", "/echo")...),
			request("GET", "/echo")[2:],
			request("GET", "/echo")[:6],
			request("GET", "http://here/echo"),
			request("GET", "/100%"),
			request("GET /", "/echo"),
			request("CONNECT", "/echo"),
		} {
			c.fields(id, true, fields...)
			c.expect(id, "<PROTOCOL_ERROR>")
			id += 2
		}
		c.get(id, "/echo", "large", filler(2*testConfig.HeaderBytes))
		c.get(id+2, "/echo", slices.Repeat([]string{"repeated", filler(4000)}, 10_000)...)
		c.get(id+4, "/echo", "te", "trailers")
		c.expect(id, "400 oversized<END>")
		c.expect(id+2, "400 oversized<END>")
		c.expect(id+4, "200 <END>")
	})
}

func TestWhatCannotBeHeldAgainstOneStreamEndsTheConnection(t *testing.T) {
	for name, bad := range map[string]struct {
		send func(*client)
		code string
	}{
		"an even stream":        {func(c *client) { c.get(6, "/echo") }, "PROTOCOL_ERROR"},
		"an earlier stream":     {func(c *client) { c.get(1, "/echo") }, "PROTOCOL_ERROR"},
		"the same stream":       {func(c *client) { c.get(3, "/echo") }, "STREAM_CLOSED"},
		"data without headers":  {func(c *client) { c.data(5, true, "v") }, "PROTOCOL_ERROR"},
		"a reset without those": {func(c *client) { c.must(c.WriteRSTStream(5, 0)) }, "PROTOCOL_ERROR"},
		"a large frame":         {func(c *client) { c.must(c.WriteData(3, true, make([]byte, frameBytes+1))) }, "FRAME_SIZE_ERROR"},
		"too large a window":    {func(c *client) { c.must(c.WriteWindowUpdate(0, maxWindow)) }, "FLOW_CONTROL_ERROR"},
		"too much padding": {func(c *client) {
			c.must(c.WriteRawFrame(http2.FrameHeaders, http2.FlagHeadersPadded|http2.FlagHeadersEndHeaders, 5, []byte{9, 0x82}))
		}, "PROTOCOL_ERROR"},
		"an unknown index": {func(c *client) {
			c.must(c.WriteHeaders(http2.HeadersFrameParam{StreamID: 5, BlockFragment: []byte{0xfe}, EndHeaders: true}))
		}, "COMPRESSION_ERROR"},
		"headers without an end": {func(c *client) {
			c.must(c.WriteHeaders(http2.HeadersFrameParam{StreamID: 5}))
			for range 10_000 {
				c.must(c.WriteContinuation(5, false, nil))
			}
		}, "ENHANCE_YOUR_CALM"},
	} {
		t.Run(name, func(t *testing.T) {
			talk(t, new(site), func(c *client) {
				c.get(3, "/echo")
				bad.send(c)
				c.after(lingerTime)
				c.expect(3, "200 <END>")
				c.expect(0, "<"+bad.code+" after 3>EOF")
			})
		})
	}
}

func TestAnswersKeepToTheClientsWindows(t *testing.T) {
	for _, path := range bothWays {
		talk(t, new(site), func(c *client) {
			for id := uint32(1); id <= 3; id += 2 {
				c.put(id, path)
				c.data(id, true, filler(50_000))
				c.expect(id, "200 ")
			}
			c.must(c.WriteWindowUpdate(3, 7))
			c.expect(3, "200 "+filler(7))
			c.must(c.WriteWindowUpdate(1, 50_000))
			c.expect(1, "200 "+filler(50_000)+"<END>")
			c.must(c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20}))
			c.expect(3, "200 "+filler(firstWindow-50_000))
			c.get(5, path)
			c.expect(5, "200 <END>")
			c.must(c.WriteWindowUpdate(0, 1<<20))
			c.expect(3, "200 "+filler(50_000)+"<END>")
		}, noWindow)
	}
}

func TestAnAnswerThatIsNotTakenIsDropped(t *testing.T) {
	for _, path := range bothWays {
		talk(t, new(site), func(c *client) {
			c.put(1, path)
			c.data(1, true, "v")
			c.after(testConfig.WriteTimeout)
			c.expect(1, "200 ")
			c.after(Tick)
			if c.expect(1, "200 <INTERNAL_ERROR>"); c.used.Load() != 0 {
				c.t.Error("it still holds memory")
			}
		}, noWindow)
	}
}

func TestAClientThatNeverReadsBlocksNobodyAndHoldsLittle(t *testing.T) {
	story(t, new(site), testConfig, func(c *client) {
		c.must(c.WriteWindowUpdate(0, 1<<30))
		for i := range uint32(1000) {
			c.get(2*i+1, "/hold")
		}
		c.settle()
		began := time.Now()
		for i, s := range c.held {
			s.Answer(okHead, filler([]int{smallAnswer, bodyLimit}[i%2]))
		}
		before := c.taken.Load()
		for i := range uint32(50_000) {
			c.get(2*i+2001, "/refuse")
		}
		c.settle()
		c.conn.mu.Lock()
		buffered := len(c.conn.out)
		c.conn.mu.Unlock()
		if read := c.taken.Load() - before; time.Since(began) > 0 || buffered > smallRoom+2*smallAnswer || read > mostInput || c.used.Load() < 500 {
			c.t.Errorf("after %v the buffer has %d bytes, %d more were read, and %d answers count", time.Since(began), buffered, read, c.used.Load())
		}
		if c.after(testConfig.WriteTimeout); c.used.Load() > 0 {
			c.t.Error("the connection has outlasted its timeout")
		}
	}, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 20})
}

func TestAClientThatReadsLateGetsEveryAnswer(t *testing.T) {
	story(t, new(site), testConfig, func(c *client) {
		c.must(c.WriteWindowUpdate(0, 1<<30))
		size := func(id uint32) int { return []int{0, 10, smallAnswer, 20_000, 3}[id%5] }
		for id := uint32(1); id < 1000; id += 2 {
			c.put(id, bothWays[id/2%2])
			c.data(id, true, filler(size(id)))
		}
		c.after(time.Second)
		go c.listen()
		for id := uint32(1); id < 1000; id += 2 {
			c.expect(id, "200 "+filler(size(id))+"<END>")
		}
	})
}

func TestARequestThatIsResetCountsUntilItsWorkHasEnded(t *testing.T) {
	talk(t, new(site), func(c *client) {
		for i := range uint32(testConfig.Streams + 1) {
			c.get(2*i+1, "/hold")
			c.must(c.WriteRSTStream(2*i+1, http2.ErrCodeCancel))
		}
		last, told := uint32(2*testConfig.Streams+1), false
		c.expect(last, "<REFUSED_STREAM>")
		c.held[0].OnGone(func() { told = true })
		if len(c.held) != testConfig.Streams || !c.held[0].Gone() || !told {
			c.t.Errorf("%d requests were begun, or their work is not told of the reset", len(c.held))
		}
		c.held[0].Answer(okHead, "late")
		c.get(last+2, "/echo")
		c.expect(last+2, "200 <END>")
		c.expect(1, "")
	})
}

func TestOnlySoManyRefusalsWaitWithoutMemory(t *testing.T) {
	talk(t, new(site), func(c *client) {
		for i := range uint32(maxUncharged + 1) {
			c.get(2*i+1, "/refuse")
		}
		c.expect(2*maxUncharged+1, "400 <REFUSED_STREAM>")
		c.must(c.WriteWindowUpdate(2*maxUncharged-1, 100))
		c.expect(2*maxUncharged-1, "400 refused<END>")
	}, noWindow)
}

func TestAFloodOfFramesThatAskForNothingIsReadSlowly(t *testing.T) {
	for name, send := range map[string]func(*client) error{
		"pings":          func(c *client) error { return c.WritePing(true, [8]byte{}) },
		"settings":       func(c *client) error { return c.WriteSettings() },
		"empty data":     func(c *client) error { return c.WriteData(3, false, nil) },
		"resets":         func(c *client) error { return c.WriteRSTStream(1, 0) },
		"priorities":     func(c *client) error { return c.WritePriority(5, http2.PriorityParam{}) },
		"window updates": func(c *client) error { return c.WriteWindowUpdate(3, 1) },
		"bad updates":    func(c *client) error { return c.WriteWindowUpdate(1, 0) },
		"unknown frames": func(c *client) error { return c.WriteRawFrame(99, 0, 0, nil) },
	} {
		talk(t, new(site), func(c *client) {
			c.put(3, "/echo")
			for range 1000 {
				for range 9 {
					c.must(send(c))
				}
				c.must(c.WritePing(false, [8]byte{}))
			}
			if c.after(4 * time.Second); c.pongs != 110 {
				c.t.Errorf("%s: %d frames were read in 4 s", name, 10*c.pongs)
			}
		})
	}
}

// gRPC's clients send a ping and window updates for each answer, and Go's a ping with each reset.
func TestTheChatterOfABusyClientIsNotSlowed(t *testing.T) {
	talk(t, new(site), func(c *client) {
		for id := uint32(1); id < 2000; id += 2 {
			c.put(id, "/echo")
			c.data(id, false, "v")
			c.data(id, true, "")
			c.must(errors.Join(c.WriteWindowUpdate(0, 1), c.WriteWindowUpdate(id, 1), c.WriteRSTStream(id, 0), c.WritePing(false, [8]byte{})))
		}
		c.expect(1999, "200 v<END>")
	})
}

func TestAClientThatReadsALargeAnswerInSmallPiecesIsNotSlowed(t *testing.T) {
	const size, piece = 256 << 10, 512
	talk(t, &site{ordinary: func(w http.ResponseWriter, _ *http.Request) { io.WriteString(w, filler(size)) }}, func(c *client) {
		c.get(1, "/ordinary")
		for range size / frameBytes {
			c.settle()
			for range frameBytes / piece {
				c.must(errors.Join(c.WriteWindowUpdate(0, piece), c.WriteWindowUpdate(1, piece)))
			}
		}
		c.expect(1, "200 "+filler(size)+"<END>")
	})
}

func TestAClientThatDawdlesIsCutOff(t *testing.T) {
	endsAfter := func(c *client, d time.Duration, want string) {
		c.t.Helper()
		c.after(d - time.Millisecond)
		c.expect(0, "")
		c.after(time.Millisecond)
		c.expect(0, want)
	}
	talk(t, new(site), func(c *client) {
		c.unsent.Reset() // not even its settings
		endsAfter(c, testConfig.RequestTimeout, "EOF")
	})
	talk(t, new(site), func(c *client) {
		c.must(c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1}))
		endsAfter(c, testConfig.RequestTimeout, "EOF")
	})
	talk(t, new(site), func(c *client) {
		c.get(1, "/hold")
		if endsAfter(c, pingAfter+pingTimeout, "EOF"); c.pings != 1 || !c.held[0].Gone() {
			c.t.Errorf("a silent client got %d pings, or its request goes on", c.pings)
		}
	})
	talk(t, new(site), func(c *client) {
		for range 9 {
			c.after(testConfig.IdleTimeout / 10)
			c.must(c.WritePing(false, [8]byte{}))
		}
		endsAfter(c, testConfig.IdleTimeout/10, warning)
		c.after(longestWarning)
		c.expect(0, warning+"<NO_ERROR after 0>")
	})
}

const warning = "<NO_ERROR after 2147483647>"

func TestAStoppingServerAnswersWhatItHasBegunAndBeginsNoMore(t *testing.T) {
	echo := func(c *client) { c.must(c.WritePing(true, warningPing)) }
	silence := func(c *client) { c.after(longestWarning) }
	for _, reaction := range []func(*client){echo, silence} {
		talk(t, new(site), func(c *client) {
			c.put(1, "/echo")
			c.settle()
			c.stop()
			c.expect(0, warning)
			c.put(3, "/echo") // it was on its way
			c.data(3, true, "w")
			c.expect(3, "200 w<END>")
			reaction(c)
			c.expect(0, warning+"<NO_ERROR after 3>")
			c.get(5, "/echo")
			c.expect(5, "<REFUSED_STREAM>")
			c.data(1, true, "v")
			c.expect(1, "200 v<END>")
			c.after(lingerTime)
			c.expect(0, warning+"<NO_ERROR after 3>EOF")
		})
	}
}

func TestAHostMustAgreeWithTheAuthority(t *testing.T) {
	talk(t, new(site), func(c *client) {
		c.get(1, "/echo", "host", "elsewhere")
		c.expect(1, "<PROTOCOL_ERROR>")
		c.get(3, "/echo", "host", "HERE:80")
		c.expect(3, "200 <END>")
		c.fields(5, true, ":method", "GET", ":scheme", "http", ":path", "/echo")
		c.expect(5, "200 <END>")
	})
}

func TestAnOrdinaryHandlerStreamsAndACutAnswerNeverEnds(t *testing.T) {
	handler := func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/short" {
			w.Header().Set("Content-Length", "9")
		}
		io.WriteString(w, "part")
		control := http.NewResponseController(w)
		switch _ = control.Flush(); r.URL.Path {
		case "/abort":
			panic(http.ErrAbortHandler)
		case "/trailers":
			w.Header().Set(http.TrailerPrefix+"Status", "0")
		case "/long":
			_ = control.SetWriteDeadline(time.Now().Add(time.Hour))
			<-r.Context().Done()
		}
	}
	talk(t, &site{ordinary: handler}, func(c *client) {
		c.get(1, "/short")
		c.get(3, "/abort")
		c.get(5, "/trailers")
		c.fields(7, true, request("HEAD", "/short")...)
		c.get(9, "/long")
		c.after(time.Minute)
		c.expect(1, "200 part<INTERNAL_ERROR>")
		c.expect(3, "200 part<INTERNAL_ERROR>")
		if c.expect(5, "200 part <END>"); !strings.Contains(fmt.Sprint(c.headers[5]), `"status" = "0"`) {
			c.t.Errorf("the headers and trailers are %v", c.headers[5])
		}
		c.expect(7, "200 <END>")
		c.expect(9, "200 part")
		c.must(c.WriteRSTStream(9, http2.ErrCodeCancel))
		if c.settle(); c.used.Load() != 0 {
			c.t.Error("a handler has outlasted its stream")
		}
	})
}

// A Head is sent as references to the table of headers, whose entries move as other answers add theirs.
func TestAHeadMeansTheSameWhileTheTableOfHeadersChanges(t *testing.T) {
	handler := func(w http.ResponseWriter, r *http.Request) { w.Header().Set("Path", r.URL.Path+filler(900)) }
	talk(t, &site{ordinary: handler}, func(c *client) {
		for id := uint32(1); id < 400; id += 2 {
			switch id / 2 % 20 {
			case 4, 9:
				c.get(id, fmt.Sprint("/", id))
				c.settle()
				continue
			case 14:
				c.must(c.WriteSettings(http2.Setting{ID: http2.SettingHeaderTableSize, Val: id % 3 * 2000}))
			case 19:
				c.after(Tick)
			}
			c.get(id, "/echo")
			c.expect(id, "200 <END>")
			if got := c.headers[id]; len(got) != 3 || got[0].Value != "text/plain" || got[1].Value != today().text {
				c.t.Fatalf("answer %d has the headers %v", id, got)
			}
		}
	})
}

// A node that is short of memory closes connections until it finds room, and looks again after 20 ms.
func TestAConnectionThatClosesAfterItsWarningHoldsNoMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		go io.Copy(io.Discard, far)
		stopping, stop := context.WithCancel(t.Context())
		conn := weak.Make(serve(stopping, near, testConfig, new(site)))
		stop()
		synctest.Wait()
		far.Close()
		time.Sleep(20 * time.Millisecond)
		if runtime.GC(); conn.Value() != nil {
			t.Error("the connection is still in memory")
		}
	})
}
