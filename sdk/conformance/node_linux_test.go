package conformance

import (
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/verdict-project/verdict/internal/lab/local"
)

// Node can crash if a session is destroyed, or a stream reset, while nghttp2 is parsing. That is a race, so this looks for
// its cause: it notes each such call between a stream's event and the event loop's next turn.
const closingInCallbacks = `
import assert from 'node:assert';
import http2 from 'node:http2';
let parsing = false, open = 0;
const [connect, later, early] = [http2.connect, setImmediate, new Set()];
globalThis.setImmediate = (work, ...args) => later(() => { parsing = false; work(...args); });
const watch = (object, method) => {
  const original = object[method];
  object[method] = function (...args) {
    if (parsing && new Error().stack.split('\n')[2].includes('verdict-client')) early.add(method);
    return original.apply(this, args);
  };
  return object;
};
http2.connect = (...args) => {
  const session = watch(connect(...args), 'destroy').on('close', () => open--), {request} = session;
  session.request = (...args) => watch(request.apply(session, args), 'close').on('end', () => { parsing = true; setImmediate(() => {}); });
  open++;
  return session;
};
const client = new verdict.Client(), options = {timeout: 30_000}, sleep = time => new Promise(resolve => setTimeout(resolve, time));
const [decided, never] = ['a', 'never'].map(slot => client.wait(slot, options).catch(error => error));
await client.wait('a', {timeout: 2000}).catch(() => {}); // by then two nodes hold each wait
await client.propose('a', 'v', options);
assert.equal(String(await decided), 'v');
await client.once('b', '', () => 'v', options);
client.close();
assert(await never instanceof verdict.UnavailableError);
while (open) await sleep(10);
assert.deepEqual([...early], []);
`

func TestNodeEndsNoSessionOrStreamInsideACallbackOfHTTP2(t *testing.T) {
	startCluster(t, local.Config{Nodes: 3}).runProgram(t, "node", closingInCallbacks)
}

// Linux drops a dial's packets once the listener's backlog is full.
func TestANodeProgramExitsThoughAnEndpointDropsItsPackets(t *testing.T) {
	c := startCluster(t, local.Config{Nodes: 3})
	full, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	defer full.Close()
	raw, err := full.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) { must(t, syscall.Listen(int(fd), 0)) }))
	for {
		conn, err := net.DialTimeout("tcp", full.Addr().String(), time.Second)
		if err != nil {
			break
		}
		t.Cleanup(func() { conn.Close() })
	}
	for _, ending := range []string{"client.close();", ""} {
		c.runProgram(t, "node", fmt.Sprintf(`
process.env.VERDICT_ENDPOINTS += ',%s';
const client = new verdict.Client();
await client.propose('a', 'v', {timeout: 30_000});
%s`, full.Addr(), ending))
	}
}
