// Package hook is what the product's code calls once package overlay has rewritten it for a
// simulation, and the way to the changed runtime. No shipped code imports it.
package hook

import (
	"context"
	"encoding/json"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"net"
	"os"
	"slices"
	"strings"
	"time"
)

// ChangedRuntime is what the overlay adds to Go's runtime and standard library.
type ChangedRuntime struct {
	// Run calls main as process 1, on a simulated clock and under the seeded scheduler.
	Run func(seed uint64, main func())
	// Process returns the caller's simulated process. Join moves the caller to another,
	// and with it the goroutines and timers that it makes from then on.
	Process func() uint32
	Join    func(process uint32)
	// Freeze stops or resumes all the goroutines of a process.
	Freeze func(process uint32, frozen bool)
	// Skew sets how far a process's wall clock is ahead. Its monotonic clock stays true.
	Skew func(process uint32, nanoseconds int64)
	// History is the hash of all that has happened. A panic prints it.
	History *uint64

	Dial    *func(ctx context.Context, address string) (net.Conn, error)
	Listen  *func(address string) (net.Listener, error)
	NoFiles *bool // no real file can be opened
}

// Runtime is nil in a build without the overlay.
var Runtime *ChangedRuntime

// Order says which run a simulating process is to make. It comes as JSON in the environment
// variable OrderVariable, because constants are drawn before main begins.
type Order struct {
	Seed uint64
	// Without names drawn constants to leave as shipped, and drawn steps to skip.
	Without []string
	// Verbose asks for the log on standard error, and for the timeline. It changes nothing in the run.
	Verbose bool
	// Trace adds the messages about one slot to that log.
	Trace string
	// Overload makes the run one of an overload.
	Overload bool
	// MixedStamps has half of the seeds exchange no stamps.
	MixedStamps bool
}

// OrderVariable names the environment variable that holds the Order.
const OrderVariable = "VERDICT_SIMULATION"

// Ordered is this process's Order.
var Ordered = func() (o Order) {
	_ = json.Unmarshal([]byte(os.Getenv(OrderVariable)), &o) // there is none outside a simulation
	return o
}()

// Overloads says that this run is one of an overload. It keeps the shipped constants.
var Overloads = Ordered.Overload

// Random returns the seed's generator for one purpose. Each purpose has its own, so that
// to add or skip one draw leaves the others as they were.
func Random(purpose string) *rand.Rand {
	h := fnv.New64a()
	h.Write([]byte(purpose))
	return rand.New(rand.NewPCG(Ordered.Seed, h.Sum64()))
}

// Ingredient is something that the seed drew, and that Order.Without can name.
type Ingredient struct{ Name, What string }

// Result is what a simulating process writes to its standard output, as JSON.
type Result struct {
	History uint64
	Broken  []string // promises
	Report  string
	// Setup says what the seed drew for the cluster, and Ingredients what else it drew.
	Setup          string
	Ingredients    []Ingredient
	Seconds        float64        // simulated
	Faults         map[string]int // how many of each kind struck
	Requests       int64
	Slowest        time.Duration // the longest wait for an answer that was owed
	SlowestRequest string
	Course         string            // of an overload, second by second
	Reached        map[string][]byte // as the variable
	Timeline       []byte            // as SVG, if Verbose
}

// Constants lists those that differ from the shipped ones.
var Constants []Ingredient

// Starved says that some of them are so small that a node may rightly refuse a call.
var Starved bool

// Integer is the type of any constant that can be drawn.
type Integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// Constant draws a constant. One seed in 16 keeps all as shipped, and the others keep one in five.
func Constant[T Integer](name string, shipped T, others ...int64) T {
	r := Random(name)
	if Overloads || Random("constants").IntN(16) == 0 || r.IntN(5) == 0 || slices.Contains(Ordered.Without, strings.TrimSuffix(name, "!")) {
		return shipped
	}
	if strings.HasSuffix(name, "!") {
		if Random("starved").IntN(12) > 0 {
			return shipped
		}
		Starved, name = true, name[:len(name)-1]
	}
	drawn := T(others[r.IntN(len(others))])
	// A change log must outlast a pull, which on a starved seed's links takes hundreds of milliseconds: journal/bugs/a-short-lived-log-outran-a-scan.md.
	if name == "defaultLimits.changeLife" && Random("starved").IntN(12) == 0 {
		drawn = T(slices.Max(others))
	}
	Constants = append(Constants, Ingredient{name, fmt.Sprintf("%v in place of %v", drawn, shipped)})
	return drawn
}

// Reached says of each branch of each package, by its folder, whether it has run: 1 or 0.
var Reached = map[string][]byte{}

// Countdown is how many more branches may run before Interrupt is called, which must set it anew.
var (
	Countdown = 1 << 30
	Interrupt func()
)

// Step is called at each branch and before each lock.
func Step() {
	if Countdown--; Countdown < 0 {
		Interrupt()
	}
}

// Watcher is called by each function that package overlay lists as watched, with pointers to
// its receiver, parameters and results. What it returns is called when the function returns.
var Watcher func(function string, arguments ...any) (onReturn func())
