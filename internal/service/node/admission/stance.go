package admission

// Stance is how readily a door begins to shed, and how far it goes. What is best depends
// on what a waiting call and a refusal cost; journal/twice-capacity.md has the measurements.
type Stance struct {
	// leeway is by how many calls a line must still grow once the processor is behind. A hiccup is over
	// before that, and callers that each wait for an answer slow down of their own accord.
	// With none, the strain must last instead. Patient callers are refused without either.
	leeway int
	// So many calls of each kind are let in even in an overload.
	patientFloor, floor int
}

var (
	// Plain is for plain text, where a line grows as fast as calls arrive.
	Plain = Stance{leeway: 256, patientFloor: 128, floor: 128}
	// Secure is for TLS. A line then grows no faster than handshakes give it connections, and the
	// rest of an overload waits for those. Pools stop dialling only once their calls are quick again.
	Secure = Stance{patientFloor: 128, floor: 128}
	// Recovering is for TLS while a crowd comes back, whose handshakes and refusals alone can keep the
	// processor behind. A call then waits long however few there are, so to admit fewer is only to
	// answer fewer. The rest ask again, which makes more refusals, and the overload would outlast its cause.
	Recovering = Stance{leeway: 256, patientFloor: 256, floor: 1024}
)
