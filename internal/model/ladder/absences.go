package ladder

import "slices"

// absenceRungs have seats marked absent, and return, while disks are put back to before the mark or to before the return.
func absenceRungs() []rung {
	return slices.Concat(
		byCases(withOneRead([]Scenario{
			{Replicas: 3, Absences: 1, DiskLosses: 1, Snapshots: true}, // the whole way, there and back
			{Replicas: 3, Absent: 1, DiskLosses: 1, Snapshots: true},   // a witness forgets the return
		})),
		eager(byCases(withOneRead([]Scenario{{Replicas: 5, Absent: 1, DiskLosses: 2, Snapshots: true}}))),
		leftOut(eager(byCases(withOneRead([]Scenario{
			{Replicas: 5, Absent: 2, DiskLosses: 2, Snapshots: true}, // one absent seat is no witness for the other
			{Replicas: 3, Absent: 1, DiskLosses: 1},                  // any disk, to any flush
			{Replicas: 3, Absent: 1, DiskLosses: 1, Snapshots: true, Move: true},
			{Replicas: 3, Absent: 1, DiskLosses: 1, Snapshots: true, Runs: true, StandIns: 1},
			{Replicas: 3, Absent: 1, Spares: 1},
		})))),
		narrow(pairSamples, withOneRead([]Scenario{
			{Replicas: 5, Absent: 2, DiskLosses: 2, Snapshots: true},
			{Replicas: 3, Absences: 1, DiskLosses: 1, Snapshots: true, Paged: true}, // a probe is no copy
			{Replicas: 5, Absences: 1, DiskLosses: 2, Snapshots: true},
			{Replicas: 3, Absent: 1, DiskLosses: 2}, // a mark is no reason to go on without a majority of disks
		})),
		narrow(pairSamples, []Scenario{{Replicas: 3, Proposers: 1, Reads: 1, OneReader: true, NoJoins: true, Absences: 1, Crashes: 1, DiskLosses: 1, Snapshots: true}}), // a copy before its flush
		part(2, rungs(pairCalms, withoutJoins([]Scenario{
			{Replicas: 3, Proposers: 1, Absences: 2, Reboots: 2, Reticent: true, Prompt: true, Progress: true},
			{Replicas: 5, Proposers: 1, Absent: 2, Reboots: 3, DiskLosses: 1, Reticent: true, Prompt: true, Progress: true},
			{Replicas: 3, Proposers: 1, Absent: 1, Reboots: 1, Move: true, Steps: true, Reticent: true, Prompt: true, Progress: true},
		}))),
		part(16, rungs(pairSamples, withOneRead([]Scenario{
			{Replicas: 3, Absent: 1, DiskLosses: 1, Move: true, Steps: true, Reticent: true},
			{Replicas: 3, Absent: 1, Absences: 1, DiskLosses: 1, LaterLosses: 1},
			{Replicas: 3, Absent: 1, DiskLosses: 1, Seal: true, Retries: 1, Export: true},
			{Replicas: 3, Absent: 1, DiskLosses: 1, StandIns: 2, Runs: true},
			{Replicas: 5, Absent: 1, Absences: 1, DiskLosses: 2, Snapshots: true, Move: true, Reticent: true, Introductions: true},
			{Replicas: 5, Absent: 2, DiskLosses: 1, Lost: 1, Parks: 1},
		}))),
	)
}
