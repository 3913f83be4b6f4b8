package test

import (
	"archive/zip"
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"io"
	"io/fs"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/admin"
	"github.com/verdict-project/verdict/internal/core/paxos"
	"github.com/verdict-project/verdict/internal/core/replica"
	"github.com/verdict-project/verdict/internal/lab/local"
	"github.com/verdict-project/verdict/internal/lab/local/localtest"
	"github.com/verdict-project/verdict/internal/lab/workload"
	"github.com/verdict-project/verdict/internal/node"
)

// Slots are kept for ever, so each release must open the data of every earlier one, and talk to it.
// testdata/releases has what each wrote and said; record_test.go makes those files. If one of these tests
// fails, mend the code: a published release cannot be recorded again.

// recording is what a fixture holds besides the cluster file, and the data and rollback counters of its three nodes.
type recording struct {
	Decisions []decision
	Peers     []conversation // Said by node 2, and Heard from node 1
	Clients   []conversation // Said by the Go client, and Heard from node 1
	Samples   [][]byte       // the encodings of sampleMessages
}

type decision struct {
	Slot, Key string
	Value     []byte
}

type conversation struct{ Said, Heard []byte }

// sampleMessages has each kind of message about a slot, with no two fields alike. Real traffic lacks the rare kinds.
func sampleMessages() (samples []replica.Message) {
	for kind := replica.Prepare; kind <= replica.HasVote; kind++ {
		samples = append(samples, replica.Message{
			Kind: kind, Seat: 1, Slot: "slot", Epoch: replica.Epoch{{Term: 2, Holder: 3, Count: 4, Boot: 5}},
			Ballot: paxos.Ballot{Round: 6, Seat: 2, Era: 7, Boot: 8}, Other: paxos.Ballot{Homes: 9, Seat: 3, Era: 10, Boot: 11},
			Proposal: paxos.Proposal{Key: "key", Value: "value", At: 12}, Query: replica.QueryID{Boot: 13, Request: 14},
		})
	}
	return samples
}

// forEachRelease lays out a cluster on each release's files, and starts nothing. They pass for the originals after a
// change of owner, which leaves the format marker changed later than it was written.
func forEachRelease(t *testing.T, test func(*cluster, recording)) {
	forEachCopiedRelease(t, func(c *cluster, r recording) {
		for _, n := range c.Nodes {
			markers, _ := filepath.Glob(n.Data + "/*/marker.format-version.*")
			c.check(os.Chtimes(markers[0], time.Time{}, time.Now().Add(-time.Hour)))
		}
		test(c, r)
	})
}

func forEachCopiedRelease(t *testing.T, test func(*cluster, recording)) {
	fixtures, _ := filepath.Glob("testdata/releases/*.zip")
	if len(fixtures) == 0 {
		t.Fatal("no release is recorded")
	}
	for _, fixture := range fixtures {
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			dir := t.TempDir()
			c := adopt(t, localtest.New(t, local.Config{Nodes: 3, Dir: dir}))
			files, err := zip.OpenReader(fixture)
			c.check(err)
			defer files.Close()
			c.check(os.Remove(c.File))
			c.check(os.CopyFS(dir, files))

			layout, err := fs.ReadFile(files, "cluster.yaml")
			c.check(err)
			addresses := c.Endpoints()
			c.check(os.WriteFile(c.File, regexp.MustCompile(`127\.0\.0\.1:\d+`).ReplaceAllFunc(layout, func([]byte) (address []byte) {
				address, addresses = []byte(addresses[0]), addresses[1:]
				return address
			}), 0o600))

			var r recording
			text, err := fs.ReadFile(files, "recording.json")
			c.check(err)
			c.check(json.Unmarshal(text, &r))
			test(c, r)
		})
	}
}

func (c *cluster) check(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func TestTheDataOfEveryReleaseOpensAndKeepsItsWinners(t *testing.T) {
	forEachRelease(t, func(c *cluster, r recording) {
		c.startAll()
		for i, d := range r.Decisions {
			c.expect(i%3, proposal(d.Slot, "a late rival"), http.StatusOK, string(d.Value))
			c.expect((i+1)%3, &workload.Request{Kind: workload.First, Slot: d.Slot, Key: d.Key, Value: d.Value}, http.StatusCreated, string(d.Value))
		}
		c.expect(0, proposal("new", "v"), http.StatusCreated, "v")
		for _, n := range c.Nodes { // or one whose data was misread could have copied the others'
			if aside, _ := filepath.Glob(n.Data + "/damaged-*"); len(aside) > 0 {
				c.t.Errorf("node %s took its data for damaged", n.Name)
			}
		}
	})
}

func TestABackupOfAnyReleaseAsksForARecovery(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only on Linux does a node tell copies")
	}
	t.Parallel()
	forEachCopiedRelease(t, func(c *cluster, r recording) {
		c.do("start", 0, 1, 2)
		for node := range c.Nodes {
			c.awaitRefusal(node, "verdict recover")
		}
	})
}

// What follows reads the wire by itself, so that it does not change along with the code under test.

const (
	tagReplica, tagReply, tagResponse = 1, 3, 9
	helloFrom                         = 37 // the offset of the sender's id in a hello; the receiver's and the lane follow
)

// readHello returns nil at the end of the input, and so does readFrame.
func readHello(in io.Reader) []byte {
	return readSized(in, 12, func(head []byte) int { return int(binary.LittleEndian.Uint16(head[10:])) + 4 })
}

// withoutAddress also leaves out the hello's length, which depends on the address.
func withoutAddress(hello []byte) string { return string(hello[:10]) + string(hello[12:helloFrom+3]) }

func readFrame(in io.Reader) []byte {
	return readSized(in, 33, func(head []byte) int { return int(binary.LittleEndian.Uint32(head[4:])) })
}

func readSized(in io.Reader, headSize int, restSize func(head []byte) int) []byte {
	b := make([]byte, headSize)
	if _, err := io.ReadFull(in, b); err != nil {
		return nil
	}
	b = append(b, make([]byte, restSize(b))...)
	if _, err := io.ReadFull(in, b[headSize:]); err != nil {
		return nil
	}
	return b
}

// peerMessages yields the messages that follow a hello.
func peerMessages(in io.Reader) func(func([]byte) bool) {
	return func(yield func([]byte) bool) {
		for frame := readFrame(in); frame != nil; frame = readFrame(in) {
			for body := frame[33:]; len(body) > 0; {
				size, n := binary.Uvarint(body)
				if !yield(body[n : n+int(size)]) {
					return
				}
				body = body[n+int(size):]
			}
		}
	}
}

func recordedMessages(stream []byte) [][]byte {
	in := bytes.NewReader(stream)
	readHello(in)
	return slices.Collect(peerMessages(in))
}

// clientReplies yields what a node says on a Go client's stream, once it has switched protocols.
func clientReplies(stream io.Reader) func(func([]byte) bool) {
	return func(yield func([]byte) bool) {
		in := bufio.NewReader(stream)
		response, err := http.ReadResponse(in, nil)
		for err == nil && response.StatusCode == http.StatusSwitchingProtocols {
			frame := readSized(in, 4, func(head []byte) int { return int(binary.BigEndian.Uint32(head)) })
			if frame == nil || !yield(frame) {
				return
			}
		}
	}
}

func TestTheMessagesOfEveryReleaseAreReadAndWrittenAsTheyWere(t *testing.T) {
	forEachRelease(t, func(c *cluster, r recording) {
		for i, sample := range sampleMessages()[:len(r.Samples)] {
			if now := sample.Append(nil); !bytes.Equal(now, r.Samples[i]) {
				c.t.Errorf("a %v was %x, and is now %x", sample.Kind, r.Samples[i], now)
			}
		}
		encodings := slices.Clone(r.Samples)
		for _, talk := range r.Peers {
			for _, m := range slices.Concat(recordedMessages(talk.Said), recordedMessages(talk.Heard)) {
				if m[0] == tagReplica {
					encodings = append(encodings, m[3:]) // after the tag and the group
				}
			}
		}
		kinds := map[replica.Kind]bool{}
		for _, b := range encodings {
			m, err := replica.DecodeMessage(1, 2, b)
			if kinds[m.Kind] = true; err != nil || !bytes.Equal(m.Append(nil), b) {
				c.t.Fatalf("%x is now read as %+v, %v", b, m, err)
			}
		}
		if len(kinds) < int(replica.Page) {
			c.t.Errorf("only these kinds are recorded: %v", kinds)
		}
	})
}

// awaitOwnDecision waits until the first node, with no peer to copy from, votes and holds a decision.
func (c *cluster) awaitOwnDecision(slot string, value []byte) {
	operator := &admin.Client{Addresses: []string{c.Nodes[0].Addr}, Timeout: 5 * time.Second}
	holds := func(h admin.Holding) bool {
		return h.Node == c.Nodes[0].Name && h.State == node.Voting && h.Decided && h.Proposal.Value == string(value)
	}
	for end := time.Now().Add(30 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		found, err := operator.Inspect(c.t.Context(), slot)
		if err == nil && slices.ContainsFunc(found.Replicas, holds) {
			return
		} else if time.Now().After(end) {
			c.t.Fatalf("alone, the node has %+v: %v", found, err)
		}
	}
}

// Node 1 runs on its recorded data, alone once it has met a majority, and is sent the bytes that its peer and a client sent then.
func TestANodeAnswersThePeersAndClientsOfEveryRelease(t *testing.T) {
	forEachRelease(t, func(c *cluster, r recording) {
		n := c.Nodes[0]
		c.do("start", 0)
		c.awaitOwnDecision(r.Decisions[0].Slot, r.Decisions[0].Value)
		c.do("stop", 0)
		c.startAll()
		c.do("kill", 1, 2)
		c.expect(0, read(r.Decisions[0].Slot), http.StatusOK, string(r.Decisions[0].Value))

		var forwarded, rpcs, calls int
		for _, talk := range r.Peers {
			var owed [][]byte
			for _, m := range recordedMessages(talk.Heard) {
				if m[0] == tagReply && bytes.Contains(m, []byte(recordedValue)) {
					owed, forwarded = append(owed, m), forwarded+1
				} else if m[0] == tagResponse && m[9] == 0 {
					owed, rpcs = append(owed, m[:10]), rpcs+1 // its id, and no error
				}
			}
			conn := c.replay(n.PeerAddr, talk.Said)
			if hello := readHello(conn); hello == nil || withoutAddress(hello) != withoutAddress(talk.Heard) {
				c.t.Fatalf("the node's hello is %q, and was %q", hello, withoutAddress(talk.Heard))
			}
			c.await(peerMessages(conn), owed)
			c.check(conn.CloseWrite())
			_, _ = io.Copy(io.Discard, conn) // the node has read everything once it closes its end
		}
		for _, talk := range r.Clients {
			owed := slices.DeleteFunc(slices.Collect(clientReplies(bytes.NewReader(talk.Heard))), func(reply []byte) bool {
				return !bytes.Contains(reply, []byte(recordedValue))
			})
			c.await(clientReplies(c.replay(n.Addr, talk.Said)), owed)
			calls += len(owed)
		}
		if forwarded == 0 || rpcs == 0 || calls == 0 {
			c.t.Errorf("the recording has %d forwarded requests, %d RPCs and %d calls", forwarded, rpcs, calls)
		}

		response, err := http.Get("http://" + n.Addr + "/metrics")
		c.check(err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		c.check(err)
		refusal := regexp.MustCompile(`\nverdict_peer_refusals_total\S* [1-9].*`).Find(metrics)
		if !strings.Contains(string(metrics), "\nverdict_malformed_messages_total 0\n") || refusal != nil {
			c.t.Errorf("the node could not read all that it was sent%s", refusal)
		}
	})
}

func (c *cluster) replay(address string, said []byte) *net.TCPConn {
	conn, err := net.Dial("tcp", address)
	c.check(err)
	c.t.Cleanup(func() { conn.Close() })
	c.check(conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err = conn.Write(said)
	c.check(err)
	return conn.(*net.TCPConn)
}

// await reads until, for each of the owed, a message has come that begins with it.
func (c *cluster) await(messages func(func([]byte) bool), owed [][]byte) {
	c.t.Helper()
	if len(owed) == 0 {
		return
	}
	for m := range messages {
		if owed = slices.DeleteFunc(owed, func(want []byte) bool { return bytes.HasPrefix(m, want) }); len(owed) == 0 {
			return
		}
	}
	c.t.Fatalf("the node no longer answers %q", owed)
}
