package ladder

// parkings are proved. A parked snapshot is used a second time, and as few replicas as possible know of the first.
var parkings = withOneRead([]Scenario{
	{Replicas: 3, Parked: 1, Resumed: true, DiskLosses: 1, Snapshots: true},
	{Replicas: 3, Lost: 1, DiskLosses: 1}, // a lost disk outvotes no rollback
	{Replicas: 3, Parked: 1, Resumed: true, DiskLosses: 1, Snapshots: true, Move: true},
})

var parkingsOfFive = withOneRead([]Scenario{
	{Replicas: 5, Parked: 2, Resumed: true, DiskLosses: 2, Snapshots: true},                  // each was the other's witness
	{Replicas: 5, Parked: 1, Resumed: true, Lost: 1, DiskLosses: 1, Snapshots: true},         // a witness is lost
	{Replicas: 5, Parked: 2, Resumed: true, DiskLosses: 2, Snapshots: true, Vouches: true},   // both came back by a vouch
	{Replicas: 5, Parked: 2, Resumed: true, DiskLosses: 2, Snapshots: true, Sponsored: true}, // only one other knows that they came back
})

var costlyParkings = withOneRead([]Scenario{
	{Replicas: 3, Parks: 1, DiskLosses: 1},
	{Replicas: 5, Parked: 1, Resumed: true, DiskLosses: 1, Snapshots: true, Move: true, Claimed: true}, // a new holder is a witness
})

// troubledParkings mix too much to be searched completely.
var troubledParkings = withOneRead([]Scenario{
	{Replicas: 5, Parks: 1, DiskLosses: 1, Snapshots: true}, // an old disk must not park
	{Replicas: 5, Parked: 2, Resumed: true, DiskLosses: 2, Snapshots: true, Move: true, Claimed: true},
	{Replicas: 5, Parked: 2, DiskLosses: 2},                            // a witness that loses its disk
	{Replicas: 5, Parks: 2, Sponsored: true, Spares: 1, DiskLosses: 1}, // a sponsor that has forgotten a spare machine
	{Replicas: 3, Parks: 1, Lost: 1, DiskLosses: 1, Move: true, Redirect: true},
})

// slowParking lets a crash or a backup come before the mark is flushed.
var slowParking = withoutJoins([]Scenario{{Replicas: 5, Proposers: 2, Reads: 1, Parks: 2, Crashes: 1, DiskLosses: 1}})

// parkingCalms require groups to go on without a dead machine, after planned reboots or once it is declared lost.
var parkingCalms = withoutJoins([]Scenario{
	{Replicas: 5, Proposers: 1, Parks: 1, Parked: 3, Reboots: 1, Prompt: true, Progress: true},
	{Replicas: 5, Proposers: 1, Lost: 1, Reboots: 2, Prompt: true, Progress: true},
	{Replicas: 5, Proposers: 1, Lost: 1, Reboots: 2, Move: true, Claimed: true, Prompt: true, Progress: true},
	{Replicas: 3, Proposers: 1, Parks: 2, Lost: 1, Move: true, Steps: true, Prompt: true, Progress: true},
})
